#include "directory/cut/cut_table.h"

#include <algorithm>
#include <variant>

#include "base/errors.h"

namespace rostrum {
namespace {

constexpr size_t kMaxCutCount = 16;
// These bound one step of the consensus loop.
constexpr size_t kMaxPartsPerReply = 4;
constexpr size_t kMaxReleasesPerStep = 4096;

template <typename... Commands>
bool HoldsAnyOf(const ShardCommand& command) {
  return (std::holds_alternative<Commands>(command) || ...);
}

// False for a command that only concerns replicas or lineage, or only retires what the state at the
// cut would also retire in time. Steps complete while commits are held, and MergeRuns reconciles
// the shards' run records.
bool MayChangeContents(const ShardCommand& command) {
  if (const auto* update = std::get_if<UpdateMapCommand>(&command)) return !update->streams.empty();
  if (const auto* decision = std::get_if<DecideRunRecordCommand>(&command)) {
    const RunRecord& record = decision->record;
    return std::max(record.run.revision, record.rollback.revision) == record.revision;
  }
  return !HoldsAnyOf<ApplyRunRecordCommand, CheckRetentionCommand, ChecksumCommand,
                     OfferReplicasRequest, ReportBadReplicaRequest, ConfirmDropsCommand,
                     MarkLostCommand, TickCommand, PinInputRequest, ResolvePinsRequest,
                     ReleasePinsCommand, ConvertOutputsCommand, FailRegenerationCommand,
                     RecordTrustCommand, RecordAssignmentCommand>(command);
}

}  // namespace

Task<Result<ShardCut>> CutTable::Serve(BeginCutRequest request) {
  EventLoop& loop = context_.loop();
  // A repeated request gets the same cut. After that has ended, it gets one that nobody can name.
  const auto existing = std::ranges::find(cuts_, request.attempt,
                                          [](const auto& entry) { return entry.second.attempt; });
  const uint64_t id = existing == cuts_.end() ? loop.GenerateRandom() : existing->first;
  if (existing == cuts_.end()) {
    if (cuts_.size() >= kMaxCutCount) {
      co_return MakeError(ErrorCode::kBackpressure,
                          "shard {} is at its limit of {} running checkpoints and exports",
                          ToInteger(context_.shard()), kMaxCutCount);
    }
    cuts_[id] = {request.attempt, loop.MakeDeadline(std::min(request.hold_time, kMaxCutHoldTime)),
                 loop.MakeDeadline(kCutLifetime), std::move(request.streams)};
    if (maintenance_.GetTaskCount() == 0) maintenance_.Spawn(MaintainCuts());
  }
  // It applies after every request that entered the log before the hold.
  auto proposal = context_.Propose(TickCommand());
  const Result<EmptyReply> barrier = co_await proposal;
  ROSTRUM_CO_RETURN_IF_ERROR(barrier);
  const Result<Cut*> entry = UseCut(id);
  ROSTRUM_CO_RETURN_IF_ERROR(entry);
  Cut& cut = **entry;
  if (!cut.log_time) {
    cut.log_time = context_.state().time();
    cut.change_count = change_count_;
    cut.snapshot = std::make_unique<ShardSnapshotSource>(context_.state());
  }
  co_return ShardCut{context_.shard(), id, *cut.log_time};
}

Task<Result<bool>> CutTable::Serve(ConfirmCutRequest request) {
  const Status status = co_await context_.group().AwaitReadBarrier();
  ROSTRUM_CO_RETURN_IF_ERROR(status);
  const Result<Cut*> cut = UseCut(request.cut_id);
  ROSTRUM_CO_RETURN_IF_ERROR(cut);
  (*cut)->hold_end_time = {};
  hold_ended_.NotifyAll();
  co_return (*cut)->change_count == change_count_;
}

Task<Result<std::vector<Bytes>>> CutTable::Serve(ReadCutRequest request) {
  const Result<Cut*> entry = UseCut(request.cut_id);
  ROSTRUM_CO_RETURN_IF_ERROR(entry);
  Cut& cut = **entry;
  if (request.first_index == cut.first_part_index + cut.parts.size()) {
    cut.first_part_index = request.first_index;
    cut.parts.clear();
    while (cut.snapshot && cut.parts.size() < kMaxPartsPerReply) {
      if (std::optional<Bytes> part = cut.snapshot->ReadNextPart()) {
        cut.parts.push_back(std::move(*part));
      } else {
        cut.snapshot.reset();
      }
    }
  }
  if (request.first_index == cut.first_part_index) co_return cut.parts;
  co_return MakeError(ErrorCode::kInvalidArgument, "first_index is {}, but the cut is at part {}",
                      request.first_index, cut.first_part_index);
}

Task<Result<ReplicaBytes>> CutTable::Serve(RenewCutRequest request) {
  const Result<Cut*> cut = UseCut(request.cut_id);
  ROSTRUM_CO_RETURN_IF_ERROR(cut);
  (*cut)->max_age = std::min((*cut)->max_age, request.max_age);
  if (request.max_age < Duration::zero()) {
    cuts_.erase(request.cut_id);
    hold_ended_.NotifyAll();
  }
  pins_changed_.NotifyAll();
  co_await Sleep(context_.loop(), Duration::zero());  // MaintainCuts takes its first step.
  co_return pinned_bytes_;
}

Task<Result<EmptyReply>> CutTable::AwaitHoldEnd() {
  // A request waits for no hold that begins later, so repeated attempts cannot starve it.
  const TimePoint deadline = GetHoldEndTime();
  while (IsHolding() && !context_.loop().HasPassed(deadline)) co_await hold_ended_.Wait(deadline);
  co_return EmptyReply{};
}

void CutTable::OnCommandApplied(const ShardCommand& command) {
  const ShardEffects& effects = context_.state().effects();
  if (cuts_.empty()) return drop_sender_.EnqueueDrops(effects.drops);
  if (MayChangeContents(command)) ++change_count_;
  for (const RemovedVersion& version : effects.removed_versions) {
    if (!IsPinned(version)) continue;
    const Durability durability = context_.state().map().GetProtection(version.stream).durability;
    if (pinned_versions_.try_emplace(version.object, PinnedVersion{version, durability}).second) {
      objects_by_commit_time_.emplace(version.commit_time, version.object);
    }
  }
  std::vector<DroppedReplica> unpinned_drops;
  for (const DroppedReplica& drop : effects.drops) {
    if (const auto entry = pinned_versions_.find(drop.object); entry != pinned_versions_.end()) {
      entry->second.drops.push_back(drop);
      pinned_bytes_.AddReplicas(entry->second.version.size, entry->second.durability);
    } else {
      unpinned_drops.push_back(drop);
    }
  }
  drop_sender_.EnqueueDrops(unpinned_drops);
}

std::optional<VersionRecord> CutTable::FindPinnedRecord(const std::string& name,
                                                        ObjectId object) const {
  const auto entry = pinned_versions_.find(object);
  if (entry == pinned_versions_.end()) return std::nullopt;
  const RemovedVersion& version = entry->second.version;
  VersionRecord record{.object = {object, name, version.size, 1U << version.chunk_size_log2},
                       .version = version.version,
                       .checksum = version.checksum,
                       .metadata = {.kind = version.kind}};
  for (const DroppedReplica& drop : entry->second.drops) {
    if (context_.state().map().IsLive(drop.replica.node, drop.replica.incarnation)) {
      record.replicas.push_back(drop.replica);
    }
  }
  return record.replicas.empty() ? std::nullopt : std::optional(std::move(record));
}

TimePoint CutTable::GetHoldEndTime() const {
  TimePoint end_time;
  for (const auto& [id, cut] : cuts_) end_time = std::max(end_time, cut.hold_end_time);
  return end_time;
}

Result<CutTable::Cut*> CutTable::UseCut(uint64_t id) {
  const auto entry = cuts_.find(id);
  if (entry == cuts_.end()) {
    return MakeError(ErrorCode::kNotFound,
                     "the cut of shard {} has expired, or the shard's leader has changed",
                     ToInteger(context_.shard()));
  }
  entry->second.expiry = context_.loop().MakeDeadline(kCutLifetime);
  return &entry->second;
}

bool CutTable::IsPinned(const RemovedVersion& version) const {
  return std::ranges::any_of(cuts_, [&](const auto& entry) {
    const Cut& cut = entry.second;
    return cut.log_time >= version.commit_time &&
           *cut.log_time - version.commit_time <= cut.max_age &&
           (cut.streams.empty() || cut.streams.contains(version.stream));
  });
}

Task<> CutTable::MaintainCuts() {
  EventLoop& loop = context_.loop();
  while (!cuts_.empty() || !pinned_versions_.empty()) {
    std::erase_if(cuts_, [&](const auto& entry) { return loop.HasPassed(entry.second.expiry); });
    size_t release_count = 0;
    for (; release_count < kMaxReleasesPerStep && !objects_by_commit_time_.empty() &&
           !IsPinned(pinned_versions_.at(objects_by_commit_time_.begin()->second).version);
         ++release_count) {
      const auto entry = pinned_versions_.find(objects_by_commit_time_.begin()->second);
      drop_sender_.EnqueueDrops(entry->second.drops);
      const uint64_t byte_count = entry->second.GetByteCount();
      pinned_bytes_.total -= byte_count;
      if (entry->second.durability == Durability::kDisk) pinned_bytes_.durable -= byte_count;
      pinned_versions_.erase(entry);
      objects_by_commit_time_.erase(objects_by_commit_time_.begin());
    }
    const Duration delay = release_count == kMaxReleasesPerStep ? Duration() : kCutLifetime / 15;
    co_await pins_changed_.Wait(loop.MakeDeadline(delay));
  }
}

}  // namespace rostrum
