#include "net/connector.h"

#include "base/errors.h"
#include "net/async_handshake.h"

namespace rostrum {
namespace {

Status DescribeFailure(const Status& error, const Endpoint& endpoint) {
  return MakeError(error.code(), "cannot connect to {}: {}", FormatEndpoint(endpoint),
                   error.message());
}

}  // namespace

bool Connector::SetEndpoint(NodeId node, const Endpoint& endpoint) {
  const std::lock_guard lock(mutex_);
  Endpoint& entry = endpoints_.try_emplace(node, endpoint).first->second;
  if (entry == endpoint) return false;
  entry = endpoint;
  return true;
}

std::optional<Endpoint> Connector::FindEndpoint(NodeId node) const {
  const std::lock_guard lock(mutex_);
  const auto entry = endpoints_.find(node);
  return entry == endpoints_.end() ? std::nullopt : std::optional(entry->second);
}

Task<Result<FileDescriptor>> Connector::ConnectToNode(EpollLoop& loop, NodeId node, Plane plane,
                                                      TimePoint deadline) const {
  const std::optional<Endpoint> endpoint = FindEndpoint(node);
  if (!endpoint) {
    co_return MakeError(ErrorCode::kUnavailable, "node {:#x} has no known address",
                        ToInteger(node));
  }
  auto connect = ConnectToEndpoint(loop, *endpoint, plane, node, deadline);
  Result<Connection> connection = co_await connect;
  if (!connection.ok()) co_return Status(ErrorCode::kUnavailable, connection.status().message());
  co_return std::move(connection->socket);
}

Task<Result<Connector::Connection>> Connector::ConnectToEndpoint(
    EpollLoop& loop, Endpoint endpoint, Plane plane, std::optional<NodeId> expected_node,
    TimePoint deadline) const {
  Result<FileDescriptor> descriptor = StartTcpConnection(endpoint, source_address_);
  if (!descriptor.ok()) co_return DescribeFailure(descriptor.status(), endpoint);
  AsyncSocket socket(loop, std::move(*descriptor));
  const TimePoint connect_deadline = std::min(deadline, loop.MakeDeadline(connect_timeout_));
  const Result<NodeId> node =
      co_await RunClientHandshake(socket, token_, plane, expected_node, connect_deadline, deadline);
  if (!node.ok()) co_return DescribeFailure(node.status(), endpoint);
  co_return Connection{.socket = socket.Release(), .node = *node};
}

}  // namespace rostrum
