#pragma once

#include "base/notifier.h"
#include "cluster/leader_client.h"
#include "directory/stream_usage.h"
#include "store/store.h"

namespace rostrum {

// Supplies the SpaceDemand from which the store of a node that has joined a running space computes
// its usage floor (store/usage_floor.h). It asks the shards again only after the store has used the
// last answer, so an idle node sends nothing (I10).
class DemandMonitor {
 public:
  DemandMonitor(EventLoop& loop, ClusterView& view, LeaderClient& leaders, Store& store);
  ~DemandMonitor() { store_.ClearSpaceDemand(); }

 private:
  Task<> FollowIncarnation();
  bool HasJoinedRunningSpace() const;
  Task<> UpdateDemandWhileNeeded();
  SpaceDemand MakeDemand(const SpaceUsage& usage);

  EventLoop& loop_;
  ClusterView& view_;
  Store& store_;
  SpaceUsageReader usage_reader_;
  bool needs_update_ = false;
  Notifier update_requested_{loop_};
  TaskGroup updater_;
  TaskGroup incarnation_follower_;
};

}  // namespace rostrum
