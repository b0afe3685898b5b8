#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>

#include "client/connection/connection_manager.h"

namespace rostrum::client {

// Pooled sessions with the nodes whose copies a client reads in part, so that those bytes cross the
// network once and bypass the client's own node. Thread-safe.
class HolderSessions {
 public:
  explicit HolderSessions(ConnectionManager& connections) : connections_(connections) {}

  // Sends `request` on a session that no other thread uses. After a session has failed, calls to
  // its node fail at once for a while.
  template <RequestMessage Request>
  Result<Received<typename Request::Reply>> Call(const NodeContact& node, const Request& request,
                                                 CallContext& call) {
    Result<std::shared_ptr<Connection>> connection = AcquireSession(node, call);
    ROSTRUM_RETURN_IF_ERROR(connection);
    auto reply = CallNode(*connection, request, call);
    if (reply.ok()) {
      ReleaseSession(std::move(*connection));
    } else if (reply.code() != ErrorCode::kCancelled) {
      RecordFailure(node);
    }
    return reply;
  }

  void CloseIdleSessions();

 private:
  Result<std::shared_ptr<Connection>> AcquireSession(const NodeContact& node, CallContext& call);
  Result<std::shared_ptr<Connection>> OpenSession(const NodeContact& node, CallContext& call);
  void ReleaseSession(std::shared_ptr<Connection> connection);
  void RecordFailure(const NodeContact& node);

  ConnectionManager& connections_;
  std::mutex mutex_;  // A session is never destroyed while it is held.
  std::deque<std::shared_ptr<Connection>> idle_sessions_;  // Most recently used first.
  std::map<NodeId, TimePoint> retry_times_;
};

}  // namespace rostrum::client
