#include "node/replica/replica_rebalancer.h"

#include "base/errors.h"
#include "base/future.h"
#include "base/hash.h"
#include "store/admission.h"

namespace rostrum {

ReplicaRebalancer::ReplicaRebalancer(EventLoop& loop, ClusterView& view, Store& store,
                                     ReplicaClaims& claims, ReplicaOverflow& overflow,
                                     RebalancingTunables tunables)
    : loop_(loop),
      view_(view),
      store_(store),
      claims_(claims),
      overflow_(overflow),
      tunables_(tunables) {
  ROSTRUM_CHECK(tunables_.IsValid());
  map_follower_.Spawn(FollowMap());
}

// Each attempt of a put has another object id.
void ReplicaRebalancer::HandleRefusedPut(std::string_view name) {
  constexpr size_t kMaxRefusedNameCount = 1024;
  constexpr Duration kMaxRetryDelay = std::chrono::seconds(1);  // A put retries within 300 ms.
  // A second attempt may only be the restart of a slow upload.
  constexpr uint32_t kMinRefusalCount = 3;
  if (refusals_.size() >= kMaxRefusedNameCount) refusals_.clear();
  auto& [count, last_time] = refusals_[HashText(name)];
  if (loop_.HasPassed(last_time + kMaxRetryDelay)) count = 0;
  last_time = loop_.GetTime();
  if (++count >= kMinRefusalCount) StartPass();
}

void ReplicaRebalancer::StartPass() {
  if (pass_.GetTaskCount() == 0 && loop_.HasPassed(retry_time_) && ExceedsShare(kRebalancedShare))
    pass_.Spawn(RunPass());
}

// A node above its limit does not wait for a put, because its excess takes long to move. A repair
// can take it there long after the map has changed.
Task<> ReplicaRebalancer::FollowMap() {
  for (Epoch epoch{};;) {
    const Duration failure_timeout = view_.settings().failure_timeout;
    const TimePoint check_time =
        loop_.MakeDeadline(tunables_.retry_failure_timeout_count * failure_timeout);
    while (view_.map().epoch == epoch && !loop_.HasPassed(check_time))
      co_await view_.WaitForChange(check_time);
    if (std::exchange(epoch, view_.map().epoch) != view_.map().epoch) {
      // A node that has joined has to scan its disk, and the shards to repair what it lacks.
      co_await Sleep(loop_, failure_timeout);
      retry_time_ = {};
    }
    if (ExceedsShare(1)) StartPass();
  }
}

Task<> ReplicaRebalancer::RunPass() {
  candidates_ = co_await claims_.ListObjects(loop_);
  failure_count_ = 0;
  std::vector<Task<Status>> workers;
  workers.reserve(tunables_.max_move_count);
  for (size_t index = 0; index < tunables_.max_move_count; ++index)
    workers.push_back(MoveReplicas());
  auto all_workers = RunAll(loop_, std::move(workers));
  co_await all_workers;
  candidates_ = std::vector<ObjectId>();
  if (!ExceedsShare(kRebalancedShare)) co_return;
  retry_time_ =
      loop_.MakeDeadline(tunables_.retry_failure_timeout_count * view_.settings().failure_timeout);
}

Task<Status> ReplicaRebalancer::MoveReplicas() {
  while (!candidates_.empty() && failure_count_ < tunables_.max_failure_count &&
         view_.map().phase == SpacePhase::kRunning && claims_.CheckAcceptsReplicas().ok() &&
         ExceedsShare(kRebalancedShare)) {
    // The order of the list would give each pass the same failures.
    std::swap(candidates_[loop_.GenerateRandom() % candidates_.size()], candidates_.back());
    const HeldReplica* replica = claims_.Find(candidates_.back());
    candidates_.pop_back();
    if (replica == nullptr || !overflow_.IsMovable(*replica->copy)) {
      co_await Sleep(loop_, Duration::zero());
      continue;
    }
    const std::shared_ptr<Copy> copy = replica->copy;
    const MoveReason reason = ExceedsShare(1) ? MoveReason::kExcess : MoveReason::kRebalancing;
    const Status status = co_await overflow_.MoveReplica(*copy, reason);
    failure_count_ = status.ok() ? 0 : failure_count_ + 1;
    if (!status.ok()) co_await Sleep(loop_, overflow_.GetExclusionTime());
  }
  co_return Status();
}

bool ReplicaRebalancer::ExceedsShare(double share) const {
  const CapacityUsage usage = store_.GetCapacityUsage();
  const auto exceeds = [share](uint64_t used, uint64_t limit) {
    return static_cast<double>(used) > share * static_cast<double>(limit);
  };
  return exceeds(usage.used_bytes, usage.limit_bytes) ||
         exceeds(usage.used_copy_count, usage.limit_copy_count);
}

}  // namespace rostrum
