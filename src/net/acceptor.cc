#include "net/acceptor.h"

#include <sys/socket.h>

#include <cerrno>

#include "base/errors.h"
#include "base/log.h"
#include "base/scope_exit.h"
#include "net/async_handshake.h"
#include "net/descriptor_budget.h"

namespace rostrum {
namespace {

// Beyond it the oldest is disconnected, so stalled handshakes cannot lock out a new peer.
constexpr size_t kMaxPendingHandshakes = 2048;
constexpr Duration kAcceptRetryInterval = std::chrono::milliseconds(50);

}  // namespace

Acceptor::Acceptor(EpollLoop& loop, FileDescriptor listener, Transport transport, NodeId local_node,
                   const SpaceToken& token, ConnectionCallback on_connection)
    : listener_(loop, std::move(listener)),
      transport_(transport),
      local_node_(local_node),
      token_(token),
      on_connection_(std::move(on_connection)) {
  tasks_.Spawn(AcceptConnections());
}

Task<> Acceptor::AcceptConnections() {
  bool has_logged_failure = false;
  while (true) {
    // One connection per iteration, so that a burst of them does not delay heartbeats.
    co_await Sleep(listener_.loop(), Duration::zero());
    FileDescriptor socket(
        accept4(listener_.descriptor().get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.IsOpen()) {
      tasks_.Spawn(Authenticate(std::move(socket)));
    } else if (errno == EAGAIN) {
      co_await listener_.WaitUntilReadable(kNoDeadline);
    } else if (errno != ECONNABORTED) {
      if (!std::exchange(has_logged_failure, true)) {
        Log(LogLevel::kWarning, "{}", MakeSystemError("accept a connection").message());
      }
      co_await Sleep(listener_.loop(), kAcceptRetryInterval);
    }
  }
}

Task<> Acceptor::Authenticate(FileDescriptor descriptor) {
  if (transport_ == Transport::kUnix && !CheckPeerUser(descriptor).ok()) co_return;
  if (!ChargeDescriptor(descriptor, DescriptorUse::kHandshake).ok() ||
      pending_sockets_.size() >= kMaxPendingHandshakes) {
    if (pending_sockets_.empty()) co_return;
    shutdown(pending_sockets_.extract(pending_sockets_.begin()).mapped(), SHUT_RDWR);
  }
  AsyncSocket socket(listener_.loop(), std::move(descriptor));
  const uint64_t sequence = ++accepted_count_;
  pending_sockets_.emplace(sequence, socket.descriptor().get());
  const ScopeExit remove_pending([&] { pending_sockets_.erase(sequence); });

  const Result<Plane> plane = co_await RunServerHandshake(
      socket, token_, local_node_, socket.loop().MakeDeadline(kHandshakeTimeout));
  if (plane.ok()) on_connection_(*plane, socket.Release());
}

}  // namespace rostrum
