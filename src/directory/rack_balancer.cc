#include "directory/rack_balancer.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace rostrum {
namespace {

constexpr int kFailureTimeoutsPerPass = 5;
constexpr size_t kMaxRunningMoveCount = 4;
constexpr size_t kMaxTargetSampleCount = 32;
// Keeps a pass at about a tenth of the loop's time.
constexpr Duration kPausePerScanStep = std::chrono::milliseconds(1);

}  // namespace

RackBalancer::RackBalancer(const LeaderContext& context) : context_(context) {
  tasks_.Spawn(RunPasses());
}

Task<> RackBalancer::RunPasses() {
  std::optional<Duration> balanced_time;  // The shard's activity time at a pass without a move.
  while (true) {
    co_await Sleep(context_.loop(), kFailureTimeoutsPerPass * context_.GetFailureTimeout());
    const Duration activity_time = context_.state().GetActivityTime();
    if (activity_time == balanced_time || !racks_.IsActive() || context_.IsColdStart()) continue;
    const bool is_balanced = co_await RunPass();
    if (is_balanced) balanced_time = activity_time;
  }
}

Task<bool> RackBalancer::RunPass() {
  const VersionTable& versions = context_.state().catalog().versions();
  targets_ = context_.view().map().ListLiveNodes();
  bool is_balanced = true;
  for (uint32_t index = 0; index < versions.GetIdCount(); ++index) {
    if (index % kScanStepSize == 0) co_await Sleep(context_.loop(), kPausePerScanStep);
    while (running_move_count_ >= kMaxRunningMoveCount) co_await move_finished_.Wait();
    const VersionId id{index};
    if (!versions.Contains(id)) continue;
    const std::optional<Replica> replica = FindMisplacedReplica(versions.GetRow(id));
    if (!replica) continue;
    is_balanced = false;
    if (std::optional<Move> move = PlanMove(id, *replica)) {
      ++running_move_count_;
      tasks_.Spawn(RunMove(*std::move(move)));
    }
  }
  while (running_move_count_ > 0) co_await move_finished_.Wait();
  co_return is_balanced;
}

RackSpread::RackList RackBalancer::ListAvoidedRacks(const VersionRow& row) {
  RackSpread::NodeList holders;
  for (const Replica& replica : row.replicas) holders.push_back(replica.node);
  return racks_.ListAvoidedRacks(holders);
}

std::optional<Replica> RackBalancer::FindMisplacedReplica(const VersionRow& row) {
  const ClusterMap& map = context_.state().map();
  std::optional<Replica> misplaced_replica;
  for (size_t index = 0; index < row.replicas.size(); ++index) {
    // A move must not undo a flush, so that of a volatile replica is cheaper.
    if (SharesRack(row.replicas, index, map) &&
        (!misplaced_replica || row.replicas[index].durability <= misplaced_replica->durability)) {
      misplaced_replica = row.replicas[index];
    }
  }
  if (misplaced_replica && ListAvoidedRacks(row).empty()) return std::nullopt;
  return misplaced_replica;
}

std::optional<RackBalancer::Move> RackBalancer::PlanMove(VersionId id, const Replica& replica) {
  const ShardState& state = context_.state();
  const ClusterView& view = context_.view();
  const VersionRow& row = state.catalog().GetVersion(id);
  const auto is_settled = [&](const Replica& holder) {
    return ClassifyReplica(holder, state.map()) == ReplicaState::kVerified &&
           view.IsResponsive(holder.node);
  };
  // Repair comes first, and most young versions retire soon.
  if (!context_.AllowsRepair() || state.replicas().GetHealth(id) != Health::kProtected ||
      !std::ranges::all_of(row.replicas, is_settled) ||
      context_.GetLogTime() - row.commit_time < context_.GetFailureTimeout()) {
    return std::nullopt;
  }
  const RackSpread::RackList avoided_racks = ListAvoidedRacks(row);
  const DomainList domains = ListCoveredDomains(row.replicas, state.map(), Durability::kMemory,
                                                &ReplicaPermissions::is_permanent);
  for (size_t count = 0; count < kMaxTargetSampleCount && !targets_.empty(); ++count) {
    const NodeId node = targets_[context_.loop().GenerateRandom() % targets_.size()];
    const NodeEntry* entry = state.map().FindNode(node);
    if (entry == nullptr || entry->state != NodeState::kUp || !view.IsResponsive(node) ||
        view.IsDegraded(node) || !racks_.IsOutsideRacks(node, avoided_racks) ||
        std::ranges::count(domains, entry->domain) > 0) {
      continue;
    }
    const Durability durability =
        std::max(replica.durability, state.replicas().GetRequiredProtection(id).durability);
    return Move{
        node,
        {state.catalog().MakeRecord(id), durability, replica.GetId(), MoveReason::kRebalancing}};
  }
  return std::nullopt;
}

Task<> RackBalancer::RunMove(Move move) {
  constexpr uint64_t kMinBytesPerSecond = kMiB;
  const VersionRecord& record = move.request.record;
  const TimePoint deadline =
      context_.loop().MakeDeadline(4 * context_.GetFailureTimeout() +
                                   std::chrono::seconds(record.object.size / kMinBytesPerSecond));
  const Result<LoadReport> reply =
      co_await context_.rpc().Call(move.target, move.request, deadline);
  if (!reply.ok() && context_.state().catalog().FindObject(record.object.id))
    std::erase(targets_, move.target);
  --running_move_count_;
  move_finished_.NotifyAll();
}

}  // namespace rostrum
