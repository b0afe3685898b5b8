#include "directory/state/reclaimed_names.h"

#include <algorithm>

#include "protocol/codec.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

// The following types have only the fields of earlier releases.

struct Release2EventSequences {
  decltype(EventSequenceSet::entries) entries;
  uint64_t min_new_origin = 0;
};

struct Release2NameDetails {
  decltype(NameDetails::acknowledgements) acknowledgements;
  decltype(NameDetails::lost_acknowledgements) lost_acknowledgements;
  Epoch previous_deletion_epoch{};
  bool is_detached = false;
  VersionSet rolled_back_versions;
  Revision record_revision = 0;
  SparseField<Release2EventSequences> event_sequences;
  decltype(NameDetails::imported_origins) imported_origins;
  SparseField<NameRecovery> recovery;
};

struct Release2NameRow {
  std::string text;
  Version latest_version = 0;
  uint64_t min_put_timestamp = 0;
  NumberHistory sequences;
  NumberHistory steps;
  SparseField<Release2NameDetails> details;
  uint64_t origin = 0;
  uint32_t reclaim_count = 0;
};

struct Release3EventSequences {
  decltype(EventSequenceSet::entries) entries;
  uint64_t min_new_origin = 0;
  decltype(EventSequenceSet::min_new_origins) min_new_origins;
};

struct Release3SequenceSteps {
  decltype(SequenceSteps::progressions) progressions;
  std::optional<int64_t> max_untracked_step;
  uint64_t min_checkable_number = 0;
  std::optional<int64_t> pending_rollback_step;
  std::optional<uint64_t> min_repeatable_number;
  std::optional<int64_t> max_untracked_event_step;
  std::optional<int64_t> max_retired_event_step;
};

// Of ShardRules::kRelease3.
struct Release3NameDetails {
  decltype(NameDetails::acknowledgements) acknowledgements;
  decltype(NameDetails::lost_acknowledgements) lost_acknowledgements;
  Epoch previous_deletion_epoch{};
  bool is_detached = false;
  VersionSet rolled_back_versions;
  Revision record_revision = 0;
  SparseField<Release3EventSequences> event_sequences;
  decltype(NameDetails::imported_origins) imported_origins;
  SparseField<NameRecovery> recovery;
  std::vector<RetiredRange> retired_ranges;
  SparseField<Release3SequenceSteps> sequence_steps;
  SparseField<NumberHistory> valid_steps;
  SparseField<OldSteps> old_steps;
  SparseField<OldSteps> old_valid_steps;
};

// Of ShardRules::kRelease3Revision3.
struct FinalRelease3NameDetails {
  decltype(NameDetails::acknowledgements) acknowledgements;
  decltype(NameDetails::lost_acknowledgements) lost_acknowledgements;
  Epoch previous_deletion_epoch{};
  bool is_detached = false;
  VersionSet rolled_back_versions;
  Revision record_revision = 0;
  SparseField<Release3EventSequences> event_sequences;
  decltype(NameDetails::imported_origins) imported_origins;
  SparseField<NameRecovery> recovery;
  std::vector<RetiredRange> retired_ranges;
  SparseField<Release3SequenceSteps> sequence_steps;
  SparseField<NumberHistory> valid_steps;
  SparseField<OldSteps> old_steps;
  SparseField<OldSteps> old_valid_steps;
  SparseField<RetainedSequences> retained_sequences;
  bool is_unconfirmed = false;
};

template <typename Details>
struct Release3NameRow {
  std::string text;
  Version latest_version = 0;
  uint64_t min_put_timestamp = 0;
  NumberHistory sequences;
  NumberHistory steps;
  SparseField<Details> details;
  uint64_t origin = 0;
  uint32_t reclaim_count = 0;
  Epoch creation_epoch{};
};

// Returns the encoded NameRow `value` as an EarlierRow, unless that would drop a value.
template <typename EarlierRow>
std::optional<Bytes> ShortenRow(const Bytes& value) {
  Bytes shortened = Encode(*Decode<EarlierRow>(value));
  if (Encode(*Decode<NameRow>(shortened)) != value) return std::nullopt;
  return shortened;
}

// Omits the later fields if they have their default values. A replica that replays an entry of
// earlier ShardRules must store the same bytes as one that has its result in a snapshot.
Bytes EncodeRow(const NameRow& row) {
  Bytes value = Encode(row);
  std::optional<Bytes> shortened;
  if (row.creation_epoch == Epoch{}) shortened = ShortenRow<Release2NameRow>(value);
  if (!shortened && row.details.size() > 0)
    shortened = ShortenRow<Release3NameRow<Release3NameDetails>>(value);
  if (!shortened && row.details.size() > 0)
    shortened = ShortenRow<Release3NameRow<FinalRelease3NameDetails>>(value);
  return std::move(shortened).value_or(std::move(value));
}

}  // namespace

std::optional<NameRow> ReclaimedNames::FindRow(std::string_view name) const {
  if (IsBeingDeleted(name)) return std::nullopt;
  const std::optional<std::string> value = rows_.FindValue(name);
  if (!value) return std::nullopt;
  Result<NameRow> row = Decode<NameRow>(std::as_bytes(std::span(*value)));
  ROSTRUM_CHECK(row.ok());
  row->text.assign(name.data(), name.size());
  return *std::move(row);
}

void ReclaimedNames::VisitNames(std::string_view pattern, std::string_view start_after,
                                const std::function<bool(std::string_view)>& visit) const {
  if (IsBeingDeleted(pattern)) return;
  for (auto row = rows_.FindLowerBound(std::max(GetPatternPrefix(pattern), start_after));
       row.IsValid(); row.Advance()) {
    const std::string_view name = row.entry().key;
    if (name != start_after && !(MatchesPattern(pattern, name) && visit(name))) return;
  }
}

bool ReclaimedNames::IsBeingDeleted(std::string_view name) const {
  return header_.deleted_streams.contains(GetStreamName(name));
}

void ReclaimedNames::AddRow(NameRow row) {
  std::string name(row.name());
  row.text.clear();
  const Bytes value = EncodeRow(row);
  // An access decodes half a block, so rows with many sources get smaller blocks.
  constexpr size_t kMaxBlockSourceCount = 2 * EventSequenceSet::kMaxSourceCount;
  const size_t source_count = std::max<size_t>(row.details->event_sequences->entries.size(), 1);
  rows_.InsertEntry(
      {std::move(name), {reinterpret_cast<const char*>(value.data()), value.size()}},
      std::min<uint32_t>(DeltaCodedMap::kMaxBlockEntryCount, kMaxBlockSourceCount / source_count));
  ++header_.reclaim_count;
}

std::optional<NameRow> ReclaimedNames::TakeRow(std::string_view name) {
  std::optional<NameRow> row = FindRow(name);
  if (row) rows_.EraseKey(name);
  return row;
}

void ReclaimedNames::DeleteStream(const std::string& stream) {
  rows_.EraseKey(stream);
  VisitNames(stream + "/*", "", [&](std::string_view /*name*/) {
    header_.deleted_streams.insert(stream);
    return false;
  });
}

void ReclaimedNames::EraseDeletedBlock() {
  constexpr char kSeparatorSuccessor = '/' + 1;
  const auto stream = header_.deleted_streams.begin();
  if (!rows_.EraseFromFirstBlock(*stream + '/', *stream + kSeparatorSuccessor)) {
    header_.deleted_streams.erase(stream);
  }
}

}  // namespace rostrum
