#include "client/connection/connection_manager.h"

#include <algorithm>

#include "base/scope_exit.h"
#include "client/background_thread.h"

namespace rostrum::client {
namespace {

constexpr Duration kMinRetryDelay = std::chrono::milliseconds(10);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(500);
constexpr Duration kMinMaintenanceInterval = std::chrono::milliseconds(250);
constexpr Duration kMaxMaintenanceInterval = std::chrono::seconds(30);

// True for an error that no starting node or space can resolve.
bool IsPermanent(const Status& error) {
  return error.code() == ErrorCode::kInvalidArgument || error.code() == ErrorCode::kCancelled;
}

}  // namespace

ConnectionManager::ConnectionManager(const ConnectorOptions& options, bool waits_for_named_node)
    : space_path_(options.space),
      connector_(options),
      allows_any_node_(options.node.empty() || !waits_for_named_node) {}

Result<std::shared_ptr<Connection>> ConnectionManager::GetConnection(CallContext& call) {
  std::unique_lock lock(mutex_);
  if (!IsConnected()) ROSTRUM_RETURN_IF_ERROR(WaitForConnection(lock, call));
  std::shared_ptr<Connection> connection = connection_;
  if (!is_connection_preferred_ || open_connections_.size() > 1) RunMaintenance(lock);
  return connection;
}

Status ConnectionManager::WaitForConnection(std::unique_lock<std::mutex>& lock, CallContext& call) {
  while (!is_closed_ && !IsConnected()) {
    ROSTRUM_RETURN_IF_ERROR(StartConnector());
    ++waiter_count_;
    const ScopeExit end_wait([&] {
      if (!lock) lock.lock();  // After pthread_cancel.
      --waiter_count_;
      last_wait_time_ = Clock::now();
    });
    const Result<bool> has_finished = call.WaitUntil(
        lock, state_changed_, [this] { return is_closed_ || !is_connector_running_; });
    ROSTRUM_RETURN_IF_ERROR(has_finished);
    if (IsPermanent(connect_error_)) return connect_error_;
    if (*has_finished) continue;
    const bool is_denied = connect_error_.code() == ErrorCode::kPermissionDenied;
    return MakeError(is_denied ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable,
                     "no node of the space {:?} was available before the timeout{}{}",
                     space_path_.string(), connect_error_.ok() ? "" : ": ",
                     connect_error_.message());
  }
  return is_closed_ ? Status(ErrorCode::kCancelled, "the client is closed") : Status();
}

bool ConnectionManager::PollForLocalNode() {
  std::unique_lock lock(mutex_);
  if (!IsConnected()) return false;
  if (connection_->arena() != nullptr) return true;
  RunMaintenance(lock);
  return false;
}

// Probes the preferred node, and releases the pins in late replies on failed connections.
void ConnectionManager::RunMaintenance(std::unique_lock<std::mutex>& lock) {
  const TimePoint now = Clock::now();
  if (now < next_maintenance_time_) return;
  next_maintenance_time_ =
      now + std::clamp<Duration>((now - connect_time_) / 16, kMinMaintenanceInterval,
                                 kMaxMaintenanceInterval);
  // The current connection works, so a probe that cannot start is only postponed.
  if (!is_connection_preferred_) std::ignore = StartConnector();
  const std::vector<std::shared_ptr<Connection>> connections = GetOpenConnections();
  lock.unlock();
  for (const std::shared_ptr<Connection>& connection : connections) {
    if (connection->HasFailed()) connection->ProcessAvailableReplies();
  }
}

std::vector<std::shared_ptr<Connection>> ConnectionManager::GetOpenConnections() {
  std::vector<std::shared_ptr<Connection>> connections;
  for (const std::weak_ptr<Connection>& reference : open_connections_) {
    if (auto connection = reference.lock()) connections.push_back(std::move(connection));
  }
  open_connections_.assign(connections.begin(), connections.end());
  return connections;
}

Status ConnectionManager::StartConnector() {
  if (is_connector_running_) return {};
  ROSTRUM_RETURN_IF_ERROR(StartBackgroundThread(
      "rostrum-connect", [self = shared_from_this()] { self->RunConnector(); }));
  is_connector_running_ = true;
  return {};
}

void ConnectionManager::RunConnector() {
  std::unique_lock lock(mutex_);
  for (Duration delay = kMinRetryDelay; !is_closed_; delay = std::min(2 * delay, kMaxRetryDelay)) {
    const bool is_probe = IsConnected();
    const bool allows_any_node = allows_any_node_ && !is_probe;
    const std::string failed_node = connection_ && !is_probe ? connection_->node().name : "";
    lock.unlock();
    Result<std::shared_ptr<Connection>> connection =
        connector_.Connect(allows_any_node, failed_node);
    lock.lock();

    connect_error_ = connection.status();
    if (connection.ok() && !is_closed_ &&
        (!IsConnected() || connector_.IsPreferred(**connection))) {
      connection_ = std::move(*connection);
      open_connections_.push_back(connection_);
      is_connection_preferred_ = connector_.IsPreferred(*connection_);
      allows_any_node_ = true;
      const SpaceDirectory& space = connector_.space();
      space_access_ = {space.token(), space.settings().GetSuspicionTimeout()};
      connect_time_ = Clock::now();
      next_maintenance_time_ = connect_time_ + kMinMaintenanceInterval;
    }
    // A caller that polls with short timeouts must not reset the backoff.
    const bool is_awaited = waiter_count_ > 0 || Clock::now() < last_wait_time_ + kMaxRetryDelay;
    if (IsConnected() || !is_awaited || IsPermanent(connect_error_)) break;
    state_changed_.wait_for(lock, delay, [this] { return is_closed_; });
  }
  is_connector_running_ = false;
  state_changed_.notify_all();
}

SpaceAccess ConnectionManager::GetSpaceAccess() {
  const std::lock_guard lock(mutex_);
  return space_access_;
}

void ConnectionManager::Close() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  for (const auto& connection : GetOpenConnections()) connection->Fail("the client is closed");
  connection_.reset();
  state_changed_.notify_all();
}

}  // namespace rostrum::client
