#include "net/blocking_connect.h"

#include <poll.h>

#include <thread>

#include "base/errors.h"
#include "net/blocking_io.h"
#include "net/channel_binding.h"
#include "net/handshake.h"

namespace rostrum {
namespace {

constexpr Duration kBacklogRetryInterval = std::chrono::milliseconds(5);
constexpr Duration kFirstAdapterTimeout = std::chrono::milliseconds(50);

StallCheck MakeDeadlineCheck(TimePoint deadline, std::function<Status()> check_interruption = {}) {
  return [deadline, check_interruption = std::move(check_interruption)](Duration /*stall_time*/) {
    if (Clock::now() >= deadline) return Status(ErrorCode::kUnavailable, "handshake timed out");
    return check_interruption ? check_interruption() : Status();
  };
}

Status Authenticate(const FileDescriptor& socket, NodeId node, Plane plane, const SpaceToken& token,
                    const StallCheck& check_deadline) {
  const ClientHello client = MakeClientHello(plane, node);
  ROSTRUM_RETURN_IF_ERROR(SendBlocking(socket, {ViewBytes(client)}, check_deadline));
  ServerHello server;
  const MutableByteView preamble = ViewMutableBytes(server.preamble);
  ROSTRUM_RETURN_IF_ERROR(ReceiveBlocking(socket, preamble, check_deadline));
  ROSTRUM_RETURN_IF_ERROR(CheckPreamble(preamble));
  ROSTRUM_RETURN_IF_ERROR(
      ReceiveBlocking(socket, ViewMutableBytes(server).subspan(preamble.size()), check_deadline));
  const auto key = DeriveConnectionKey(token, socket, ConnectionSide::kClient, plane);
  ROSTRUM_RETURN_IF_ERROR(key);
  const Result<HandshakeProof> proof = VerifyServer(*key, client, server);
  ROSTRUM_RETURN_IF_ERROR(proof);
  return SendBlocking(socket, {ViewBytes(*proof)}, check_deadline);
}

Result<LocalConnection> OpenLocalConnection(const NodeContact& node, const SpaceToken& token,
                                            TimePoint deadline) {
  Result<FileDescriptor> socket = ConnectToAbstractSocket(node.socket_name);
  while (socket.code() == ErrorCode::kBackpressure) {
    if (Clock::now() >= deadline) return Status(ErrorCode::kUnavailable, socket.status().message());
    std::this_thread::sleep_for(kBacklogRetryInterval);
    socket = ConnectToAbstractSocket(node.socket_name);
  }
  ROSTRUM_RETURN_IF_ERROR(socket);
  // Any user can bind the abstract name of a node that has exited.
  ROSTRUM_RETURN_IF_ERROR(CheckPeerUser(*socket));
  ROSTRUM_RETURN_IF_ERROR(
      Authenticate(*socket, node.GetId(), Plane::kSession, token, MakeDeadlineCheck(deadline)));

  ROSTRUM_RETURN_IF_ERROR(WaitForSocket(*socket, POLLIN, MakeDeadlineCheck(deadline)));
  std::byte marker{};
  std::optional<FileDescriptor> arena;
  ROSTRUM_RETURN_IF_ERROR(ReceiveSome(*socket, ViewMutableBytes(marker), arena));
  if (!arena || !arena->IsOpen()) {
    return Status(ErrorCode::kUnavailable, "the arena's descriptor did not arrive");
  }
  return LocalConnection{.socket = std::move(*socket), .arena = std::move(*arena)};
}

Status DescribeConnectFailure(const Status& error, const NodeContact& node,
                              std::string_view address) {
  return MakeError(error.code(), "cannot connect to node {:?} at {}: {}", node.name, address,
                   error.message());
}

}  // namespace

Result<LocalConnection> ConnectLocal(const NodeContact& node, const SpaceToken& token,
                                     TimePoint deadline) {
  Result<LocalConnection> connection = OpenLocalConnection(node, token, deadline);
  if (!connection.ok()) return DescribeConnectFailure(connection.status(), node, "its Unix socket");
  return connection;
}

Result<FileDescriptor> ConnectTcp(const NodeContact& node, Plane plane, const SpaceToken& token,
                                  TimePoint deadline,
                                  const std::function<Status()>& check_interruption) {
  const auto connect = [&](size_t adapter_index, TimePoint attempt_deadline) {
    const Endpoint endpoint = node.endpoint.SelectAdapter(adapter_index);
    Result<FileDescriptor> socket = StartTcpConnection(endpoint, /*source_address=*/"");
    const Status status =
        socket.ok() ? Authenticate(*socket, node.GetId(), plane, token,
                                   MakeDeadlineCheck(attempt_deadline, check_interruption))
                    : socket.status();
    if (!status.ok()) socket = DescribeConnectFailure(status, node, FormatEndpoint(endpoint));
    return socket;
  };
  const size_t adapter_count = node.endpoint.CountAdapters();
  // A failed adapter and a slow node both leave an attempt unanswered, so the attempts get longer.
  for (Duration timeout = kFirstAdapterTimeout;; timeout *= 2) {
    Status error;
    bool has_timed_out = false;
    for (size_t index = 0; index < adapter_count; ++index) {
      const TimePoint attempt_deadline =
          adapter_count == 1 ? deadline : std::min(deadline, Clock::now() + timeout);
      Result<FileDescriptor> socket = connect(index, attempt_deadline);
      if (socket.code() != ErrorCode::kUnavailable || Clock::now() >= deadline) return socket;
      has_timed_out |= Clock::now() >= attempt_deadline;
      if (error.ok()) error = socket.status();
    }
    if (!has_timed_out) return error;
  }
}

}  // namespace rostrum
