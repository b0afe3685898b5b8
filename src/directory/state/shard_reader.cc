#include "directory/state/shard_reader.h"

#include <algorithm>

#include "base/errors.h"
#include "directory/runs/state/step_counter.h"
#include "directory/state/name_lag.h"
#include "directory/state/name_state.h"
#include "directory/state/released_versions.h"
#include "directory/state/version_scan.h"

namespace rostrum {
namespace {

// The source of a sole replica's move has to outlast its drop, because the target may have failed.
size_t CountUnconfirmedMoves(const ShardState& state, NodeId source) {
  return std::ranges::count_if(state.claims().ListDroppedObjects(source), [&](ObjectId object) {
    const std::optional<VersionId> id = state.catalog().FindObject(object);
    return id && state.catalog().GetVersion(*id).replicas.size() == 1;
  });
}

}  // namespace

Result<VersionRecord> ShardReader::Read(const LookupRequest& request) const {
  if (request.start_epoch && state_.map().MayBeDeletedAfter(request.name, *request.start_epoch) &&
      !HasExistedSince(request.name, *request.start_epoch)) {
    return MakeError(ErrorCode::kNotFound, "name {:?} was deleted with its stream", request.name);
  }
  const Result<VersionId> id = request.pinned_input
                                   ? SelectPinnedInput(request.name, *request.pinned_input)
                                   : SelectVersion(request.name, request.selector);
  if (id.code() == ErrorCode::kRetired && IsAwaitingRepeat(request)) {
    return MakeError(ErrorCode::kNotFound,
                     "step {} of name {:?} was rolled back, and has not been published again",
                     request.selector.step.value(), request.name);
  }
  ROSTRUM_RETURN_IF_ERROR(id);
  if (const VersionRow& row = catalog_.GetVersion(*id); row.IsLossCurrent(state_.map())) {
    const OutputRow* output = state_.lineage().FindOutput(row.object);
    const bool has_reason = output != nullptr && !output->failure.empty();
    return MakeError(ErrorCode::kLost,
                     "version {} of name {:?} is lost: every replica is corrupt or was on a node "
                     "that failed{}",
                     row.version, request.name,
                     has_reason ? ", and it cannot be regenerated: " + output->failure : "");
  }
  return MakeRecord(*id);
}

bool ShardReader::IsAwaitingRepeat(const LookupRequest& request) const {
  const std::optional<NameId> name = catalog_.ReadName(request.name);
  if (!name || !request.selector.step || request.wait_time <= Duration::zero()) return false;
  const RunTable& runs = state_.runs();
  const int64_t step = *request.selector.step;
  if (!runs.SelectPublishedSteps(*name, {step}).empty()) return false;
  // Only a run makes a name repeat its steps in order.
  return runs.GetStream(request.name).record.run.id == 0 ||
         runs.IsAwaitingRepeat(catalog_.GetName(*name), step);
}

VersionRecord ShardReader::MakeRecord(VersionId id) const {
  VersionRecord record = catalog_.MakeRecord(id);
  record.metadata.run = state_.runs().GetRunOf(id).id;
  if (const OutputRow* output = state_.lineage().FindOutput(record.object.id)) {
    record.lineage = output->lineage;
    record.relies_on_lineage = output->state != OutputState::kIndependent;
  }
  return record;
}

Result<VersionId> ShardReader::SelectPinnedInput(const std::string& name, ObjectId input) const {
  if (const auto id = catalog_.FindObject(state_.lineage().GetCurrentId(input))) return *id;
  return MakeError(ErrorCode::kRetired, "the input {:?} is no longer pinned", name);
}

Result<VersionId> ShardReader::SelectVersion(const std::string& name,
                                             const VersionSelector& selector) const {
  const std::optional<NameId> name_id = catalog_.ReadName(name);
  ROSTRUM_RETURN_IF_ERROR(state_.recovery().CheckIsKnown(
      name, name_id ? &catalog_.GetName(*name_id) : nullptr, selector));
  if (!name_id) return MakeError(ErrorCode::kNotFound, "name {:?} has not been published", name);
  if (selector.step) return SelectStep(*name_id, *selector.step);

  const Version latest_version = catalog_.GetName(*name_id).latest_version;
  if (latest_version <= selector.newer_than.value_or(0)) {
    return MakeError(ErrorCode::kNotFound, "name {:?} has no version newer than {}", name,
                     selector.newer_than.value_or(0));
  }
  const Version version = selector.version.value_or(latest_version);
  if (version > latest_version) {
    return MakeError(ErrorCode::kNotFound,
                     "version {} of name {:?} has not been published; the latest is {}", version,
                     name, latest_version);
  }
  if (const std::optional<VersionId> id = catalog_.FindVersion(*name_id, version)) return *id;
  return MakeError(ErrorCode::kRetired, "version {} of name {:?} has been retired", version, name);
}

Result<VersionId> ShardReader::SelectStep(NameId name, int64_t step) const {
  const std::span<const VersionId> ids = catalog_.GetVersionsByStep(name, step);
  if (!ids.empty() && catalog_.GetVersion(ids.back()).step == step) return ids.back();
  const NameRow& row = catalog_.GetName(name);
  const StepHistory steps = row.GetSteps();
  const bool is_forgotten = catalog_.IsStepForgotten(name, steps, step);
  // A get must be able to wait for a step that the name may still put.
  if (is_forgotten ? steps.HasPassedStep(step) : steps.Contains(step)) {
    return MakeError(ErrorCode::kRetired, "step {} of name {:?} has been retired{}", step,
                     row.name(), is_forgotten ? ", if it existed" : "");
  }
  return MakeError(ErrorCode::kNotFound, "step {} of name {:?} has not been published{}", step,
                   row.name(),
                   steps.GetForgottenRange().highest ? ", or retired too long ago to check" : "");
}

// A page that ends early, at the scan or size limit, ends with a cursor: a record with version 0.
std::vector<VersionRecord> ShardReader::Read(const ListRequest& request) const {
  // The limits of all shards add up to one page of the client, which must fit in a frame.
  constexpr uint64_t kMaxMeanRecordBytes = 8 * kKiB;
  std::vector<VersionRecord> records;
  uint64_t byte_count = 0;
  const auto add_name = [&](NameId name) {
    const NameRow& row = catalog_.GetName(name);
    if (row.details->is_unconfirmed) return true;
    if (const auto version = state_.recovery().FindLostLatest(row.name(), &row)) {
      records.push_back({.object = {.name = std::string(row.name())}, .version = *version});
    } else if (const auto id = catalog_.FindVersion(name, row.FindVersionFromEnd(0))) {
      byte_count += records.emplace_back(MakeRecord(*id)).EstimateSize();
    }
    if (byte_count > request.limit * kMaxMeanRecordBytes) {
      records.push_back({.object = {.name = std::string(row.name())}, .version = 0});
      return false;
    }
    return records.size() < request.limit;
  };
  if (!state_.recovery().FindUnknownLatest(request.pattern, nullptr)) {
    catalog_.VisitNames(request.pattern, request.start_after, add_name);
    return records;
  }
  // The lost entries may also have put versions of reclaimed names.
  size_t visit_count = 0;
  catalog_.VisitAllNames(request.pattern, request.start_after, [&](std::string_view name) {
    // The pattern "*" also visits the rows of a deleted stream, whose names may exist again.
    if (!records.empty() && records.back().object.name == name) return true;
    if (const auto id = catalog_.ReadName(name); id && !add_name(*id)) return false;
    if (++visit_count < kScanStepSize) return true;
    records.push_back({.object = {.name = std::string(name)}, .version = 0});
    return false;
  });
  return records;
}

VersionPage<VersionRecord> ShardReader::Read(const ListVersionsRequest& request) const {
  VersionPage<VersionRecord> page{.next_cursor = request.cursor};
  size_t budget = kScanStepSize;
  const auto add_version = [&](VersionId id) {
    const bool is_lost = catalog_.GetVersion(id).IsLossCurrent(state_.map());
    if (!is_lost && request.omits_live_versions) return;
    auto& records = is_lost ? page.lost_versions : page.live_versions;
    // A large record counts as several, so that the page fits in a frame.
    const uint64_t size = records.emplace_back(MakeRecord(id)).EstimateSize();
    budget = SubtractSaturating(budget, size / (4 * kKiB));
  };
  if (ScanVersions(catalog_, request.pattern, *page.next_cursor, budget, add_version)) {
    page.next_cursor.reset();
  }
  return page;
}

NameStatePage ShardReader::Read(const ListNameStatesRequest& request) const {
  NameStatePage page = ListNameStates(catalog_, state_.map(), state_.recovery(), request);
  for (const NameState& name : page.names) {
    const std::optional<NameId> name_id = catalog_.FindName(name.name);
    if (!name_id) continue;
    for (const VersionId id : catalog_.GetVersions(*name_id)) {
      const VersionRow& row = catalog_.GetVersion(id);
      if (row.step_state == StepState::kAbsent) continue;
      const StepCompleteness completeness = GetCompleteness(name.name, row.step);
      if (completeness == StepCompleteness::kComplete) continue;
      auto& versions = completeness == StepCompleteness::kIncomplete ? page.incomplete_versions
                                                                     : page.pending_versions;
      versions[name.name].InsertRange({row.version, row.version});
      if (completeness == StepCompleteness::kIncomplete && !row.is_lost &&
          row.step < state_.runs().GetStream(name.name).record.newest_complete_step)
        page.discardable_versions[name.name].InsertRange({row.version, row.version});
    }
  }
  return page;
}

ReleasedVersionCount ShardReader::Read(const CountReleasedVersionsRequest& request) const {
  return CountReleasedVersions(state_, request);
}

std::vector<std::string> ShardReader::Read(const SampleNamesRequest& request) const {
  std::vector<std::string> names;
  catalog_.VisitAllNames(request.pattern, "", [&](std::string_view name) {
    if (!IsUnconfirmed(name)) names.emplace_back(name);
    return names.size() < SampleNamesRequest::kMaxNameCount;
  });
  return names;
}

ListPinnedInputsRequest::Reply ShardReader::Read(const ListPinnedInputsRequest& request) const {
  const OutputRow* output = state_.lineage().FindRegenerableOutput(request.object);
  if (output == nullptr || (!output->failure.empty() && !request.ignores_failure))
    return std::nullopt;
  return ListPinnedInputs(*output);
}

NameLag ShardReader::Read(const IsNameLaggingRequest& request) const {
  return GetNameLag(state_, request.name);
}

std::optional<int64_t> ShardReader::Read(const SkipOmittedStepsRequest& request) const {
  return SkipOmittedSteps(catalog_, request);
}

ShardStatus ShardReader::Read(const ShardStatusRequest& /*request*/) const {
  ShardStatus status{.applied_epoch = state_.map().epoch, .streams = state_.counters().GetTotals()};
  if (state_.map().phase == SpacePhase::kStopping) status.holders.emplace();
  for (const auto& [node, entry] : state_.map().nodes) {
    if (status.holders && state_.replicas().HasReplicas(node)) status.holders->push_back(node);
    if (entry.state != NodeState::kDraining) continue;
    size_t replica_count = state_.replicas().CountReplicas(node);
    if (replica_count == 0) replica_count = CountUnconfirmedMoves(state_, node);
    if (replica_count > 0) status.draining_replica_counts[node] = replica_count;
  }
  return status;
}

void ShardReader::VisitNames(std::string_view pattern, std::string_view start_after,
                             const std::function<bool(std::string_view name)>& visit) const {
  // The entries that a recovery lost may have had any name of this shard. A subscription sends
  // all of its patterns to each of its shards.
  if (!pattern.ends_with('*') && state_.recovery().FindUnknownLatest(pattern, nullptr)) {
    if (start_after < pattern && state_.map().GetShard(pattern) == shard_) visit(pattern);
    return;
  }
  catalog_.VisitAllNames(pattern, start_after,
                         [&](std::string_view name) { return IsUnconfirmed(name) || visit(name); });
}

bool ShardReader::IsUnconfirmed(std::string_view name) const {
  if (state_.recovery().header().generation == RecoveryGeneration{}) return false;
  const std::optional<NameId> id = catalog_.ReadName(name);
  return id && catalog_.GetName(*id).details->is_unconfirmed;
}

bool ShardReader::HasConsumedName(std::string_view name, std::string_view group) const {
  const std::optional<NameId> id = catalog_.FindName(name);
  return (!id || catalog_.GetName(*id).details->lost_acknowledgements.empty()) &&
         EventSource::HasConsumedName(name, group);
}

Version ShardReader::GetLatestVersion(std::string_view name) const {
  const std::optional<NameId> id = catalog_.ReadName(name);
  return id ? GetHighestNumber(catalog_.GetName(*id))
            : state_.recovery().FindUnknownLatest(name, nullptr).value_or(0);
}

Version ShardReader::GetHighestNumber(const NameRow& name) const {
  return state_.recovery().FindUnknownLatest(name.name(), &name).value_or(name.latest_version);
}

std::optional<VersionEvent> ShardReader::FindNextEvent(std::string_view name,
                                                       std::string_view group,
                                                       Version position) const {
  const std::optional<NameId> name_id = catalog_.ReadName(name);
  if (!name_id) {
    const Version highest_number = GetLatestVersion(name);
    if (position >= highest_number) return std::nullopt;
    return VersionEvent{EventKind::kLost, position + 1, highest_number};
  }
  const NameRow& name_row = catalog_.GetName(*name_id);
  const Version highest_number = GetHighestNumber(name_row);
  if (position >= highest_number) return std::nullopt;
  VersionRange range = name_row.GetAcknowledgements(group).FindNextGap(position + 1);
  const auto returned = catalog_.returned_versions().FindNext(*name_id, group, position);
  if (returned && *returned < range.first) range = {*returned, *returned};
  if (range.first > highest_number) return std::nullopt;
  if (range.first > name_row.latest_version) {
    return VersionEvent{EventKind::kLost, range.first, std::min(range.last, highest_number)};
  }
  range.last = std::min(range.last, name_row.latest_version);
  const VersionRange known = name_row.details->recovery->skipped_versions.FindNextGap(range.first);
  if (known.first > range.first) {
    return VersionEvent{EventKind::kLost, range.first, std::min(range.last, known.first - 1)};
  }
  range.last = std::min(range.last, known.last);

  const std::span<const VersionId> ids = catalog_.GetVersions(*name_id, range);
  if (ids.empty()) return VersionEvent{EventKind::kRetired, range.first, range.last};
  const VersionRow& first_row = catalog_.GetVersion(ids.front());
  if (first_row.version > range.first) {
    return VersionEvent{EventKind::kRetired, range.first, first_row.version - 1};
  }
  if (!first_row.IsLossCurrent(state_.map())) {
    return VersionEvent{EventKind::kData, range.first, range.first, MakeRecord(ids.front()),
                        returned == range.first};
  }
  VersionEvent event{EventKind::kLost, range.first, range.first};
  for (const VersionId id : ids.subspan(1, std::min(ids.size(), kScanStepSize) - 1)) {
    const VersionRow& row = catalog_.GetVersion(id);
    if (!row.IsLossCurrent(state_.map()) || row.version != event.last_version + 1) break;
    event.last_version = row.version;
  }
  return event;
}

}  // namespace rostrum
