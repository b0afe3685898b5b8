#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "client/call_context.h"
#include "client/connection/node_connector.h"
#include "client/connection/pending_reply.h"

namespace rostrum::client {

// What a client needs to open further connections to its space.
struct SpaceAccess {
  SpaceToken token{};
  Duration suspicion_timeout{};
};

// Maintains a client's current connection: it connects on demand, fails over to another node, and
// returns to the preferred one. A background thread connects, so callers stay interruptible and an
// unresponsive preferred node delays nobody. An idle client has no thread. Thread-safe.
class ConnectionManager : public std::enable_shared_from_this<ConnectionManager> {
 public:
  // With `waits_for_named_node`, the first connection goes to `options.node` if that is set.
  ConnectionManager(const ConnectorOptions& options, bool waits_for_named_node);

  // Waits for a connection that has not failed. Fails with kCancelled after Close.
  Result<std::shared_ptr<Connection>> GetConnection(CallContext& call);
  // Requires that GetConnection has succeeded.
  SpaceAccess GetSpaceAccess();
  const std::filesystem::path& space_path() const { return space_path_; }
  void Close();

  // Runs `read`, which uses `connection`. Returns nothing if the client returned from a failover
  // meanwhile: its own node kept fetching, so reading there again saves a second transfer.
  template <typename Read>
  auto ReadUntilFailback(const Connection& connection, CallContext& call, Read read)
      -> std::optional<decltype(read(call))> {
    if (connection.arena() != nullptr) return read(call);
    bool has_failed_back = false;
    bool is_cancelled = false;
    CallContext read_call = call.WithInterruption([&](bool is_caller_interrupted) {
      is_cancelled |= is_caller_interrupted;
      has_failed_back |= PollForLocalNode();
      return is_cancelled || has_failed_back;
    });
    auto result = read(read_call);
    if (has_failed_back && !is_cancelled && result.code() == ErrorCode::kCancelled)
      return std::nullopt;
    return result;
  }

  // Sends an idempotent request with the remaining time as its `timeout`, and again after each
  // failover. A repeat is always safe, so an unknown outcome is reported as kUnavailable.
  template <RequestMessage Request>
  Result<Received<typename Request::Reply>> Call(Request request, CallContext& call) {
    while (true) {
      const Result<std::shared_ptr<Connection>> connection = GetConnection(call);
      ROSTRUM_RETURN_IF_ERROR(connection);
      request.timeout = call.GetRemainingTime();
      if constexpr (requires { request.wait_time; }) {
        request.wait_time = std::min(request.wait_time, request.timeout);
      }
      const auto send = [&](CallContext& context) {
        return CallNode(*connection, request, context);
      };
      auto reply = std::is_same_v<Request, session::GetRequest>
                       ? ReadUntilFailback(**connection, call, send)
                       : send(call);
      if (!reply || IsConnectionFailure(reply->status(), **connection)) continue;
      if (reply->code() != ErrorCode::kOutcomeUnknown) return std::move(*reply);
      return Status(ErrorCode::kUnavailable, reply->status().message());
    }
  }

 private:
  // Probes the preferred node if that is due. Returns whether the connection shares memory.
  bool PollForLocalNode();
  void RunConnector();
  // These require `mutex_`.
  bool IsConnected() const { return connection_ && !connection_->HasFailed(); }
  Status StartConnector();
  Status WaitForConnection(std::unique_lock<std::mutex>& lock, CallContext& call);
  void RunMaintenance(std::unique_lock<std::mutex>& lock);
  std::vector<std::shared_ptr<Connection>> GetOpenConnections();

  const std::filesystem::path space_path_;
  NodeConnector connector_;  // Only the background thread uses it.

  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::shared_ptr<Connection> connection_;
  // Includes earlier connections, which views and running calls keep open.
  std::vector<std::weak_ptr<Connection>> open_connections_;
  SpaceAccess space_access_;
  Status connect_error_;
  uint32_t waiter_count_ = 0;
  bool allows_any_node_;
  bool is_connection_preferred_ = false;
  bool is_connector_running_ = false;
  bool is_closed_ = false;
  TimePoint last_wait_time_;
  TimePoint connect_time_;
  TimePoint next_maintenance_time_;
};

}  // namespace rostrum::client
