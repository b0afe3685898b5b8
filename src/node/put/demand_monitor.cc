#include "node/put/demand_monitor.h"

#include "protocol/domain_capacities.h"
#include "store/arena.h"

namespace rostrum {
namespace {

// A node sends at most 100 requests a second, and a shard gets at most 1,000 from all nodes.
Duration GetUpdateInterval(const ClusterMap& map) {
  return std::chrono::milliseconds(std::max(10 * map.shards.size(), map.nodes.size()));
}

}  // namespace

DemandMonitor::DemandMonitor(EventLoop& loop, ClusterView& view, LeaderClient& leaders,
                             Store& store)
    : loop_(loop), view_(view), store_(store), usage_reader_(loop, view, leaders) {
  incarnation_follower_.Spawn(FollowIncarnation());
}

Task<> DemandMonitor::FollowIncarnation() {
  for (Incarnation incarnation{};;) {
    while (view_.local_incarnation() == incarnation) co_await view_.WaitForChange();
    incarnation = view_.local_incarnation();
    if (incarnation == Incarnation{} || updater_.GetTaskCount() > 0) continue;
    if (HasJoinedRunningSpace()) {
      updater_.Spawn(UpdateDemandWhileNeeded());
    } else {
      store_.ClearSpaceDemand();
    }
  }
}

// A new space is empty, and after a cold start all but f domains have their replicas.
bool DemandMonitor::HasJoinedRunningSpace() const {
  const ClusterMap& map = view_.map();
  return view_.IsReady() && map.tolerated_failures > 0 && map.phase == SpacePhase::kRunning &&
         map.nodes.at(view_.local_node()).join_epoch > std::max(map.phase_epoch, Epoch{1});
}

Task<> DemandMonitor::UpdateDemandWhileNeeded() {
  store_.ExpectSpaceDemand();
  while (true) {
    needs_update_ = false;
    const std::shared_ptr<SpaceUsage> usage = co_await usage_reader_.FetchUsage(kNoDeadline);
    if (!store_.SetSpaceDemand(MakeDemand(*usage))) co_return;
    co_await Sleep(loop_, GetUpdateInterval(view_.map()));
    while (!needs_update_) co_await update_requested_.Wait();
  }
}

SpaceDemand DemandMonitor::MakeDemand(const SpaceUsage& usage) {
  const ClusterMap& map = view_.map();
  const NodeId node = view_.local_node();
  SpaceDemand demand{
      .byte_fraction = GetLimitFraction(map, node, CapacityResource::kBytes),
      .disk_fraction = GetLimitFraction(map, node, CapacityResource::kDiskBytes),
      .copy_count_fraction = GetLimitFraction(map, node, CapacityResource::kCopyCount),
      .is_complete = usage.is_complete};
  demand.request_update = [this] {
    needs_update_ = true;
    update_requested_.NotifyAll();
  };
  for (const auto& [name, stream] : usage.streams) {
    if (stream.live.version_count == 0) continue;
    demand.streams[name] = {
        .replica_count = stream.live.version_count * map.GetProtection(name).replica_count,
        .missing_count = SubtractSaturating(stream.under_protected_count, stream.unavailable_count),
        .mean_footprint =
            Arena::GetFootprint({.size = stream.live.byte_count / stream.live.version_count})};
  }
  return demand;
}

}  // namespace rostrum
