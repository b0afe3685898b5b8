#include "cluster/leader_path_monitor.h"

#include <algorithm>
#include <utility>

#include "cluster/overload_detector.h"
#include "cluster/relay_sample.h"
#include "cluster/request_forwarder.h"

namespace rostrum {

void LeaderPathMonitor::AddWaiter(RaftGroupId group, Waiter& waiter) {
  Path& path = paths_[group];
  path.waiters.push_back(waiter);
  if (path.monitor.GetTaskCount() == 0) path.monitor.Spawn(MonitorPath(group, path));
}

std::optional<ForwardingRoute> LeaderPathMonitor::FindRoute(RaftGroupId group) const {
  const auto path = paths_.find(group);
  if (path == paths_.end()) return std::nullopt;
  const std::optional<ForwardingRoute>& route = path->second.route;
  return route && route->leader == view_.FindLeader(group) ? route : std::nullopt;
}

void LeaderPathMonitor::RecordDirectReply(RaftGroupId group) {
  Path& path = paths_[group];
  path.has_reply = true;
  path.route.reset();
}

void LeaderPathMonitor::RecordForwardedReply(RaftGroupId group, ForwardingRoute route) {
  Path& path = paths_[group];
  path.has_reply = true;
  if (std::exchange(path.route, route) == route) return;
  for (const Waiter& waiter : path.waiters) waiter.route_changed->NotifyAll();
}

// Every node can have a long poll on one leader, so the interval bounds the leader's pings.
Duration LeaderPathMonitor::GetCheckInterval() const {
  constexpr int64_t kNodesPerInterval = 1000;
  const Duration interval = view_.settings().GetSuspicionTimeout() / 2;
  return std::max(interval, interval * std::ssize(view_.map().nodes) / kNodesPerInterval) *
         (view_.snapshot().is_overloaded ? kOverloadTimeoutFactor : 1);
}

Task<> LeaderPathMonitor::MonitorPath(RaftGroupId group, Path& path) {
  Duration backoff{};
  while (!path.waiters.empty()) {
    path.has_reply = false;
    co_await Sleep(rpc_.loop(), GetCheckInterval() + backoff);
    const std::optional<NodeId> leader = view_.FindLeader(group);
    if (path.has_reply || path.waiters.empty() || !leader || leader == rpc_.local_node() ||
        !view_.IsResponsive(*leader))
      continue;
    const std::optional<ForwardingRoute> route = co_await RaceRoutes(group, *leader);
    // Without any answer, the leader is overloaded or this node is cut off.
    backoff = route ? Duration()
                    : std::min(2 * backoff + GetCheckInterval(), view_.settings().failure_timeout);
    // A small ping can pass a path that drops the calls, so only a call's reply ends a route.
    if (route && route->follower != *leader) RecordForwardedReply(group, *route);
  }
}

Task<std::optional<ForwardingRoute>> LeaderPathMonitor::RaceRoutes(RaftGroupId group,
                                                                   NodeId leader) {
  EventLoop& loop = rpc_.loop();
  const Duration delay = GetCheckInterval();
  const TimePoint deadline = loop.MakeDeadline(3 * delay);
  const Future<ForwardingRoute> winner(loop);
  TaskGroup pings;
  pings.Spawn(
      PingLeader(FindRoute(group).value_or(ForwardingRoute{leader, leader}), deadline, winner));
  const auto ping_through = [&](const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) {
      if (node != leader && node != rpc_.local_node() && view_.IsResponsive(node) &&
          view_.IsResponsive(leader))
        pings.Spawn(PingLeader({leader, node}, deadline, winner));
    }
  };
  co_await winner.Wait(loop.MakeDeadline(delay));
  if (!winner.IsReady() && view_.map().HasRaftGroup(group))
    ping_through(view_.map().GetPlacement(group).voters);
  co_await winner.Wait(loop.MakeDeadline(delay / 2));
  // The followers may be behind the same cut.
  if (!winner.IsReady()) ping_through(SampleRelays(view_, group, loop.GenerateRandom()));
  co_await winner.Wait(deadline);
  co_return winner.IsReady() ? std::optional(winner.GetValue()) : std::nullopt;
}

Task<> LeaderPathMonitor::PingLeader(ForwardingRoute route, TimePoint deadline,
                                     Future<ForwardingRoute> winner) {
  const PingLeaderRequest ping;
  const ForwardRequest forwarded{route.leader, std::string(PingLeaderRequest::kType.name),
                                 Encode(ping), rpc_.loop().GetTimeUntil(deadline)};
  Status status;
  if (route.follower == route.leader) {
    status = (co_await rpc_.Call(route.leader, ping, deadline)).status();
  } else {
    status = (co_await rpc_.Call(route.follower, forwarded, deadline)).status();
  }
  if (status.ok()) winner.SetValue(route);
}

}  // namespace rostrum
