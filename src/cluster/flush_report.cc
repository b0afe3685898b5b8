#include "cluster/flush_report.h"

#include "cluster/controller_messages.h"

namespace rostrum {

Task<> ReportFlush(EventLoop& loop, const ClusterView& view, LeaderClient& leaders) {
  const TimePoint deadline = loop.MakeDeadline(view.settings().failure_timeout);
  const auto is_unresponsive = [&view](NodeId node, Incarnation /*incarnation*/) {
    return !view.IsResponsive(node);
  };
  while (view.IsReady() && !view.map().nodes.at(view.local_node()).has_flushed &&
         !view.map().HasLostQuorum(kControllerGroup, is_unresponsive) &&
         !loop.HasPassed(deadline)) {
    const ReportFlushRequest request{view.local_node(), view.local_incarnation()};
    const TimePoint retry_time = loop.MakeDeadline(view.settings().GetSuspicionTimeout());
    const Result<MapChangeReply> reply =
        co_await leaders.Call(kControllerGroup, request, retry_time);
    if (reply.ok()) break;
    co_await Sleep(loop, loop.GetTimeUntil(retry_time));
  }
}

}  // namespace rostrum
