#include "node/replica/replica_claims.h"

namespace rostrum {

HeldReplica* ReplicaClaims::Find(ObjectId object) { return replicas_.FindValue(object); }

HeldReplica* ReplicaClaims::Find(ObjectId object, ReplicaId id) {
  HeldReplica* replica = Find(object);
  return replica != nullptr && replica->claim.id == id ? replica : nullptr;
}

Task<std::vector<ObjectId>> ReplicaClaims::ListObjects(EventLoop& loop) const {
  constexpr size_t kStepSize = 16384;
  std::vector<ObjectId> objects;
  objects.reserve(replicas_.size());
  for (size_t index = 0, step_start = 0; index < decltype(replicas_)::kPartitionCount; ++index) {
    replicas_.AppendKeys(index, objects);
    if (objects.size() - step_start < kStepSize) continue;
    step_start = objects.size();
    co_await Sleep(loop, Duration::zero());
  }
  co_return objects;
}

bool ReplicaClaims::IsCurrent(const HeldReplica& replica) const {
  return CanClaim() && replica.claim.id.incarnation == view_.local_incarnation();
}

bool ReplicaClaims::CanOffer(const HeldReplica& replica) const {
  return IsCurrent(replica) ||
         (replica.version != 0 && replica.claim.condition != CopyCondition::kIntact &&
          replica.claim.id.incarnation == view_.local_incarnation());
}

HeldReplica& ReplicaClaims::Add(const std::shared_ptr<Copy>& copy) {
  HeldReplica& replica = replicas_[copy->GetDescriptor().id];
  if (replica.copy != copy) {
    MarkDecided(replica);
    replica = {.copy = copy};
  }
  return replica;
}

HeldReplica& ReplicaClaims::Claim(const std::shared_ptr<Copy>& copy) {
  const bool was_held = Find(copy->GetDescriptor().id) != nullptr;
  HeldReplica& replica = Add(copy);
  if (IsCurrent(replica) || !CanClaim()) return replica;
  replica.is_renewed = was_held;
  if (incarnation_ != view_.local_incarnation()) {
    incarnation_ = view_.local_incarnation();
    last_generation_ = {};
    undecided_generations_.clear();
  }
  RenewGeneration(replica);
  return replica;
}

void ReplicaClaims::RenewGeneration(HeldReplica& replica) {
  last_generation_ = GetSuccessor(last_generation_);
  undecided_generations_.insert(undecided_generations_.end(), last_generation_);
  replica.claim.id = {view_.local_node(), incarnation_, last_generation_};
  replica.version = 0;
}

void ReplicaClaims::MarkListed(HeldReplica& replica, Version version) {
  replica.version = version;
  MarkDecided(replica);
  const StreamEntry& stream = view_.map().GetStream(replica.copy->GetDescriptor().name);
  if (!stream.options.until_consumed.empty()) store_.MarkUnconsumed(*replica.copy);
}

void ReplicaClaims::Delete(ObjectId object) {
  if (const HeldReplica* replica = Find(object)) {
    MarkDecided(*replica);
    replicas_.EraseKey(object);
  }
  store_.RemoveCopy(object);
}

void ReplicaClaims::SetPutActive(ObjectId object, bool is_active) {
  if (is_active) {
    active_puts_.insert(object);
  } else {
    active_puts_.erase(object);
  }
}

Status ReplicaClaims::CheckAcceptsReplicas() const {
  if (!CanClaim()) {
    return {ErrorCode::kUnavailable, "the node is joining or stopping"};
  }
  if (view_.map().FindNode(view_.local_node())->state != NodeState::kUp) {
    return {ErrorCode::kUnavailable, "the node is draining"};
  }
  return {};
}

Generation ReplicaClaims::GetDecidedBound() const {
  if (incarnation_ != view_.local_incarnation()) return {};
  return undecided_generations_.empty() ? GetSuccessor(last_generation_)
                                        : *undecided_generations_.begin();
}

void ReplicaClaims::MarkDecided(const HeldReplica& replica) {
  const ReplicaId& id = replica.claim.id;
  if (id.incarnation == incarnation_) undecided_generations_.erase(id.generation);
}

}  // namespace rostrum
