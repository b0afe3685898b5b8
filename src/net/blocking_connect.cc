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
  const StallCheck check_deadline = MakeDeadlineCheck(deadline, check_interruption);
  Result<FileDescriptor> socket = StartTcpConnection(node.endpoint, /*source_address=*/"");
  const Status status = socket.ok()
                            ? Authenticate(*socket, node.GetId(), plane, token, check_deadline)
                            : socket.status();
  if (!status.ok()) return DescribeConnectFailure(status, node, FormatEndpoint(node.endpoint));
  return socket;
}

}  // namespace rostrum
