#pragma once

#include <cstdint>

#include "base/notifier.h"
#include "cluster/cluster_view.h"
#include "cluster/recovery_messages.h"
#include "cluster/seed_source.h"
#include "net/rpc.h"

namespace rostrum {

// Saves the streams in the space directory while this node leads the controller. If every group is
// lost, no surviving log may have the latest stream changes (P4). It runs on the control plane's
// loop.
class StreamTableSaver {
 public:
  StreamTableSaver(Rpc& rpc, ClusterView& view, SeedSource& seeds, uint64_t space_directory_id);

 private:
  bool LeadsController() const { return view_.FindLeader(kControllerGroup) == view_.local_node(); }
  Task<> FollowMap();
  void StartSaving();
  Task<> SaveLatestTable();
  Task<Result<EmptyReply>> HandleAwait(AwaitStreamTableRequest request);
  Task<Result<SavedStreamTable>> HandleLoad(LoadStreamTableRequest request);

  EventLoop& loop_;
  ClusterView& view_;
  SeedSource& seeds_;
  const uint64_t space_directory_id_;
  StreamTable saved_;
  Epoch
      attempted_epoch_{};  // Of the last write. One that fails marks the older tables as outdated.
  Epoch awaited_epoch_{};
  Notifier write_requested_{loop_};
  TimePoint stall_time_ = kNoDeadline;  // From then on, no request waits for the pending table.
  Notifier write_ended_{loop_};
  TaskGroup save_task_;
  TaskGroup follow_task_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
