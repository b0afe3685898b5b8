#include "cluster/flush_report.h"

#include "cluster/controller_messages.h"

namespace rostrum {

Task<> ReportFlush(EventLoop& loop, ClusterView& view, LeaderClient& leaders) {
  const TimePoint deadline = loop.MakeDeadline(view.settings().failure_timeout);
  const auto is_unresponsive = [&view](NodeId node, Incarnation /*incarnation*/) {
    return !view.IsResponsive(node);
  };
  while (view.map().is_ready && !view.map().HasLostQuorum(kControllerGroup, is_unresponsive) &&
         !loop.HasPassed(deadline)) {
    const NodeEntry* entry = view.map().FindNode(view.local_node());
    if (entry == nullptr || entry->has_flushed || entry->was_drained) break;
    const Incarnation incarnation = view.local_incarnation();
    const TimePoint retry_time = loop.MakeDeadline(view.settings().GetSuspicionTimeout());
    // A node that was declared dead reports after it has rejoined.
    if (view.IsReady()) {
      const ReportFlushRequest request{view.local_node(), incarnation};
      const Result<MapChangeReply> reply =
          co_await leaders.Call(kControllerGroup, request, retry_time);
      if (reply.ok()) break;
    }
    while (view.local_incarnation() == incarnation && !loop.HasPassed(retry_time))
      co_await view.WaitForChange(retry_time);
  }
}

}  // namespace rostrum
