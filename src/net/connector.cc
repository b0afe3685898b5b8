#include "net/connector.h"

#include "base/errors.h"
#include "net/async_handshake.h"
#include "net/connection_race.h"

namespace rostrum {
namespace {

// The next adapter is tried after this share of the connect timeout.
constexpr int kAdapterStaggerDivisor = 40;

Status DescribeFailure(const Status& error, const Endpoint& endpoint) {
  return MakeError(error.code(), "cannot connect to {}: {}", FormatEndpoint(endpoint),
                   error.message());
}

}  // namespace

bool Connector::SetEndpoint(NodeId node, const Endpoint& endpoint) {
  const std::lock_guard lock(mutex_);
  Endpoint& entry = peers_.try_emplace(node, Peer{endpoint}).first->second.endpoint;
  const bool has_changed = entry != endpoint;
  // A node's address from `--join` lacks its other adapters.
  if (has_changed || !endpoint.other_addresses.empty()) entry = endpoint;
  return has_changed;
}

size_t Connector::CountSharedAdapters(NodeId node) const {
  if (source_addresses_.size() == 1) return 1;
  const std::optional<Peer> peer = FindPeer(node);
  return peer ? std::min(source_addresses_.size(), peer->endpoint.CountAdapters()) : 1;
}

std::optional<Connector::Peer> Connector::FindPeer(NodeId node) const {
  const std::lock_guard lock(mutex_);
  const auto entry = peers_.find(node);
  return entry == peers_.end() ? std::nullopt : std::optional(entry->second);
}

Task<Result<FileDescriptor>> Connector::ConnectToNode(EpollLoop& loop, NodeId node, Plane plane,
                                                      TimePoint deadline,
                                                      NodeConnectOptions options) const {
  const std::optional<Peer> peer = FindPeer(node);
  if (!peer) {
    co_return MakeError(ErrorCode::kUnavailable, "node {:#x} has no known address",
                        ToInteger(node));
  }
  const Request request{*peer, plane, node, deadline, options};
  Result<Connection> connection = co_await Connect(loop, request);
  if (!connection.ok()) co_return Status(ErrorCode::kUnavailable, connection.status().message());
  if (!options.adapter_index && connection->adapter_index != peer->first_adapter_index) {
    const std::lock_guard lock(mutex_);
    peers_.at(node).first_adapter_index = connection->adapter_index;
  }
  co_return std::move(connection->socket);
}

Task<Result<Connector::Connection>> Connector::ConnectToEndpoint(EpollLoop& loop, Endpoint endpoint,
                                                                 Plane plane,
                                                                 TimePoint deadline) const {
  const Request request{.peer = {std::move(endpoint)}, .plane = plane, .deadline = deadline};
  co_return co_await Connect(loop, request);
}

Task<Result<Connector::Connection>> Connector::Connect(EpollLoop& loop,
                                                       const Request& request) const {
  const size_t count = std::max(source_addresses_.size(), request.peer.endpoint.CountAdapters());
  if (request.options.adapter_index || count == 1)
    return ConnectOnAdapter(loop, request, request.options.adapter_index.value_or(0));
  std::vector<Task<Result<Connection>>> attempts;
  attempts.reserve(count);
  for (size_t offset = 0; offset < count; ++offset) {
    attempts.push_back(
        ConnectOnAdapter(loop, request, (request.peer.first_adapter_index + offset) % count));
  }
  return RaceConnections(loop, std::move(attempts), connect_timeout_ / kAdapterStaggerDivisor);
}

Task<Result<Connector::Connection>> Connector::ConnectOnAdapter(EpollLoop& loop,
                                                                const Request& request,
                                                                size_t adapter_index) const {
  const Endpoint endpoint = request.peer.endpoint.SelectAdapter(adapter_index);
  Result<FileDescriptor> descriptor =
      StartTcpConnection(endpoint, source_addresses_[adapter_index % source_addresses_.size()]);
  if (!descriptor.ok()) co_return DescribeFailure(descriptor.status(), endpoint);
  AsyncSocket socket(loop, std::move(*descriptor));
  const TimePoint connect_deadline =
      std::min(request.deadline, loop.MakeDeadline(connect_timeout_));
  if (request.options.has_host_answered != nullptr) {
    const bool is_writable = co_await socket.WaitUntilWritable(connect_deadline);
    *request.options.has_host_answered |= is_writable;
  }
  const Result<NodeId> node = co_await RunClientHandshake(
      socket, token_, request.plane, request.expected_node, connect_deadline, request.deadline);
  if (!node.ok()) co_return DescribeFailure(node.status(), endpoint);
  co_return Connection{socket.Release(), *node, adapter_index};
}

}  // namespace rostrum
