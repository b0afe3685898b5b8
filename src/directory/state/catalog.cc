#include "directory/state/catalog.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/errors.h"
#include "directory/state/name_origin.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

// Constants instead of sizeof, so that every build makes the same backpressure decisions.
int64_t EstimateMemory(const NameRow& row) {
  return 400 + std::ssize(row.name()) + row.details->event_sequences->EstimateMemory();
}
int64_t EstimateMemory(const VersionRow& row) {
  return 250 + std::ssize(row.attributes.GetValue());
}

// Returns a name of the same stream that a StepIndex does not omit.
std::string MakeIndexedName(const NameRow& row) { return std::string(row.name()) + '/'; }

}  // namespace

const VersionSet& NameRow::GetAcknowledgements(std::string_view group) const {
  static const VersionSet kEmptySet;
  const auto entry = details->acknowledgements.find(group);
  return entry == details->acknowledgements.end() ? kEmptySet : entry->second;
}

uint64_t NameRow::GetOrigin(Version version) const {
  const auto entry = details->imported_origins.lower_bound(version);
  return entry == details->imported_origins.end() ? origin : entry->second;
}

bool NameRow::HasConsumed(const std::string& group, Version version) const {
  const auto entry = details->lost_acknowledgements.find(version);
  return GetAcknowledgements(group).Contains(version) &&
         (entry == details->lost_acknowledgements.end() || !entry->second.contains(group));
}

Version NameRow::FindVersionFromEnd(uint64_t newer_count) const {
  const VersionSet& rolled_back = details->rolled_back_versions;
  Version version = latest_version;
  for (size_t index = rolled_back.ranges.size(); index-- > 0;) {
    const VersionRange& range = rolled_back.ranges[index];
    if (version - range.last > newer_count) break;
    newer_count -= version - range.last;
    version = range.first - 1;
  }
  return version - rolled_back.floor > newer_count ? version - newer_count : 0;
}

bool VersionRow::IsLossCurrent(const ClusterMap& map) const {
  return is_lost && std::ranges::none_of(replicas, [&](const Replica& replica) {
           const NodeEntry* holder = map.FindNode(replica.node);
           return holder != nullptr && std::max(holder->join_epoch, map.phase_epoch) > probe_epoch;
         });
}

VersionRecord Catalog::MakeRecord(VersionId id) const {
  const VersionRow& row = GetVersion(id);
  VersionRecord record{.object = {row.object, std::string(GetName(row.name).name()), row.size,
                                  1U << row.chunk_size_log2},
                       .version = row.version,
                       .checksum = row.checksum,
                       .metadata = {.kind = row.kind, .attributes = row.attributes.GetValue()}};
  if (row.step_state != StepState::kAbsent) record.metadata.step = row.step;
  record.replicas = ListReplicaIds(row.replicas);
  record.origin = GetName(row.name).GetOrigin(row.version);
  return record;
}

std::optional<NameId> Catalog::FindName(std::string_view name) const {
  const std::optional<NameId> id = hashed_names_.FindId(name);
  return id && IsNameDeleted(*id) ? std::nullopt : id;
}

std::optional<NameId> Catalog::ReadName(std::string_view name) const {
  if (const std::optional<NameId> id = FindName(name)) return id;
  std::optional<NameRow> row = reclaimed_names_.FindRow(name);
  if (!row) return std::nullopt;
  reclaimed_row_ = std::move(*row);
  return kReclaimedName;
}

std::optional<NameId> Catalog::FindNameForUpdate(std::string_view name) {
  if (const std::optional<NameId> id = FindName(name)) return id;
  std::optional<NameRow> row = reclaimed_names_.TakeRow(name);
  return row ? std::optional(AddNameRow(std::move(*row))) : std::nullopt;
}

void Catalog::VisitAllNames(std::string_view pattern, std::string_view start_after,
                            const std::function<bool(std::string_view)>& visit) const {
  bool is_stopped = false;
  std::optional<std::string_view> next_row_name = "";  // Empty after the last row.
  const auto visit_rows_before = [&](std::optional<std::string_view> end_name) {
    if (!next_row_name || (end_name && end_name < next_row_name)) return;
    next_row_name.reset();
    VisitNames(pattern, start_after, [&](NameId id) {
      if (end_name && end_name < GetName(id).name()) {
        next_row_name = GetName(id).name();
        return false;
      }
      start_after = GetName(id).name();
      is_stopped = !visit(start_after);
      return !is_stopped;
    });
  };
  reclaimed_names_.VisitNames(pattern, start_after, [&](std::string_view name) {
    visit_rows_before(name);
    is_stopped = is_stopped || !visit(name);
    return !is_stopped;
  });
  if (!is_stopped) visit_rows_before(std::nullopt);
}

void Catalog::VisitNames(std::string_view pattern, std::string_view start_after,
                         const std::function<bool(NameId)>& visit) const {
  sorted_names_.VisitIds(std::max(GetPatternPrefix(pattern), start_after), [&](NameId id) {
    const std::string_view name = GetName(id).name();
    return name == start_after || (MatchesPattern(pattern, name) && visit(id));
  });
}

std::vector<NameId> Catalog::ListNames(std::string_view pattern) const {
  std::vector<NameId> ids;
  VisitNames(pattern, "", [&](NameId id) {
    ids.push_back(id);
    return true;
  });
  return ids;
}

std::optional<VersionId> Catalog::FindObject(ObjectId object) const {
  return objects_.FindId(object);
}

std::optional<VersionId> Catalog::FindVersion(NameId name, Version version) const {
  const std::span<const VersionId> ids = GetVersions(name, {version, version});
  return ids.empty() ? std::nullopt : std::optional(ids.front());
}

bool Catalog::IsStepForgotten(NameId name, const StepHistory& history, int64_t step) const {
  if (!history.GetForgottenRange().Contains(step) || history.Contains(step) ||
      GetVersions(name).size() == GetName(name).latest_version) {
    return false;
  }
  if (!history.IsOrdered()) return true;
  // No version has retired between two live ones with consecutive numbers.
  const std::span<const VersionId> ids = GetVersionsByStep(name, kMaxStep);
  const size_t index = GetVersionsByStep(name, step).size();
  return index == 0 || index == ids.size() ||
         GetVersion(ids[index]).version != GetVersion(ids[index - 1]).version + 1;
}

NameId Catalog::AddName(std::string_view name) {
  return AddNameRow({.text = {name.data(), name.size()}});
}

NameId Catalog::AddNameRow(NameRow row) {
  const std::string stream(GetStreamName(row.name()));
  row.reclaim_count = reclaimed_names_.header().reclaim_count;
  const NameId id = names_.InsertRow(std::move(row));
  // The key is above the deletions of `stream`, and below those of every later stream.
  auto deletion = deleted_names_.lower_bound({stream + '\0', Epoch{}});
  if (deletion != deleted_names_.begin() && (--deletion)->first.stream == stream) {
    GetMutableName(id).details.GetMutableValue().previous_deletion_epoch = deletion->first.epoch;
    hashed_names_.EraseId(id);  // A deleted name with the same text.
  }
  ROSTRUM_CHECK(IndexName(id));
  return id;
}

void Catalog::AssignOrigin(NameId id, uint64_t time_ms, std::optional<RaftGroupId> issuer) {
  const NameRow& row = GetName(id);
  // A recovery can lose the origin together with every version.
  const Version skipped_count =
      issuer ? row.details->recovery->skipped_versions.FindNextGap(1).first - 1 : 0;
  if (row.latest_version > skipped_count &&
      !row.details->imported_origins.contains(row.latest_version))
    return;
  if (issuer) {
    origins_.highest = std::max(GetOriginCounter(time_ms), origins_.highest + 1);
    GetMutableName(id).origin = MakeOrigin(*issuer, origins_.highest);
    return;
  }
  const uint64_t origin =
      std::max({time_ms, origins_.highest_deleted + 1, row.GetOrigin(row.latest_version) + 1});
  GetMutableName(id).origin = origin;
  origins_.highest = std::max(origins_.highest, origin);
}

void Catalog::ImportOrigins(NameId id,
                            const boost::container::flat_map<Version, uint64_t>& origins) {
  GetMutableName(id).details.GetMutableValue().imported_origins = origins;
  for (const auto& [version, origin] : origins)
    origins_.highest = std::max(origins_.highest, GetOriginCounter(origin));
}

void Catalog::ReclaimName(NameId id) {
  if (!GetVersions(id).empty() || reclaimed_names_.IsBeingDeleted(GetName(id).name())) return;
  NameRow row = GetName(id);
  sorted_names_.EraseId(id);
  hashed_names_.EraseId(id);
  EraseName(id);
  row.min_put_timestamp = 0;
  row.reclaim_count = 0;
  if (row.details.size() > 0) row.details.GetMutableValue().previous_deletion_epoch = {};
  reclaimed_names_.AddRow(std::move(row));
}

void Catalog::MarkIfIdle(NameId id) {
  if (GetVersions(id).empty() && !GetName(id).details->is_detached && idle_names_.InsertId(id)) {
    idle_name_bytes_ += EstimateMemory(GetName(id));
  }
}

bool Catalog::UnmarkIdle(NameId id) {
  const size_t name_count = idle_names_.size();
  idle_names_.EraseId(id);
  if (idle_names_.size() == name_count) return false;
  idle_name_bytes_ -= EstimateMemory(GetName(id));
  return true;
}

bool Catalog::DeleteNames(const std::string& stream, Epoch epoch) {
  reclaimed_names_.DeleteStream(stream);
  origins_.highest_deleted = origins_.highest;
  constexpr char kSeparatorSuccessor = '/' + 1;
  SortedNameSet names = sorted_names_.ExtractRange(stream + '/', stream + kSeparatorSuccessor);
  if (const std::optional<NameId> id = FindName(stream)) {
    sorted_names_.EraseId(*id);
    names.InsertId(*id);
  }
  if (names.size() == 0) return false;
  step_index_.DeleteStream(stream);
  superseded_index_.DeleteStream(stream);
  deleted_names_.emplace(StreamDeletion{stream, epoch}, std::move(names));
  return true;
}

std::optional<NameId> Catalog::FindNextDeletedName() const {
  if (deleted_names_.empty()) return std::nullopt;
  return deleted_names_.begin()->second.GetLastId();
}

void Catalog::EraseNextDeletedName() {
  SortedNameSet& names = deleted_names_.begin()->second;
  const NameId id = names.GetLastId();
  names.EraseId(id);
  if (names.size() == 0) deleted_names_.erase(deleted_names_.begin());
  if (hashed_names_.FindId(GetName(id).name()) == id) hashed_names_.EraseId(id);
  EraseName(id);
}

// A name belongs to the first deletion of its stream after it was added.
std::optional<StreamDeletion> Catalog::FindDeletion(NameId id) const {
  if (deleted_names_.empty()) return std::nullopt;
  const NameRow& row = GetName(id);
  const StreamDeletion previous{std::string(GetStreamName(row.name())),
                                row.details->previous_deletion_epoch};
  const auto next = deleted_names_.upper_bound(previous);
  if (next == deleted_names_.end() || next->first.stream != previous.stream) return std::nullopt;
  return next->first;
}

void Catalog::EraseName(NameId id) {
  version_index_.EraseName(id);
  UnmarkIdle(id);
  const NameRow row = names_.EraseRow(id);
  ChargeRow(row.name(), -EstimateMemory(row));
}

VersionId Catalog::AppendVersion(VersionRow row) {
  NameRow& name = GetMutableName(row.name);
  row.version = ++name.latest_version;
  const VersionId id = versions_.InsertRow(std::move(row));
  ROSTRUM_CHECK(IndexObject(id));
  if (const std::optional<VersionId> superseded = version_index_.AppendVersion(id)) {
    UnindexStep(*superseded);
    GetMutableVersion(*superseded).step_state = StepState::kSuperseded;
    IndexStep(*superseded);
  }
  IndexStep(id);
  return id;
}

void Catalog::RemoveVersion(VersionId id) {
  RemoveFromName(id);
  objects_.EraseId(id);
  const VersionRow row = versions_.EraseRow(id);
  ChargeRow(GetName(row.name).name(), -EstimateMemory(row));
  if (GetName(row.name).details->is_detached) EraseName(row.name);
}

void Catalog::SupersedeStep(VersionId id) {
  VersionRow& row = GetMutableVersion(id);
  if (row.step_state != StepState::kCurrent) return;
  version_index_.RemoveStep(id);
  UnindexStep(id);
  row.step_state = StepState::kSuperseded;
  IndexStep(id);
}

void Catalog::DetachVersion(VersionId id) {
  RemoveFromName(id);
  const NameId name = names_.InsertRow(
      {.text = GetNameOf(id).text, .reclaim_count = reclaimed_names_.header().reclaim_count});
  GetMutableName(name).details.GetMutableValue().is_detached = true;
  IndexName(name);
  VersionRow& row = GetMutableVersion(id);
  row.name = name;
  if (row.step_state == StepState::kCurrent) row.step_state = StepState::kSuperseded;
  version_index_.AppendVersion(id);
}

void Catalog::ReplaceObject(VersionId id, const ObjectDescriptor& object,
                            const ReplicaList& replicas) {
  VersionRow& row = GetMutableVersion(id);
  objects_.EraseId(id);
  row.object = object.id;
  objects_.InsertId(id);
  row.chunk_size_log2 = std::countr_zero(object.chunk_size);
  row.replicas = replicas;
  SetLost(id, false);
}

void Catalog::SetLost(VersionId id, bool is_lost) {
  if (GetVersion(id).is_lost == is_lost) return;
  GetMutableVersion(id).is_lost = is_lost;
  IndexReturnedVersion(id, !is_lost);
}

void Catalog::SetAcknowledgedAsLost(VersionId id, const std::string& group,
                                    bool is_acknowledged_as_lost) {
  const VersionRow& row = GetVersion(id);
  NameRow& name = GetMutableName(row.name);
  auto& groups_by_version = name.details.GetMutableValue().lost_acknowledgements;
  if (is_acknowledged_as_lost) {
    groups_by_version[row.version].insert(group);
  } else {
    const auto entry = groups_by_version.find(row.version);
    if (entry == groups_by_version.end()) return;
    entry->second.erase(group);
  }
  returned_versions_.SetReturned(name, row, group, is_acknowledged_as_lost && !row.is_lost);
}

void Catalog::IndexReturnedVersion(VersionId id, bool is_readable) {
  const VersionRow& row = GetVersion(id);
  const NameRow& name = GetName(row.name);
  const auto entry = name.details->lost_acknowledgements.find(row.version);
  if (entry == name.details->lost_acknowledgements.end()) return;
  for (const std::string& group : entry->second) {
    returned_versions_.SetReturned(name, row, group, is_readable);
  }
}

void Catalog::RecordSequence(VersionId id, const Sequence& sequence,
                             std::optional<size_t> max_old_segment_count) {
  VersionRow& row = GetMutableVersion(id);
  row.sequence.GetMutableValue() = {sequence.number, sequence.source};
  if (sequence.source.id == 0) {
    GetMutableName(row.name).sequences.InsertNumber(sequence.number);
  } else {
    UpdateEventSequences(row.name, [&](EventSequenceSet& set) {
      set.Insert(sequence, row.version, max_old_segment_count);
    });
  }
}

void Catalog::ForgetSequence(VersionId id) {
  const VersionRow& row = GetVersion(id);
  if (row.sequence.size() == 0) return;
  const Sequence sequence(row.sequence->source, row.sequence->number);
  if (sequence.source.id == 0) {
    GetMutableName(row.name).sequences.EraseRange(sequence.number, sequence.number);
  } else {
    UpdateEventSequences(row.name, [&](EventSequenceSet& set) { set.Erase(sequence); });
  }
}

void Catalog::UpdateEventSequences(NameId id,
                                   const std::function<void(EventSequenceSet&)>& update) {
  NameRow& row = GetMutableName(id);
  const bool was_idle = UnmarkIdle(id);
  const int64_t previous_bytes = EstimateMemory(row);
  update(row.details.GetMutableValue().event_sequences.GetMutableValue());
  ChargeRow(row.name(), EstimateMemory(row) - previous_bytes);
  if (was_idle) MarkIfIdle(id);
}

void Catalog::RemoveFromName(VersionId id) {
  const VersionRow& row = GetVersion(id);
  version_index_.RemoveVersion(id);
  UnindexStep(id);
  CountVersion(id, -1);
  MarkIfIdle(row.name);
  IndexReturnedVersion(id, /*is_readable=*/false);
  if (GetName(row.name).details->lost_acknowledgements.contains(row.version)) {
    GetMutableName(row.name).details.GetMutableValue().lost_acknowledgements.erase(row.version);
  }
}

std::vector<StreamDeletion> Catalog::ListDeletions() const {
  std::vector<StreamDeletion> deletions;
  deletions.reserve(deleted_names_.size());
  for (const auto& [deletion, names] : deleted_names_) deletions.push_back(deletion);
  return deletions;
}

void Catalog::RestoreDeletions(const std::vector<StreamDeletion>& deletions) {
  for (const StreamDeletion& deletion : deletions) {
    deleted_names_.try_emplace(deletion, NameKey{&names_});
  }
}

bool Catalog::RestoreName(NameId id, NameRow row) {
  return names_.RestoreRow(id, std::move(row)) && IndexName(id);
}

bool Catalog::RestoreVersion(VersionId id, VersionRow row) {
  if (!names_.Contains(row.name) || !versions_.RestoreRow(id, std::move(row))) return false;
  version_index_.RestoreVersion(id);
  if (!IsNameDeleted(GetVersion(id).name)) IndexStep(id);
  return IndexObject(id);
}

bool Catalog::IndexName(NameId id) {
  version_index_.AddName(id);
  MarkIfIdle(id);
  ChargeRow(GetName(id).name(), EstimateMemory(GetName(id)));
  if (GetName(id).details->is_detached) return true;
  if (const auto deletion = FindDeletion(id)) return deleted_names_.at(*deletion).InsertId(id);
  return hashed_names_.InsertId(id) && sorted_names_.InsertId(id);
}

void Catalog::IndexStep(VersionId id) {
  const VersionRow& row = GetVersion(id);
  if (row.step_state == StepState::kCurrent) {
    step_index_.AddVersion(GetName(row.name).name(), row.step, id);
  } else if (row.step_state == StepState::kSuperseded && !IsDetached(id)) {
    superseded_index_.AddVersion(MakeIndexedName(GetName(row.name)), row.step, id);
  }
}

void Catalog::UnindexStep(VersionId id) {
  const VersionRow& row = GetVersion(id);
  if (row.step_state == StepState::kCurrent) {
    step_index_.RemoveVersion(GetName(row.name).name(), row.step, id);
  } else if (row.step_state == StepState::kSuperseded && !IsDetached(id)) {
    superseded_index_.RemoveVersion(MakeIndexedName(GetName(row.name)), row.step, id);
  }
}

bool Catalog::IndexObject(VersionId id) {
  ChargeRow(GetNameOf(id).name(), EstimateMemory(GetVersion(id)));
  CountVersion(id, 1);
  UnmarkIdle(GetVersion(id).name);
  IndexReturnedVersion(id, !GetVersion(id).is_lost);
  return objects_.InsertId(id);
}

Catalog::Usage Catalog::GetUsage(std::string_view stream) const {
  const Usage* usage = usages_.FindValue(HashText(stream));
  return usage == nullptr ? Usage() : *usage;
}

void Catalog::CountVersion(VersionId id, int64_t delta) {
  if (!IsDetached(id)) UpdateUsage(GetNameOf(id).name(), &Usage::version_count, delta);
}

void Catalog::ChargeRow(std::string_view name, int64_t byte_count) {
  memory_bytes_ += byte_count;
  ChargeStream(name, byte_count);
}

void Catalog::ChargeStream(std::string_view name, int64_t byte_count) {
  stream_bytes_ += byte_count;
  UpdateUsage(name, &Usage::byte_count, byte_count);
}

void Catalog::UpdateUsage(std::string_view name, uint64_t Usage::*part, int64_t delta) {
  const uint64_t key = HashText(GetStreamName(name));
  Usage& usage = usages_[key];
  usage.*part += delta;
  if (usage.version_count == 0 && usage.byte_count == 0) usages_.EraseKey(key);
}

}  // namespace rostrum
