#include "node/replica/replica_dropper.h"

#include <map>

namespace rostrum {

ReplicaDropper::ReplicaDropper(Rpc& rpc, ClusterView& view, Store& store, ReplicaClaims& claims,
                               ReplicaOfferer& offerer)
    : loop_(rpc.loop()),
      rpc_(rpc),
      view_(view),
      store_(store),
      claims_(claims),
      offerer_(offerer),
      handlers_(rpc.dispatcher()) {
  handlers_.Register(this, &ReplicaDropper::HandleDropReplicas);
  handlers_.Register<GetIncarnationRequest>([this](const GetIncarnationRequest& /*request*/) {
    return Result<Incarnation>(view_.local_incarnation());
  });
}

Task<Result<DropReplicasReply>> ReplicaDropper::HandleDropReplicas(DropReplicasRequest request) {
  const Incarnation incarnation = view_.local_incarnation();
  std::map<ReplicaId, std::vector<DroppedReplica>> drops_by_target;
  for (const DroppedReplica& drop : request.replicas) {
    // A recovered log may hold a drop that never committed. The copy is offered again instead.
    if (drop.replica.incarnation != incarnation) continue;
    const HeldReplica* replica = claims_.Find(drop.object, drop.replica);
    if (replica == nullptr) continue;
    if (replica->version != 0)
      store_.RecordDrop(*replica->copy, !request.live_objects.contains(drop.object));
    if (const auto sole = request.sole_replicas.find(drop.object);
        sole != request.sole_replicas.end()) {
      drops_by_target[{sole->second.node, sole->second.incarnation}].push_back(drop);
    } else {
      claims_.Delete(drop.object);
    }
  }
  std::vector<Task<bool>> tasks;
  tasks.reserve(drops_by_target.size());
  for (auto& [target, drops] : drops_by_target)
    tasks.push_back(DropMovedReplicas(target, std::move(drops)));
  auto all_tasks = RunAll(loop_, std::move(tasks));
  co_await all_tasks;
  co_return DropReplicasReply{view_.local_incarnation(), claims_.GetDecidedBound()};
}

Task<bool> ReplicaDropper::DropMovedReplicas(ReplicaId target, std::vector<DroppedReplica> drops) {
  const bool is_running = co_await IsRunning(target);
  std::vector<DroppedReplica> renewed_replicas;
  for (const auto& [object, id] : drops) {
    HeldReplica* replica = claims_.Find(object, id);
    if (replica == nullptr) continue;
    if (is_running) {
      claims_.Delete(object);
    } else if (claims_.IsCurrent(*replica)) {  // Otherwise the next incarnation offers it.
      claims_.RenewGeneration(*replica);
      renewed_replicas.push_back({object, replica->claim.id});
    }
  }
  if (!renewed_replicas.empty())
    deferred_offers_.Spawn(OfferAfterFailure(target, std::move(renewed_replicas)));
  co_return is_running;
}

// The shard refuses the copies as surplus while it counts `target`. One that is still live at the
// deadline is only cut off from this node.
Task<> ReplicaDropper::OfferAfterFailure(ReplicaId target,
                                         std::vector<DroppedReplica> renewed_replicas) {
  const TimePoint deadline = loop_.MakeDeadline(2 * view_.settings().failure_timeout);
  while (!loop_.HasPassed(deadline) || !view_.IsResponsive(target.node)) {
    const NodeEntry* entry = view_.map().FindNode(target.node);
    // This node's map can be older than the target's incarnation.
    const bool is_known = entry == nullptr || entry->incarnation >= target.incarnation;
    if (is_known && !view_.map().IsLive(target.node, target.incarnation)) break;
    const bool is_running = co_await IsRunning(target);
    if (is_running) break;
    co_await view_.WaitForChange(loop_.MakeDeadline(view_.settings().GetSuspicionTimeout()));
  }
  for (const auto& [object, id] : renewed_replicas) {
    if (const HeldReplica* replica = claims_.Find(object, id)) offerer_.Offer(*replica);
  }
}

Task<bool> ReplicaDropper::IsRunning(ReplicaId holder) {
  const GetIncarnationRequest request;
  // Half of what the shard waits for the reply to its drops.
  const TimePoint deadline = loop_.MakeDeadline(view_.settings().failure_timeout / 8);
  const Result<Incarnation> incarnation = co_await rpc_.Call(holder.node, request, deadline);
  co_return incarnation.ok() && *incarnation == holder.incarnation;
}

}  // namespace rostrum
