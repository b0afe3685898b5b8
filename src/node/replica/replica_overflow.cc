#include "node/replica/replica_overflow.h"

#include <algorithm>
#include <set>

#include "base/errors.h"
#include "base/scope_exit.h"
#include "node/replica/flushed_copies.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxMoveCount = 256;
constexpr size_t kMaxTargetCount = 4;  // For one move.
constexpr Duration kMinBackoff = 10ms;
constexpr Duration kMaxBackoff = 2s;

}  // namespace

ReplicaOverflow::ReplicaOverflow(Rpc& rpc, ClusterView& view, LeaderClient& leaders, Store& store,
                                 ReplicaClaims& claims)
    : loop_(rpc.loop()),
      rpc_(rpc),
      view_(view),
      leaders_(leaders),
      store_(store),
      claims_(claims),
      placer_(loop_, view),
      move_finished_(loop_) {
  driver_.Spawn(StartMoves());
}

Task<> ReplicaOverflow::StartMoves() {
  const Store::CopyFilter is_movable = [this](const Copy& copy) { return IsMovable(copy); };
  while (true) {
    co_await store_.AwaitOverflow();
    if (!loop_.HasPassed(retry_time_)) co_await Sleep(loop_, loop_.GetTimeUntil(retry_time_));
    // In a full space, a single move probes for capacity.
    const size_t max_move_count = backoff_ > 4 * kMinBackoff ? 1 : kMaxMoveCount;
    std::shared_ptr<Copy> copy;
    if (moves_.GetTaskCount() < max_move_count && view_.map().phase == SpacePhase::kRunning) {
      copy = store_.BeginMove(is_movable);
    }
    if (copy) {
      moves_.Spawn(RunMove(std::move(copy)));
    } else {
      co_await move_finished_.Wait(loop_.MakeDeadline(10 * kMinBackoff));
    }
  }
}

Task<> ReplicaOverflow::RunMove(std::shared_ptr<Copy> copy) {
  const ScopeExit end_move([&] { store_.EndMove(*copy); });
  const Status status = co_await MoveReplica(*copy, MoveReason::kOverflow);
  if (status.ok()) {
    backoff_ = {};
  } else if (status.code() != ErrorCode::kRetired && loop_.HasPassed(retry_time_)) {
    backoff_ = std::clamp(2 * backoff_, kMinBackoff, kMaxBackoff);
    retry_time_ = loop_.MakeDeadline(backoff_);
  }
  move_finished_.NotifyAll();
}

Task<Status> ReplicaOverflow::MoveReplica(const Copy& copy, MoveReason reason) {
  const ObjectDescriptor& object = copy.GetDescriptor();
  const ReplicaId replica = claims_.Find(object.id)->claim.id;
  // The id also finds a retired version that lineage pins.
  LookupRequest lookup{.name = object.name,
                       .selector = {.version = claims_.Find(object.id)->version},
                       .pinned_input = object.id,
                       .is_background = true};
  const Duration failure_timeout = view_.settings().failure_timeout;
  const auto record = co_await leaders_.CallShard(lookup, loop_.MakeDeadline(failure_timeout));
  if (HeldReplica* held_replica = claims_.Find(object.id, replica))
    held_replica->is_retired = record.code() == ErrorCode::kRetired;
  ROSTRUM_CO_RETURN_IF_ERROR(record);
  if (std::ranges::count(record->replicas, replica) == 0)
    co_return Status(ErrorCode::kNotFound, "the version no longer lists the replica");

  std::set<DomainId> covered_domains;
  RackSpread::NodeList other_holders;
  for (const ReplicaId& other : record->replicas) {
    const NodeEntry* holder = view_.map().FindNode(other.node);
    if (other == replica || holder == nullptr) continue;
    covered_domains.insert(holder->domain);
    other_holders.push_back(other.node);
  }
  // Once every peer has declined, the placer looks beyond the peer set.
  const ReplicaPlacer::NodeFilter is_allowed = [&](NodeId node, DomainId domain) {
    const auto exclusion = excluded_until_.find(node);
    // A move that only evens the load must not leave the version in fewer racks.
    return !covered_domains.contains(domain) &&
           (reason != MoveReason::kRebalancing || placer_.IsInPreferredRack(node, other_holders)) &&
           (exclusion == excluded_until_.end() || loop_.HasPassed(exclusion->second));
  };
  const Durability stream_durability = view_.map().GetProtection(object.name).durability;
  // A move must not undo a flush, unless a repair waits for it.
  const bool keeps_flush = reason != MoveReason::kRepair && IsFlushed(copy);
  ReplicateVersionRequest request{*record, stream_durability, replica, reason};
  const Duration timeout = failure_timeout * (1 + object.size / (32 * kMiB));
  for (size_t attempt = 0; attempt < kMaxTargetCount; ++attempt) {
    const std::optional<NodeId> target =
        placer_.ChooseTarget(object.size, is_allowed, other_holders);
    if (!target) break;
    const bool syncs_copy = keeps_flush && HasDiskForAllReplicas(*view_.map().FindNode(*target));
    request.durability = syncs_copy ? Durability::kDisk : stream_durability;
    const Result<LoadReport> load =
        co_await rpc_.Call(*target, request, loop_.MakeDeadline(timeout));
    if (load.ok()) {
      placer_.RecordLoad(*target, *load);
      co_return co_await AwaitDrop(object.id, replica);
    }
    if (claims_.Find(object.id, replica) == nullptr) co_return Status();
    placer_.RecordFailure(*target);
    excluded_until_[*target] = loop_.MakeDeadline(GetExclusionTime());
  }
  co_return Status(ErrorCode::kBackpressure, "no node took the replica");
}

// Until the shard's drop arrives, the copy must be neither spilled nor moved again.
Task<Status> ReplicaOverflow::AwaitDrop(ObjectId object, ReplicaId replica) {
  const TimePoint deadline = loop_.MakeDeadline(view_.settings().failure_timeout);
  while (claims_.Find(object, replica) != nullptr) {
    if (loop_.HasPassed(deadline)) co_return Status(ErrorCode::kUnavailable, "no drop followed");
    co_await Sleep(loop_, kMinBackoff);
  }
  co_return Status();
}

// The more nodes there are to try, the longer one that declined is left alone.
Duration ReplicaOverflow::GetExclusionTime() const {
  return kMinBackoff * view_.map().nodes.size();
}

bool ReplicaOverflow::IsFlushed(const Copy& copy) {
  const HeldReplica* replica = claims_.Find(copy.GetDescriptor().id);
  return replica != nullptr && rostrum::IsFlushed(*replica, store_);
}

bool ReplicaOverflow::IsMovable(const Copy& copy) {
  const HeldReplica* replica = claims_.Find(copy.GetDescriptor().id);
  return replica != nullptr && claims_.IsCurrent(*replica) && replica->version != 0 &&
         !replica->is_retired;
}

}  // namespace rostrum
