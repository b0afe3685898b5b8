#include "node/replica/replica_offerer.h"

#include <algorithm>

#include "protocol/admission_messages.h"

namespace rostrum {

Future<bool> ReplicaOfferer::Offer(const HeldReplica& replica, std::optional<ReplicaId> replaces) {
  const ObjectDescriptor& object = replica.copy->GetDescriptor();
  const RaftGroupId shard = view_.map().GetShard(object.name);
  Future<bool> is_listed(loop_);
  const auto [queue, is_new] = queues_.try_emplace(shard);
  queue->second.push_back({{object.id, replica.copy->GetChecksum().value(), replica.claim, replaces,
                            KeepsUnknownCopy(replica) ? object.name : ""},
                           is_listed});
  if (is_new) tasks_.Spawn(SendOffers(shard));
  return is_listed;
}

Task<> ReplicaOfferer::SendOffers(RaftGroupId shard) {
  co_await Sleep(loop_, Duration::zero());  // Lets the caller queue the rest of its batch.
  std::deque<QueuedOffer>& queue = queues_.at(shard);
  while (true) {
    const std::vector<QueuedOffer> batch = TakeBatch(queue);
    if (batch.empty()) break;
    OfferReplicasRequest request{
        .shard = shard, .epoch = view_.map().epoch, .decided_below = claims_.GetDecidedBound()};
    for (const QueuedOffer& queued_offer : batch) request.offers.push_back(queued_offer.offer);
    const TimePoint deadline = loop_.MakeDeadline(view_.settings().failure_timeout);
    const auto decisions = co_await leaders_.Call(shard, request, deadline);
    if (decisions.ok() && decisions->size() == batch.size()) {
      failure_times_.erase(shard);
      for (size_t index = 0; index < batch.size(); ++index) {
        ApplyDecision(batch[index], (*decisions)[index]);
      }
      tasks_.Spawn(ChargeMissingReplicas(shard, batch));
    } else {
      failure_times_.try_emplace(shard, loop_.GetTime());
      if (decisions.code() == ErrorCode::kLost) failure_times_[shard].reset();
      queue.insert(queue.begin(), batch.begin(), batch.end());
      co_await view_.WaitForChange(loop_.MakeDeadline(view_.settings().GetSuspicionTimeout()));
    }
  }
  failure_times_.erase(shard);
  queues_.erase(shard);
}

// The disk does not record which versions rely on their lineage.
Task<> ReplicaOfferer::ChargeMissingReplicas(RaftGroupId shard, std::vector<QueuedOffer> batch) {
  CountMissingReplicasRequest request{.shard = shard};
  for (const QueuedOffer& queued_offer : batch) {
    const HeldReplica* replica = claims_.Find(queued_offer.offer.object);
    if (replica != nullptr && replica->is_renewed)
      request.objects.push_back(queued_offer.offer.object);
  }
  if (request.objects.empty()) co_return;
  const auto counts = co_await leaders_.Call(
      shard, request, loop_.MakeDeadline(8 * view_.settings().failure_timeout));
  if (!counts.ok()) co_return;
  for (const auto& [object, count] : *counts) store_.SetMissingReplicaCount(object, count);
}

bool ReplicaOfferer::HasAnswerableOffers(Duration timeout) const {
  return std::ranges::any_of(queues_, [&](const auto& queue) {
    const auto entry = failure_times_.find(queue.first);
    if (entry == failure_times_.end()) return true;
    const std::optional<TimePoint> start_time = entry->second;
    return start_time && !loop_.HasPassed(*start_time + timeout);
  });
}

std::vector<ReplicaOfferer::QueuedOffer> ReplicaOfferer::TakeBatch(std::deque<QueuedOffer>& queue) {
  constexpr size_t kMaxBatchSize = 1024;
  std::vector<QueuedOffer> batch;
  for (; !queue.empty() && batch.size() < kMaxBatchSize; queue.pop_front()) {
    const ReplicaOffer& offer = queue.front().offer;
    const HeldReplica* replica = claims_.Find(offer.object, offer.claim.id);
    if (replica != nullptr && claims_.CanOffer(*replica)) {
      batch.push_back(queue.front());
    } else {
      queue.front().is_listed.SetValue(false);
    }
  }
  return batch;
}

void ReplicaOfferer::ApplyDecision(const QueuedOffer& queued_offer,
                                   std::optional<Version> version) {
  const ReplicaOffer& offer = queued_offer.offer;
  const bool is_listed = version && version != OfferReplicasRequest::kUnknownObject;
  queued_offer.is_listed.SetValue(is_listed);
  HeldReplica* replica = claims_.Find(offer.object, offer.claim.id);
  if (replica == nullptr) return;
  unknown_objects_.erase(offer.object);
  if (is_listed) {
    claims_.MarkListed(*replica, *version);
  } else if (version && KeepsUnknownCopy(*replica)) {
    // It may be the last copy of an acknowledged put whose log entry is lost.
    claims_.MarkDecided(*replica);
    unknown_objects_.insert(offer.object);
    if (discard_task_.GetTaskCount() == 0) discard_task_.Spawn(AwaitDiscard());
  } else {
    claims_.Delete(offer.object);
  }
}

bool ReplicaOfferer::KeepsUnknownCopy(const HeldReplica& replica) const {
  const ClusterMap& map = view_.map();
  return replica.is_renewed &&
         map.GetPlacement(map.GetShard(replica.copy->GetDescriptor().name)).keeps_unknown_copies;
}

Task<> ReplicaOfferer::AwaitDiscard() {
  while (!unknown_objects_.empty()) {
    if (std::ranges::any_of(view_.map().shards, &RaftGroupPlacement::keeps_unknown_copies)) {
      co_await view_.WaitForChange();
      continue;
    }
    const ObjectId object = unknown_objects_.extract(unknown_objects_.begin()).value();
    if (const HeldReplica* replica = claims_.Find(object)) Offer(*replica);
    co_await Sleep(loop_, Duration::zero());
  }
}

}  // namespace rostrum
