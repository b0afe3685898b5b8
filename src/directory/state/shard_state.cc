#include "directory/state/shard_state.h"

#include <algorithm>
#include <bit>
#include <functional>

#include "base/errors.h"
#include "directory/name_progress.h"
#include "directory/state/acknowledgements.h"
#include "directory/state/map_update.h"
#include "directory/state/name_lag.h"
#include "directory/state/name_rollback.h"
#include "directory/state/name_state.h"
#include "directory/state/sequences.h"
#include "protocol/codec.h"
#include "protocol/deletion_tag.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

// True if `stream`, which has `entry` at `epoch`, was deleted after `applied_map`.
bool WasStreamDeleted(const ClusterMap& applied_map, Epoch epoch, const std::string& stream,
                      const std::optional<StreamEntry>& entry) {
  if (entry && entry->deletion_epoch > applied_map.epoch) return true;
  // The map keeps only the newest deleted streams, so a lagging shard may see just that the entry
  // was removed, or added again. A recovered controller may instead have lost the creation.
  const bool was_removed = !entry || entry->forgotten_deletion_epoch > applied_map.epoch;
  return was_removed && applied_map.streams.contains(stream) &&
         applied_map.GetStream(stream).state != StreamState::kDeleted &&
         GetRecoveryGeneration(epoch) == GetRecoveryGeneration(applied_map.epoch);
}

// Returns the `part` of the usage that the stream of `name` has. All undeclared streams count as
// one, since every name without '/' is a stream of its own.
uint64_t GetStreamShare(const Catalog& catalog, const ClusterMap& map, std::string_view name,
                        uint64_t Catalog::Usage::*part) {
  if (map.streams.contains(GetStreamName(name))) return catalog.GetUsage(GetStreamName(name)).*part;
  uint64_t share = catalog.GetTotalUsage().*part;
  for (const auto& [stream, entry] : map.streams) share -= catalog.GetUsage(stream).*part;
  return share;
}

bool IsDeclared(const ClusterMap& map, std::string_view name) {
  return map.streams.contains(GetStreamName(name)) &&
         map.GetStream(name).state != StreamState::kDeleted;
}

Status MakeConcurrentPutError(const std::string& name) {
  return MakeError(ErrorCode::kAlreadyExists, "another client put {:?} during the import", name);
}

Status MakeCancellationError(const std::string& name) {
  return MakeError(ErrorCode::kCancelled, "the put of {:?} was cancelled", name);
}

// True if `keep_last` retires a version of `name` as soon as its next one commits.
bool ReplacesVersion(const Catalog& catalog, const ClusterMap& map, std::string_view name) {
  const StreamOptions& options = map.GetStream(name).options;
  const std::optional<NameId> id = catalog.FindName(name);
  return id && options.keep_last && !options.keep_steps && !options.min_age &&
         options.until_consumed.empty() && catalog.GetVersions(*id).size() >= *options.keep_last;
}

// True if `request` takes no more memory than the version that it retires.
bool IsMemoryNeutral(const Catalog& catalog, const ClusterMap& map, const CommitRequest& request) {
  const std::string& name = request.object.name;
  if (request.sequence_source.id != 0 || !ReplacesVersion(catalog, map, name)) return false;
  const VersionId oldest = catalog.GetVersions(catalog.FindName(name).value()).front();
  return request.metadata.attributes.size() <=
         catalog.GetVersion(oldest).attributes.GetValue().size();
}

// An output remembers each input name for good, while its inputs may free memory only in other
// shards. So unless it has a backlog, its event sequences do not count against its next put, nor do
// as many for each of a few other outputs (I19).
uint64_t GetExemptBytes(const Catalog& catalog, const ClusterMap& map,
                        const CommitRequest& request) {
  constexpr uint64_t kMaxOutputCount = 16;
  if (request.sequence_source.id == 0) return 0;
  const std::string& name = request.object.name;
  const std::optional<NameId> id = catalog.FindName(name);
  if (!id ||
      catalog.GetVersions(*id).size() >= GetRequiredVersionCount(map.GetStream(name).options))
    return 0;
  return kMaxOutputCount * catalog.GetName(*id).details->event_sequences->EstimateMemory();
}

}  // namespace

Bytes ShardState::ApplyEntry(const ShardLogEntry& entry) {
  if (MustDeferEntry(entry)) {
    effects_.Clear();
    deferred_entries_.push_back(entry);
    return {};
  }
  ApplyDeferredEntries(entry.rules);
  return ApplyEntryNow(entry);
}

bool ShardState::MustDeferEntry(const ShardLogEntry& entry) const {
  if (!deferred_entries_.empty()) return entry.rules <= ShardRules::kRelease2;
  // Outside the reserve of HasMemoryFor, both estimates admit every request.
  return entry.rules == ShardRules::kRelease2 && !runs_.streams().empty() &&
         GetMemoryBytes() >= memory_budget_bytes_ - memory_budget_bytes_ / 16;
}

void ShardState::ApplyDeferredEntries(ShardRules next_rules) {
  if (deferred_entries_.empty()) return;
  runs_.UseRelease2Sizes(next_rules >= ShardRules::kRelease5);
  for (const ShardLogEntry& entry : std::exchange(deferred_entries_, {})) ApplyEntryNow(entry);
  runs_.UseRelease2Sizes(false);
}

Bytes ShardState::ApplyEntryNow(const ShardLogEntry& entry) {
  effects_.Clear();
  rules_ = entry.rules;
  // Every entry has its own time, so that a ShardClock separates earlier commits from later ones.
  time_ = std::max(time_ + Duration(1), entry.time);
  // A restored replica has age checks for versions that the sweep has not reached; others do not.
  if (sweeper_.cursors().empty()) retention_.RunAgeChecks(time_);
  puts_.EvictPuts(time_, PutHistory::kMaxEvictionsPerRequest);
  Bytes reply = std::visit([this](const auto& command) { return Encode(this->Apply(command)); },
                           entry.command);
  effects_.returned_names = catalog_.returned_versions().TakeChangedNames();
  const auto* tick = std::get_if<TickCommand>(&entry.command);
  const bool is_idle = tick != nullptr && tick->idle_names.empty() &&
                       tick->surplus_objects.empty() && effects_.removed_versions.empty();
  if (!is_idle || !activity_time_) activity_time_ = time_;
  return reply;
}

void ShardState::RefreshHealth() {
  effects_.Clear();
  replicas_.RefreshHealth();
}

std::optional<Duration> ShardState::GetNextDeadline() const {
  const std::optional<Duration> age_check_time = retention_.GetNextAgeCheckTime();
  const std::optional<Duration> eviction_time = puts_.GetNextEvictionTime();
  if (age_check_time && eviction_time) return std::min(age_check_time, eviction_time);
  return age_check_time ? age_check_time : eviction_time;
}

Result<CommitReply> ShardState::Apply(const CommitRequest& request) {
  if (request.regenerated_object) {
    return lineage_machine_.CommitRegeneration(*request.regenerated_object, request, map_);
  }
  const std::string& name = request.object.name;
  const std::optional<NameId> name_id = catalog_.FindNameForUpdate(name);
  // The PutId comes before the sequence, so that a retry is not taken for a repeated put (I2).
  if (const PutHistory::Row* put = puts_.FindPut(name, request.put)) {
    return RepeatDecision(*put, request, name_id);
  }
  const uint64_t min_timestamp = puts_.GetMinTimestamp(name, name_id, request.put.client);
  if (request.put.timestamp < min_timestamp) {
    return CommitReply{.outcome = CommitOutcome::kExpired, .min_timestamp = min_timestamp};
  }
  if (rules_ >= ShardRules::kRelease3Revision3 && request.cancels_put_out_of_order) {
    puts_.AddCancellation(request.put, name, name_id, time_);
    return MakeCancellationError(name);
  }
  // A decision on this put would make the id of its predecessor expire.
  if (request.predecessor_timestamp &&
      puts_.FindPut(name, {request.put.client, *request.predecessor_timestamp}) == nullptr) {
    return Status(ErrorCode::kUnavailable, "the client's preceding put has not committed");
  }
  if (name_id) ForgetRolledBackSteps(request, *name_id);
  Status refusal = CheckSequenceAndStream(request, name_id);
  if (refusal.ok() && (request.cancels_put || puts_.IsCancelled(name, request.put)))
    refusal = MakeCancellationError(name);
  if (!refusal.ok()) {
    puts_.AddRefusal(request.put, name, name_id, refusal.code(), time_);
    return refusal;
  }
  ROSTRUM_RETURN_IF_ERROR(runs_.CheckProvisionalFence(request));
  ROSTRUM_RETURN_IF_ERROR(CheckAdmission(request));

  const ReplicaList replicas = replicas_.FilterClaims(request.claims);
  Protection protection = map_.GetProtection(name);
  if (request.pins && CanSubstitute(*request.pins, protection)) protection.replica_count = 1;
  // The coordinator takes a new charge once it has this shard's map.
  const std::optional<uint64_t> max_bytes = map_.GetStream(name).options.max_bytes;
  const bool lacks_charge = rules_ >= ShardRules::kRelease3 && max_bytes &&
                            request.charged_max_bytes.value_or(UINT64_MAX) > *max_bytes;
  if (lacks_charge || AssessHealth(replicas, map_, protection) != Health::kProtected) {
    // I4, I11.
    return CommitReply{.outcome = CommitOutcome::kUnprotected,
                       .replicas = ListReplicaIds(replicas)};
  }
  if (rules_ >= ShardRules::kRelease3Revision3 && request.call_epoch &&
      map_.MayBeDeletedAfter(name, *request.call_epoch)) {
    return CommitReply{.outcome = CommitOutcome::kStaleEpoch, .map_epoch = map_.epoch};
  }
  return PublishVersion(request, name_id ? *name_id : catalog_.AddName(name), replicas);
}

void ShardState::ForgetRolledBackSteps(const CommitRequest& request, NameId name) {
  if (rules_ >= ShardRules::kRelease3) {
    const NameRow& row = catalog_.GetName(name);
    const int64_t step = runs_.GetRollbackStep(row.name(), row.details->record_revision);
    if (step != kMaxStep) RollBackHistory(catalog_, name, step, rules_);
    EraseUntrackedIntegers(catalog_, name, request, rules_);
    return;
  }
  // A sequence that equals its step shows that a retired version was rolled back.
  const std::optional<int64_t> step = request.metadata.step;
  if (step && request.sequence && request.sequence_source.id == 0 &&
      std::cmp_equal(*request.sequence, *step) &&
      runs_.IsAwaitingRepeat(catalog_.GetName(name), *step)) {
    catalog_.GetMutableName(name).sequences.EraseRange(*request.sequence, UINT64_MAX);
  }
}

CommitReply ShardState::MakeCommitReply(VersionId id) const {
  const VersionRow& row = catalog_.GetVersion(id);
  return {.version = row.version,
          .replicas = ListReplicaIds(row.replicas),
          .relies_on_lineage = lineage_.FindRegenerableOutput(row.object) != nullptr};
}

Result<CommitReply> ShardState::RepeatDecision(const PutHistory::Row& put,
                                               const CommitRequest& request,
                                               std::optional<NameId> name) const {
  if (put.refusal == ErrorCode::kOk) {
    const auto id = name ? catalog_.FindVersion(*name, put.version) : std::nullopt;
    return id ? MakeCommitReply(*id) : CommitReply{.version = put.version};
  }
  const Status refusal = CheckSequenceAndStream(request, name);
  if (refusal.code() == put.refusal) return refusal;
  return MakeError(
      put.refusal,
      "an earlier attempt of the put of {:?} was refused as {}, for its sequence, run, "
      "step or closed stream",
      request.object.name, GetErrorName(put.refusal));
}

Status ShardState::CheckSequenceAndStream(const CommitRequest& request,
                                          std::optional<NameId> name) const {
  ROSTRUM_RETURN_IF_ERROR(runs_.CheckCommit(request, name));
  if (request.restored_version &&
      *request.restored_version != (name ? catalog_.GetName(*name).latest_version : 0) + 1) {
    return MakeConcurrentPutError(request.object.name);
  }
  if (request.sequence && name) {
    ROSTRUM_RETURN_IF_ERROR(CheckSequence(catalog_.GetName(*name), request, rules_));
  }
  if (map_.GetStream(request.object.name).state == StreamState::kClosed) {
    return MakeError(ErrorCode::kInvalidArgument, "name {:?} is in the closed stream {:?}",
                     request.object.name, GetStreamName(request.object.name));
  }
  return {};
}

Status ShardState::CheckAdmission(const CommitRequest& request) const {
  if (map_.phase == SpacePhase::kStopping) {
    return {ErrorCode::kUnavailable, "the space is shutting down"};
  }
  if (catalog_.FindObject(request.object.id)) {
    return MakeError(ErrorCode::kInvalidArgument, "object {:x}-{} was committed by another put",
                     request.object.id.origin, request.object.id.counter);
  }
  const uint64_t exempt_bytes =
      rules_ > ShardRules::kRelease3 ? GetExemptBytes(catalog_, map_, request) : 0;
  const bool has_memory =
      request.restored_version
          ? HasMemoryForRestore(request.object.name)
          : HasMemoryFor(request.object.name, exempt_bytes) ||
                (rules_ > ShardRules::kRelease3 && IsMemoryNeutral(catalog_, map_, request));
  if (!has_memory) {
    return MakeError(ErrorCode::kBackpressure,
                     "the directory shard of name {:?} has {} names and {} live versions, which "
                     "fill its memory budget of {} bytes",
                     request.object.name,
                     catalog_.names().GetRowCount() + catalog_.reclaimed_names().rows().size(),
                     catalog_.versions().GetRowCount(), memory_budget_bytes_);
  }
  return runs_.CheckPendingStepLimit(request, memory_budget_bytes_);
}

// A consumer puts its output before it acknowledges its input, so a full shard can drain only if no
// stream takes the last of the budget. Within the reserve, a stream may grow until it has as large
// a share of the memory as the reserve has free, or twice that for a lagging name.
bool ShardState::HasMemoryFor(std::string_view name, uint64_t exempt_bytes) const {
  const uint64_t used_bytes = SubtractSaturating(GetMemoryBytes(), exempt_bytes);
  if (used_bytes >= memory_budget_bytes_) return false;
  const uint64_t free_bytes = memory_budget_bytes_ - used_bytes;
  const uint64_t reserve_bytes = memory_budget_bytes_ / 16;
  if (free_bytes >= reserve_bytes) return true;
  if (rules_ >= ShardRules::kRelease3 && ReplacesVersion(catalog_, map_, name)) return true;
  const bool counts_bytes = rules_ >= ShardRules::kRelease3;
  const auto part = counts_bytes ? &Catalog::Usage::byte_count : &Catalog::Usage::version_count;
  const __uint128_t factor = counts_bytes && IsNameLagging(*this, name) ? 2 : 1;
  return __uint128_t{GetStreamShare(catalog_, map_, name, part)} * reserve_bytes <=
         factor * (catalog_.GetTotalUsage().*part) * free_bytes;
}

// The copy of a full shard must fit in an equal one, although its streams arrive in another order.
bool ShardState::HasMemoryForRestore(std::string_view name) const {
  if (is_restoring_space_) {
    // No stage needs the reserve yet. A restore adds origins to the reclaimed names, and leaves
    // their blocks emptier. The source may also have reclaimed the names that are idle here.
    const uint64_t excess_bytes = catalog_.reclaimed_names().header().charged_bytes / 4 +
                                  std::min(catalog_.idle_name_bytes(), memory_budget_bytes_ / 16);
    return GetMemoryBytes() < memory_budget_bytes_ + memory_budget_bytes_ / 64 + excess_bytes;
  }
  return HasMemoryFor(name) || GetMemoryBytes() < memory_budget_bytes_ - memory_budget_bytes_ / 64;
}

CommitReply ShardState::PublishVersion(const CommitRequest& request, NameId name,
                                       const ReplicaList& replicas) {
  const VersionMetadata& metadata = request.metadata;
  SparseField<std::string> attributes;
  if (!metadata.attributes.empty()) attributes.GetMutableValue() = metadata.attributes;
  if (rules_ >= ShardRules::kRelease2) {
    const auto issuer = rules_ >= ShardRules::kRelease3
                            ? std::optional(map_.GetShard(request.object.name))
                            : std::nullopt;
    catalog_.AssignOrigin(name, Duration(request.put.timestamp) / std::chrono::milliseconds(1),
                          issuer);
  }
  NameRow& row = catalog_.GetMutableName(name);
  // The map can forget the deletions of such a stream.
  if (rules_ >= ShardRules::kRelease3 && row.creation_epoch == Epoch{} &&
      !IsDeclared(map_, row.name()))
    row.creation_epoch = map_.epoch;
  recovery_.SkipUnknownVersions(row);
  if (rules_ >= ShardRules::kRelease3Revision2) RecordSteplessInteger(row, request);
  if (row.details->is_unconfirmed) row.details.GetMutableValue().is_unconfirmed = false;
  if (rules_ >= ShardRules::kRelease3) {
    recovery_.RecordGeneration(row);
    RecordStep(row, request, rules_);
  } else if (metadata.step) {
    row.steps.Append(*metadata.step);
  }
  const VersionId id = catalog_.AppendVersion(
      {.object = request.object.id,
       .size = request.object.size,
       .checksum = request.checksum,
       .commit_time = time_,
       .step = metadata.step.value_or(0),
       .name = name,
       .step_state = metadata.step ? StepState::kCurrent : StepState::kAbsent,
       .kind = metadata.kind,
       .chunk_size_log2 = static_cast<uint8_t>(std::countr_zero(request.object.chunk_size)),
       .attributes = std::move(attributes),
       .replicas = replicas});
  if (request.sequence) {
    std::optional<size_t> max_old_segment_count;
    // Old sequences never take the last quarter of the budget from the live versions.
    if (rules_ >= ShardRules::kRelease4) {
      max_old_segment_count = GetMemoryBytes() < memory_budget_bytes_ / 4 * 3
                                  ? EventSequenceSet::kMaxOldSegmentCount
                                  : 0;
    }
    catalog_.RecordSequence(id, {request.sequence_source, *request.sequence},
                            max_old_segment_count);
    if (rules_ < ShardRules::kRelease2) catalog_.GetMutableVersion(id).sequence.clear();
  }
  puts_.AddPut(request.put, catalog_.GetVersion(id));
  if (request.lineage) {
    lineage_.AddOutput({.original_object = request.object.id,
                        .object = request.object.id,
                        .lineage = *request.lineage,
                        .pins = request.pins.value_or(InputPins()),
                        .state = request.pins ? OutputState::kDependent : OutputState::kIndependent,
                        .stream = std::string(GetStreamName(request.object.name)),
                        .commit_time = time_});
  }
  replicas_.AddVersion(id);
  runs_.CountCommit(request, id);
  retention_.ScheduleAgeCheck(id);
  effects_.has_new_version = true;
  CommitReply reply = MakeCommitReply(id);

  const std::optional<uint64_t> keep_last = map_.GetStream(request.object.name).options.keep_last;
  const Version expired = keep_last ? catalog_.GetName(name).FindVersionFromEnd(*keep_last) : 0;
  if (expired != 0) retention_.RetireAllowedVersions(name, {expired, expired}, time_);
  // Nothing would check it later if its min_age is 0, or its step is already below the floor.
  if (rules_ >= ShardRules::kRelease3)
    retention_.RetireAllowedVersions(name, {reply.version, reply.version}, time_);
  return reply;
}

void ShardState::AddLostName(const std::string& name, bool is_confirmed) {
  if (rules_ < ShardRules::kRelease3 || !recovery_.header().is_open ||
      !recovery_.FindUnknownLatest(name, nullptr)) {
    return;
  }
  if (const std::optional<NameId> id = catalog_.ReadName(name)) {
    if (!is_confirmed || !catalog_.GetName(*id).details->is_unconfirmed) return;
  } else if (HasMemoryFor(name)) {
    catalog_.AddName(name);
  } else {
    return;
  }
  NameRow& row = catalog_.GetMutableName(catalog_.FindNameForUpdate(name).value());
  if (row.details->is_unconfirmed == is_confirmed)
    row.details.GetMutableValue().is_unconfirmed = !is_confirmed;
  if (is_confirmed) effects_.lost_names.push_back(name);
}

bool ShardState::HasExistedSince(std::string_view name, Epoch epoch) const {
  const std::optional<NameId> id = catalog_.ReadName(name);
  return id && catalog_.GetName(*id).creation_epoch != Epoch{} &&
         catalog_.GetName(*id).creation_epoch <= epoch;
}

Result<NameId> ShardState::FindPublishedName(const std::string& name, Version version,
                                             Epoch call_epoch) {
  if (map_.MayBeDeletedAfter(name, call_epoch) && !HasExistedSince(name, call_epoch)) {
    return MakeError(ErrorCode::kNotFound,
                     "version {} of name {:?} was deleted with its stream, or was read too long "
                     "ago to check that",
                     version, name);
  }
  if (version == recovery_.FindUnknownLatest(name, nullptr))
    AddLostName(name, /*is_confirmed=*/rules_ < ShardRules::kRelease3Revision2);
  const std::optional<NameId> id = catalog_.FindNameForUpdate(name);
  // A subscription has delivered these numbers as lost.
  if (rules_ >= ShardRules::kRelease3 && id && version > catalog_.GetName(*id).latest_version &&
      recovery_.header().is_open &&
      version <= recovery_.FindUnknownLatest(name, &catalog_.GetName(*id))) {
    recovery_.SkipUnknownVersions(catalog_.GetMutableName(*id));
  }
  if (id && version <= catalog_.GetName(*id).latest_version) return *id;
  ROSTRUM_RETURN_IF_ERROR(
      recovery_.CheckIsKnown(name, id ? &catalog_.GetName(*id) : nullptr, {version}));
  return MakeError(ErrorCode::kNotFound, "version {} of name {:?} has not been published", version,
                   name);
}

Result<EmptyReply> ShardState::Apply(const AckRequest& request) {
  const Result<NameId> name =
      FindPublishedName(request.name, request.last_version, request.call_epoch);
  ROSTRUM_RETURN_IF_ERROR(name);
  ROSTRUM_RETURN_IF_ERROR(RecordAcknowledgement(catalog_, counters_, map_, *name, request, rules_));
  runs_.RecordAcknowledgedSteps(*name, request);
  effects_.acknowledgements.push_back(
      {request.name, request.group, {request.first_version, request.last_version}});
  // An acknowledgement releases an exempt version only through until_consumed.
  if (!retention_.exemption_times().contains(GetStreamName(request.name)) ||
      !map_.GetStream(request.name).options.until_consumed.empty()) {
    retention_.RetireAllowedVersions(*name, {request.first_version, request.last_version}, time_);
  }
  return EmptyReply{};
}

Result<AckBatchRequest::Reply> ShardState::Apply(const AckBatchRequest& request) {
  AckBatchRequest::Reply statuses;
  for (const AckRequest& ack : request.acknowledgements) statuses.push_back(Apply(ack).status());
  return statuses;
}

Result<EmptyReply> ShardState::Apply(const RestoreNameRequest& request) {
  bool has_memory = HasMemoryFor(request.name);
  if (rules_ >= ShardRules::kRelease3) {
    const std::optional<NameId> id = catalog_.FindName(request.name);
    has_memory = id || HasMemoryForRestore(request.name);
    // A repeated request also finds the name at `latest_version`, but with those versions retired.
    if (id && request.expected_version < request.latest_version &&
        !catalog_.GetVersions(*id, {request.expected_version + 1, request.latest_version})
             .empty()) {
      return MakeConcurrentPutError(request.name);
    }
  }
  if (!has_memory) {
    return MakeError(ErrorCode::kBackpressure, "the directory shard of name {:?} is full",
                     request.name);
  }
  if (recovery_.FindUnknownLatest(request.name, nullptr)) {
    return MakeError(
        ErrorCode::kAlreadyExists,
        "name {:?} may have had versions that `rostrum recover` lost; delete its stream "
        "before the import",
        request.name);
  }
  if (request.history_page) {
    const Result<std::optional<Bytes>> history =
        RestoreHistoryPage(catalog_, map_, request, partial_histories_);
    ROSTRUM_RETURN_IF_ERROR(history);
    if (!*history) return EmptyReply{};
    return RestoreName({request.shard, request.name, request.expected_version,
                        request.latest_version, **history, request.call_epoch});
  }
  return RestoreName(request);
}

Result<EmptyReply> ShardState::RestoreName(const RestoreNameRequest& request) {
  const Result<NameId> name = RestoreNameState(catalog_, map_, request, rules_);
  ROSTRUM_RETURN_IF_ERROR(name);
  // An archive of release 0.1 has no origins, but the name's next put needs a new one.
  if (const NameRow& row = catalog_.GetName(*name); rules_ >= ShardRules::kRelease3 &&
                                                    row.origin == 0 && row.latest_version > 0 &&
                                                    row.details->imported_origins.empty()) {
    catalog_.ImportOrigins(*name, {{row.latest_version, 0}});
  }
  if (!request.history.empty()) retention_.RetireAllowedVersions(*name, {}, time_);
  return EmptyReply{};
}

Result<EmptyReply> ShardState::Apply(const RestoreRunsRequest& request) {
  ROSTRUM_RETURN_IF_ERROR(runs_.Apply(request));
  if (request.collective_groups.empty()) return EmptyReply{};
  ROSTRUM_RETURN_IF_ERROR(
      collective_groups_.ImportGroups(request.stream, request.collective_groups));
  return EmptyReply{};
}

Result<EmptyReply> ShardState::Apply(const RetireRequest& request) {
  const Result<NameId> name = FindPublishedName(request.name, request.version, request.call_epoch);
  ROSTRUM_RETURN_IF_ERROR(name);
  if (const auto id = catalog_.FindVersion(*name, request.version)) retention_.RetireVersion(*id);
  return EmptyReply{};
}

Result<RetireAfterStepRequest::Reply> ShardState::Apply(const RetireAfterStepRequest& request) {
  return retention_.RetireAfterStep(request);
}

Result<EmptyReply> ShardState::Apply(const CheckRetentionCommand& command) {
  for (const ObjectId object : command.objects) {
    const std::optional<VersionId> id = catalog_.FindObject(object);
    if (id && retention_.AllowsRetirement(*id, time_)) retention_.RetireVersion(*id);
  }
  return EmptyReply{};
}

Result<OfferReplicasRequest::Reply> ShardState::Apply(const OfferReplicasRequest& request) {
  OfferReplicasRequest::Reply decisions;
  if (request.offers.empty()) return decisions;
  const ReplicaId& holder = request.offers.front().claim.id;
  // A node that was wrongly declared dead must keep its copies (I4, I9).
  if (!map_.IsLive(holder.node, holder.incarnation)) {
    return MakeError(ErrorCode::kUnavailable, "incarnation {} of node {:x} is not live in epoch {}",
                     ToInteger(holder.incarnation), ToInteger(holder.node), ToInteger(map_.epoch));
  }
  const bool accepts_originals = rules_ >= ShardRules::kRelease2;
  for (const ReplicaOffer& offer : request.offers) {
    if (accepts_originals && lineage_machine_.MustDeferOffer(offer, map_)) {
      return Status(ErrorCode::kUnavailable, "the holders of a regenerated version are restarting");
    }
  }
  for (const ReplicaOffer& offer : request.offers) {
    // The holder keeps this copy although it is unlisted, and offers it after each retry (I18).
    if (const std::optional<Version> version = lineage_machine_.FindRestorableVersion(offer)) {
      decisions.push_back(version);
      continue;
    }
    if (accepts_originals) lineage_machine_.RestoreOriginalObject(offer);
    decisions.push_back(replicas_.DecideOffer(offer));
    if (recovery_.header().generation != RecoveryGeneration{} &&
        !catalog_.FindObject(offer.object)) {
      decisions.back() = OfferReplicasRequest::kUnknownObject;
      // The copy may predate a deletion of its stream.
      if (!offer.name.empty() && FollowsLastDeletion(offer.object, offer.name, map_))
        AddLostName(offer.name, /*is_confirmed=*/true);
    }
  }
  claims_.FenceClaimsBelow(holder.node, request.decided_below);
  return decisions;
}

// Every waiting put may hold pins, so they stay out of the reserve of HasMemoryFor. The put takes
// replicas instead.
Result<PinInputReply> ShardState::Apply(const PinInputRequest& request) {
  if (rules_ >= ShardRules::kRelease3 &&
      GetMemoryBytes() >= memory_budget_bytes_ - memory_budget_bytes_ / 16) {
    return MakeError(ErrorCode::kBackpressure, "the directory shard of name {:?} is full",
                     request.input.name);
  }
  return lineage_machine_.Apply(request, map_, runs_);
}

Result<EmptyReply> ShardState::Apply(const ReportBadReplicaRequest& request) {
  replicas_.RemoveBadReplica(request.object, request.replica);
  return EmptyReply{};
}

Result<EmptyReply> ShardState::Apply(const ConfirmDropsCommand& command) {
  for (const auto& [node, incarnation, decided_below, generations] : command.confirmations) {
    if (!map_.IsLive(node, incarnation)) continue;
    for (const Generation generation : generations) claims_.ConfirmDrop(node, generation);
    claims_.FenceClaimsBelow(node, decided_below);
  }
  return EmptyReply{};
}

Result<EmptyReply> ShardState::Apply(const MarkLostCommand& command) {
  for (const ObjectId object : command.objects) replicas_.MarkLost(object, command.probe_epoch);
  return EmptyReply{};
}

Result<uint64_t> ShardState::Apply(const RetireLostCommand& command) {
  uint64_t retired_count = 0;
  for (const ObjectId object : command.objects) {
    const std::optional<VersionId> id = catalog_.FindObject(object);
    if (!id || catalog_.IsDetached(*id)) continue;
    const VersionRow& row = catalog_.GetVersion(*id);
    if (!row.IsLossCurrent(map_) || row.commit_time > command.call_log_time) continue;
    retention_.RetireVersion(*id);
    ++retired_count;
  }
  return retired_count;
}

Result<EmptyReply> ShardState::Apply(const RebootstrapShardCommand& command) {
  // The uncommitted entries may include those of an interrupted recovery.
  if (command.generation > recovery_.header().generation) {
    recovery_.SetHeader({command.generation, /*is_open=*/false});
  }
  return EmptyReply{};
}

Result<EmptyReply> ShardState::Apply(const OpenShardCommand& command) {
  if (command.generation == recovery_.header().generation)
    recovery_.SetHeader({command.generation});
  return EmptyReply{};
}

Result<EmptyReply> ShardState::Apply(const TickCommand& command) {
  for (const ObjectId object : command.surplus_objects) {
    if (const std::optional<VersionId> id = catalog_.FindObject(object))
      replicas_.ReassessVersion(*id);
  }
  for (const std::string& name : command.idle_names) {
    if (const std::optional<NameId> id = catalog_.FindName(name)) {
      puts_.ShareMinTimestamp(*id);
      catalog_.ReclaimName(*id);
    }
  }
  for (const std::string& stream : command.derived_streams) runs_.CompactDerivedStream(stream);
  if (command.reclaimed_name_bytes) {
    catalog_.reclaimed_names().SetChargedBytes(*command.reclaimed_name_bytes);
  }
  sweeper_.RunStep(time_);
  puts_.EvictPuts(time_, kScanStepSize);
  return EmptyReply{};
}

Result<EmptyReply> ShardState::Apply(const UpdateMapCommand& command) {
  if (command.base_epoch != map_.epoch) return EmptyReply{};
  for (const auto& [stream, entry] : command.streams) {
    // Its sweep gives the stream counters of its own.
    const bool is_new = rules_ >= ShardRules::kRelease2 && !map_.streams.contains(stream);
    const bool exempts_versions = entry && entry->exempts_earlier_versions;
    const bool releases_versions = !exempts_versions && retention_.EndExemption(stream);
    if (WasStreamDeleted(map_, command.epoch, stream, entry)) {
      runs_.DeleteStream(stream);
      std::erase_if(partial_histories_, [&stream = stream](const auto& history) {
        return GetStreamName(history.first) == stream;
      });
      collective_groups_.DeleteStream(stream);
      if (catalog_.DeleteNames(stream, command.epoch)) puts_.ShareMinTimestamps();
    } else if (is_new || releases_versions ||
               entry.value_or(StreamEntry()).options != map_.GetStream(stream).options) {
      if (exempts_versions && !map_.GetStream(stream).exempts_earlier_versions)
        retention_.ExemptVersions(stream, time_);
      sweeper_.StartSweep(stream);
    }
  }
  EndIncarnations(command);
  if (rules_ >= ShardRules::kRelease3 &&
      GetRecoveryGeneration(command.epoch) > GetRecoveryGeneration(map_.epoch)) {
    recovery_time_ = time_;
  }
  if (command.phase_epoch != map_.phase_epoch) {
    phase_change_time_ = time_;
    for (const auto& [node, entry] : map_.nodes) replicas_.InvalidateHealth(node);
  }
  memory_budget_bytes_ = command.memory_budget_bytes;
  ApplyMapUpdate(command, map_);

  sweeper_.RunStep(time_);
  for (const auto& [node, entry] : command.nodes) replicas_.InvalidateHealth(node);
  return EmptyReply{};
}

void ShardState::EndIncarnations(const UpdateMapCommand& command) {
  for (const auto& [node, entry] : command.nodes) {
    const bool is_still_live =
        entry && entry->state != NodeState::kDead && map_.IsLive(node, entry->incarnation);
    if (!is_still_live) claims_.ForgetNode(node);
  }
}

}  // namespace rostrum
