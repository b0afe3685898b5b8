#pragma once

#include <boost/intrusive/list.hpp>
#include <map>
#include <optional>

#include "base/future.h"
#include "cluster/cluster_view.h"
#include "net/rpc.h"

namespace rostrum {

// The node through which a group's leader last answered, while it does not answer directly.
struct ForwardingRoute {
  NodeId leader{};
  NodeId follower{};

  bool operator==(const ForwardingRoute&) const = default;
};

// Finds another route to a leader whose path from this node is cut or very slow. Nobody suspects
// such a leader, and to a long poll it only looks idle. So while calls wait and none has been
// answered for a while, this pings the leader, and if the ping is late, also through other nodes.
class LeaderPathMonitor {
 public:
  // A pending call. It is unregistered by its destructor.
  struct Waiter : boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Notifier* route_changed = nullptr;
  };

  LeaderPathMonitor(Rpc& rpc, const ClusterView& view) : rpc_(rpc), view_(view) {}

  void AddWaiter(RaftGroupId group, Waiter& waiter);
  // Returns a route only if it leads to the announced leader.
  std::optional<ForwardingRoute> FindRoute(RaftGroupId group) const;
  void RecordDirectReply(RaftGroupId group);
  void RecordForwardedReply(RaftGroupId group, ForwardingRoute route);

 private:
  struct Path {
    boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>> waiters;
    std::optional<ForwardingRoute> route;
    bool has_reply = false;  // Since the last check.
    TaskGroup monitor;
  };

  Duration GetCheckInterval() const;
  Task<> MonitorPath(RaftGroupId group, Path& path);
  // Returns the first route to answer. Its follower is `leader` itself for the direct path.
  Task<std::optional<ForwardingRoute>> RaceRoutes(RaftGroupId group, NodeId leader);
  Task<> PingLeader(ForwardingRoute route, TimePoint deadline, Future<ForwardingRoute> winner);

  Rpc& rpc_;
  const ClusterView& view_;
  std::map<RaftGroupId, Path> paths_;
};

}  // namespace rostrum
