#include "directory/state/name_state.h"

#include "base/errors.h"
#include "directory/state/acknowledgements.h"
#include "protocol/codec.h"

namespace rostrum {
namespace {

// A page ends after this many names, versions or bytes, which bounds its size and its delay of
// commits.
constexpr size_t kMaxPageNames = 256;
constexpr size_t kMaxPageVersions = 65536;
constexpr size_t kMaxPageHistoryBytes = 4 * kMiB;
constexpr size_t kMaxVersionsPerHistoryPage = 8192;

// The contents of NameState::history. Archives store it, so only append to it.
struct NameHistory {
  NumberHistory sequences;
  NumberHistory steps;
  std::vector<Version> superseded_versions;
  boost::container::flat_map<Version, uint64_t> origins;  // As NameDetails::imported_origins.
  EventSequenceSet event_sequences;
  std::map<Version, StoredSequence> version_sequences;
  VersionSet rolled_back_versions;
  Revision record_revision = 0;
  VersionSet skipped_versions;  // By a recovery.
  std::vector<RetiredRange> retired_ranges;
  SparseField<SequenceSteps> sequence_steps;
  SparseField<NumberHistory> valid_steps;
  SparseField<OldSteps> old_steps;
  SparseField<OldSteps> old_valid_steps;
  SparseField<RetainedSequences> retained_sequences;
};

boost::container::flat_map<Version, uint64_t> ListOrigins(const Catalog& catalog, NameId name,
                                                          const NameRow& row) {
  boost::container::flat_map<Version, uint64_t> origins;
  for (const auto& [last_version, origin] : row.details->imported_origins) {
    if (!catalog.GetVersions(name, {.last = last_version}).empty()) origins[last_version] = origin;
  }
  origins[row.latest_version] = row.GetOrigin(row.latest_version);
  return origins;
}

// Its cost grows with the number of ranges instead of versions.
VersionSet ListLiveVersions(const Catalog& catalog, NameId name) {
  VersionSet versions;
  for (std::span<const VersionId> ids = catalog.GetVersions(name); !ids.empty();) {
    const Version first = catalog.GetVersion(ids.front()).version;
    size_t count = 1;
    // The step doubles while the numbers are consecutive, and halves otherwise.
    for (size_t step = 1; step > 0;) {
      const size_t index = count + step - 1;
      const bool is_consecutive =
          index < ids.size() && catalog.GetVersion(ids[index]).version == first + index;
      if (is_consecutive) count += step;
      step = is_consecutive ? 2 * step : step / 2;
    }
    versions.InsertRange({first, first + count - 1});
    ids = ids.subspan(count);
  }
  return versions;
}

NameState DescribeName(const Catalog& catalog, NameId name, const NameRow& row) {
  NameState state{.name = std::string(row.name()),
                  .latest_version = row.latest_version,
                  .live_versions = ListLiveVersions(catalog, name),
                  .acknowledgements = ListConsumedVersions(row)};
  for (const auto& [version, groups] : row.details->lost_acknowledgements) {
    if (!catalog.GetVersion(catalog.FindVersion(name, version).value()).is_lost) continue;
    for (const auto& group : groups) state.skipped_versions[group].InsertRange({version, version});
  }
  return state;
}

Bytes EncodeHistory(const Catalog& catalog, NameId name, const NameRow& row) {
  NameHistory history{.sequences = row.sequences,
                      .steps = row.steps,
                      .origins = ListOrigins(catalog, name, row),
                      .event_sequences = row.details->event_sequences.GetValue()};
  history.rolled_back_versions = row.details->rolled_back_versions;
  history.skipped_versions = row.details->recovery->skipped_versions;
  history.record_revision = row.details->record_revision;
  history.retired_ranges = row.details->retired_ranges;
  // Log times mean nothing in another space.
  for (RetiredRange& range : history.retired_ranges) range.min_commit_time = {};
  history.sequence_steps = row.details->sequence_steps;
  history.valid_steps = row.details->valid_steps;
  history.old_steps = row.details->old_steps;
  history.old_valid_steps = row.details->old_valid_steps;
  history.retained_sequences = row.details->retained_sequences;
  for (const VersionId id : catalog.GetVersions(name)) {
    const VersionRow& version = catalog.GetVersion(id);
    for (const StoredSequence& sequence : version.sequence) {
      history.version_sequences[version.version] = sequence;
    }
    if (version.step_state == StepState::kSuperseded)
      history.superseded_versions.push_back(version.version);
  }
  return Encode(history);
}

Status MakeMalformedHistoryError(const std::string& name) {
  return MakeError(ErrorCode::kInvalidArgument, "the history of {:?} is malformed", name);
}

// Gives a reclaimed name its row.
Status CheckNameIsRestorable(Catalog& catalog, const ClusterMap& map,
                             const RestoreNameRequest& request) {
  if (map.MayBeDeletedAfter(request.name, request.call_epoch)) {
    return MakeError(ErrorCode::kNotFound, "the stream of {:?} was deleted during the import",
                     request.name);
  }
  const std::optional<NameId> name = catalog.FindNameForUpdate(request.name);
  const Version version = name ? catalog.GetName(*name).latest_version : 0;
  if (version == request.expected_version || version == request.latest_version) return {};
  return MakeError(ErrorCode::kAlreadyExists,
                   "name {:?} is at version {}, but the import expected {}", request.name, version,
                   request.expected_version);
}

// A paused worker can repeat its request after the restore, and must not undo later changes. Only a
// history imports an origin for the last version.
bool HasRestoredHistory(const NameRow& row, const RestoreNameRequest& request) {
  return row.latest_version == request.latest_version &&
         row.details->imported_origins.contains(row.latest_version);
}

void RestoreVersionDetails(Catalog& catalog, NameId name, const NameHistory& history) {
  for (const auto& [number, sequence] : history.version_sequences) {
    if (const auto id = catalog.FindVersion(name, number)) {
      catalog.GetMutableVersion(*id).sequence.GetMutableValue() = sequence;
    }
  }
  for (const Version superseded : history.superseded_versions) {
    if (const auto id = catalog.FindVersion(name, superseded)) catalog.SupersedeStep(*id);
  }
}

}  // namespace

NameStatePage ListNameStates(const Catalog& catalog, const ClusterMap& map,
                             const RecoveryTable& recovery, const ListNameStatesRequest& request) {
  NameStatePage page{.epoch = map.epoch, .stream = map.GetStream(request.pattern)};
  size_t version_count = 0;
  size_t history_bytes = 0;
  catalog.VisitAllNames(request.pattern, request.start_after, [&](std::string_view text) {
    const NameId name = catalog.ReadName(text).value();
    NameRow row = catalog.GetName(name);
    if (row.details->is_unconfirmed) return true;
    recovery.SkipUnknownVersions(row);
    page.names.push_back(DescribeName(catalog, name, row));
    if (request.includes_history) page.names.back().history = EncodeHistory(catalog, name, row);
    for (const VersionRange range : row.details->recovery->skipped_versions.ListRanges())
      page.last_skipped_versions[page.names.back().name].InsertRange({range.last, range.last});
    version_count += catalog.GetVersions(name).size();
    history_bytes += page.names.back().history.size();
    page.has_more = page.names.size() == kMaxPageNames || version_count >= kMaxPageVersions ||
                    history_bytes >= kMaxPageHistoryBytes;
    return !page.has_more;
  });
  return page;
}

Result<NameId> RestoreNameState(Catalog& catalog, const ClusterMap& map,
                                const RestoreNameRequest& request, ShardRules rules) {
  ROSTRUM_RETURN_IF_ERROR(CheckNameIsRestorable(catalog, map, request));
  const std::optional<NameId> existing = catalog.FindName(request.name);
  const Result<NameHistory> history =
      request.history.empty() ? NameHistory() : Decode<NameHistory>(request.history);
  if (!history.ok() || !history->sequences.IsValid() || !history->steps.IsValid() ||
      !history->event_sequences.IsValid() || !history->valid_steps->IsValid() ||
      !history->retained_sequences->stepless_numbers.IsValid()) {
    return MakeMalformedHistoryError(request.name);
  }

  const NameId name = existing ? *existing : catalog.AddName(request.name);
  NameRow& row = catalog.GetMutableName(name);
  const bool is_repeat = rules >= ShardRules::kRelease4 && HasRestoredHistory(row, request);
  row.latest_version = request.latest_version;
  if (request.history.empty() || is_repeat) return name;
  row.sequences = history->sequences;
  row.steps = history->steps;
  if (!history->origins.empty()) catalog.ImportOrigins(name, history->origins);
  if (!history->skipped_versions.ListRanges().empty()) {
    row.details.GetMutableValue().recovery.GetMutableValue().skipped_versions =
        history->skipped_versions;
  }
  if (history->record_revision != 0 || !history->rolled_back_versions.ListRanges().empty()) {
    row.details.GetMutableValue().rolled_back_versions = history->rolled_back_versions;
    row.details.GetMutableValue().record_revision = history->record_revision;
  }
  // The puts of the live versions can have added old steps. Beside the full `steps` of an earlier
  // release, those would imply that no step is forgotten.
  const bool has_added_steps =
      rules >= ShardRules::kRelease3Revision2 && row.details->old_steps.size() > 0;
  if (has_added_steps || history->retired_ranges.size() + history->sequence_steps.size() +
                                 history->valid_steps.size() + history->old_steps.size() >
                             0) {
    NameDetails& details = row.details.GetMutableValue();
    details.retired_ranges = history->retired_ranges;
    details.sequence_steps = history->sequence_steps;
    details.valid_steps = history->valid_steps;
    details.old_steps = history->old_steps;
    details.old_valid_steps = history->old_valid_steps;
    details.retained_sequences = history->retained_sequences;
  }
  if (!history->event_sequences.entries.empty()) {
    catalog.UpdateEventSequences(name,
                                 [&](EventSequenceSet& set) { set = history->event_sequences; });
  }
  RestoreVersionDetails(catalog, name, *history);
  return name;
}

Result<std::vector<HistoryPage>> SplitNameHistory(ByteView history) {
  Result<NameHistory> rest = Decode<NameHistory>(history);
  ROSTRUM_RETURN_IF_ERROR(rest);
  std::vector<HistoryPage> pages;
  while (!rest->version_sequences.empty() || !rest->superseded_versions.empty()) {
    NameHistory details;
    auto& sequences = rest->version_sequences;
    while (!sequences.empty() && details.version_sequences.size() < kMaxVersionsPerHistoryPage)
      details.version_sequences.insert(sequences.extract(sequences.begin()));
    // Catalog::SupersedeStep moves the later versions of the name, so the highest come first.
    auto& superseded = rest->superseded_versions;
    for (; !superseded.empty() && details.superseded_versions.size() < kMaxVersionsPerHistoryPage;
         superseded.pop_back()) {
      details.superseded_versions.push_back(superseded.back());
    }
    pages.push_back({.version_details = Encode(details)});
  }
  const Bytes encoded = Encode(*rest);
  for (ByteView remaining_data = encoded; !remaining_data.empty();) {
    const uint64_t offset = encoded.size() - remaining_data.size();
    pages.push_back({.offset = offset, .fragment = ConsumeFragment(remaining_data)});
  }
  return pages;
}

Result<std::optional<Bytes>> RestoreHistoryPage(Catalog& catalog, const ClusterMap& map,
                                                const RestoreNameRequest& request,
                                                PartialHistories& partial_histories) {
  ROSTRUM_RETURN_IF_ERROR(CheckNameIsRestorable(catalog, map, request));
  const std::optional<NameId> name = catalog.FindName(request.name);
  if (name && HasRestoredHistory(catalog.GetName(*name), request)) return std::optional<Bytes>();
  const HistoryPage& page = request.history_page.value();
  if (!page.version_details.empty()) {
    const Result<NameHistory> details = Decode<NameHistory>(page.version_details);
    if (!details.ok()) return MakeMalformedHistoryError(request.name);
    if (name) RestoreVersionDetails(catalog, *name, *details);
    return std::optional<Bytes>();
  }
  const auto entry = partial_histories.find(request.name);
  const uint64_t received_bytes = entry == partial_histories.end() ? 0 : entry->second.size();
  if (page.offset < received_bytes) return std::optional<Bytes>();
  if (page.offset > received_bytes) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a page of the history of {:?} has offset {}; expected {}", request.name,
                     page.offset, received_bytes);
  }
  Bytes& history = partial_histories[request.name];
  history.insert(history.end(), page.fragment.data.begin(), page.fragment.data.end());
  if (page.fragment.has_more) return std::optional<Bytes>();
  return std::optional(std::move(partial_histories.extract(request.name).mapped()));
}

}  // namespace rostrum
