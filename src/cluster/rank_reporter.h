#pragma once

#include "base/notifier.h"
#include "cluster/cluster_view.h"
#include "cluster/condition_messages.h"
#include "net/rpc.h"

namespace rostrum {

// In a smaller space, most nodes vote, and leading a group costs little.
inline constexpr size_t kMinNodeCountForIdleLeaders = 32;

// Tells the node's ConditionMonitor that an application's rank runs on this host, so that
// leaderships move to idle nodes. A client counts as a rank once its session has lasted for half of
// `failure_timeout`, which that of a command-line call rarely does.
class RankReporter {
 public:
  RankReporter(Rpc& rpc, const ClusterView& view) {
    if (view.map().nodes.size() >= kMinNodeCountForIdleLeaders)
      task_.Spawn(SendReports(rpc, view.settings().failure_timeout));
  }

 private:
  // A report outlasts the restart of a stage.
  static Task<> SendReports(Rpc& rpc, Duration failure_timeout) {
    for (Duration delay = failure_timeout / 2;; delay = 4 * failure_timeout) {
      co_await Sleep(rpc.loop(), delay);
      rpc.Send(rpc.local_node(), RankPresenceNotice{12 * failure_timeout});
    }
  }

  TaskGroup task_;
};

}  // namespace rostrum
