#include "client/connection/holder_sessions.h"

#include <algorithm>

#include "base/standard_descriptors.h"
#include "net/blocking_connect.h"

namespace rostrum::client {

void HolderSessions::CloseIdleSessions() {
  std::deque<std::shared_ptr<Connection>> sessions;
  const std::lock_guard lock(mutex_);
  sessions.swap(idle_sessions_);
}

Result<std::shared_ptr<Connection>> HolderSessions::AcquireSession(const NodeContact& node,
                                                                   CallContext& call) {
  std::unique_lock lock(mutex_);
  std::erase_if(retry_times_, [](const auto& entry) { return entry.second <= Clock::now(); });
  if (retry_times_.contains(node.GetId())) {
    return MakeError(ErrorCode::kUnavailable, "a session with node {:?} has failed", node.name);
  }
  std::shared_ptr<Connection> session;
  if (const auto idle = std::ranges::find(idle_sessions_, node, &Connection::node);
      idle != idle_sessions_.end()) {
    session = std::move(*idle);
    idle_sessions_.erase(idle);
  }
  lock.unlock();
  if (session) session->DetectClosure();
  if (session && !session->HasFailed()) return session;
  Result<std::shared_ptr<Connection>> new_session = OpenSession(node, call);
  if (!new_session.ok() && new_session.code() != ErrorCode::kCancelled) RecordFailure(node);
  return new_session;
}

Result<std::shared_ptr<Connection>> HolderSessions::OpenSession(const NodeContact& node,
                                                                CallContext& call) {
  const SpaceAccess space = connections_.GetSpaceAccess();
  CallContext connect_call = call.WithDeadline(Clock::now() + space.suspicion_timeout);
  ReserveStandardDescriptors();
  Result<FileDescriptor> socket =
      ConnectTcp(node, Plane::kSession, space.token, connect_call.deadline(),
                 [&] { return call.CheckInterruption(); });
  ROSTRUM_RETURN_IF_ERROR(socket);
  // A holder that is cut off from its space still has the right bytes.
  Result<std::shared_ptr<Connection>> session = Connection::Create(
      node, std::move(*socket), {},
      {.silence_timeout = space.suspicion_timeout, .requires_space_contact = false});
  ROSTRUM_RETURN_IF_ERROR(session);
  ROSTRUM_RETURN_IF_ERROR(CallNode(*session, session::HelloRequest{}, connect_call));
  return session;
}

void HolderSessions::ReleaseSession(std::shared_ptr<Connection> connection) {
  constexpr size_t kMaxIdleSessionCount = 32;
  std::shared_ptr<Connection> oldest_session;
  const std::lock_guard lock(mutex_);
  idle_sessions_.push_front(std::move(connection));
  if (idle_sessions_.size() <= kMaxIdleSessionCount) return;
  oldest_session = std::move(idle_sessions_.back());
  idle_sessions_.pop_back();
}

void HolderSessions::RecordFailure(const NodeContact& node) {
  constexpr int kRetryDelayFactor = 10;
  const Duration delay = kRetryDelayFactor * connections_.GetSpaceAccess().suspicion_timeout;
  const std::lock_guard lock(mutex_);
  retry_times_[node.GetId()] = Clock::now() + delay;
}

}  // namespace rostrum::client
