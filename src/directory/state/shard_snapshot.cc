#include "directory/state/shard_snapshot.h"

#include <functional>
#include <string>
#include <tuple>
#include <type_traits>
#include <utility>

#include "base/checksum.h"
#include "base/errors.h"

namespace rostrum {
namespace {

constexpr uint32_t kFormatVersion = 2;
constexpr size_t kTargetPartBytes = 64 * kKiB;
// A slice is encoded between two commits, so its size bounds the latency that a snapshot adds.
constexpr size_t kSliceBytes = 8 * kKiB;

struct SnapshotHeader {
  Duration time{};
  ClusterMap map;
  uint64_t memory_budget_bytes = 0;
  std::optional<Duration> phase_change_time;
  PutHistory::Header puts;
  ClaimTable::FenceMap fences;
  StreamSweeper::CursorMap sweep_cursors;
  LineageTable::RecipeMap recipes;
  std::vector<StreamDeletion> deletions;
  Duration age_check_time{};
  RunTable::StreamMap runs;  // Only before release 0.5, which has rows instead.
  Catalog::Origins origins;
  std::optional<ClientMinTimestamps::Table> client_min_timestamps;
  ReclaimedNames::Header reclaimed_names;
  RecoveryTable::Header recovery;
  RunTable::RunIdMap last_deleted_runs;  // Like `runs`.
  Duration recovery_time{};
  Retention::ExemptionTimeMap exemption_times;
  ParkedVersions::Table parked_versions;
  CollectiveGroups::Table collective_groups;
  PartialHistories partial_histories;
  std::vector<ShardLogEntry> deferred_entries;
  bool is_restoring_space = false;
};

template <typename Id, typename Row>
uint64_t HashRow(Id /*id*/, Row row) {
  if constexpr (requires { NameId{row.name}; }) row.name = NameId{};
  return MixBits(ComputeChecksum(Encode(row)));
}

// Unlike an id, a key is equal on all replicas.
template <typename Row>
uint64_t HashRow(const std::string& key, const Row& row) {
  return MixBits(ComputeChecksum(Encode(std::tie(key, row))));
}

template <typename Id>
Status MakeRowError(const Id& id) {
  if constexpr (std::is_enum_v<Id>) {
    return MakeRowError(ToInteger(id));
  } else {
    return MakeError(ErrorCode::kCorruption, "row {} of the directory snapshot is inconsistent",
                     id);
  }
}

template <typename Id, typename Row>
Status DecodeRows(Decoder& decoder, auto restore_row) {
  while (const auto id = decoder.ReadValue<std::optional<Id>>()) {
    if (!restore_row(*id, decoder.ReadValue<Row>())) return MakeRowError(*id);
  }
  return decoder.Finish();
}

}  // namespace

ShardSnapshotSource::ShardSnapshotSource(const ShardState& state, uint64_t* checksum)
    : part_(Encode(std::tuple(SnapshotPartKind::kHeader, kFormatVersion,
                              SnapshotHeader{state.time_,
                                             state.map_,
                                             state.memory_budget_bytes_,
                                             state.phase_change_time_,
                                             state.puts_.header(),
                                             state.claims_.fences(),
                                             state.sweeper_.cursors(),
                                             state.lineage_.recipes(),
                                             state.catalog_.ListDeletions(),
                                             state.retention_.age_check_time(),
                                             {},
                                             state.catalog_.origins(),
                                             state.puts_.client_min_timestamps().table(),
                                             state.catalog_.reclaimed_names().header(),
                                             state.recovery_.header(),
                                             {},
                                             state.recovery_time_,
                                             state.retention_.exemption_times(),
                                             state.parked_.table(),
                                             state.collective_groups_.table(),
                                             state.partial_histories_,
                                             state.deferred_entries_,
                                             state.is_restoring_space_}))),
      outputs_(state.lineage_.outputs()),
      pins_(state.lineage_.pins()),
      names_(state.catalog_.names()),
      versions_(state.catalog_.versions()),
      puts_(state.puts_.rows()),
      drops_(state.claims_.drops()),
      reclaimed_names_(state.catalog_.reclaimed_names().rows().blocks()),
      stream_runs_(state.runs_.streams_),
      deleted_runs_(state.runs_.last_deleted_runs_),
      derived_streams_(state.runs_.derived_streams_.blocks()),
      end_part_(Encode(SnapshotPartKind::kEnd)),
      checksum_(checksum) {
  if (checksum_ != nullptr) *checksum_ = ComputeChecksum(part_);
}

template <typename Cursor>
bool ShardSnapshotSource::EncodeRows(SnapshotPartKind kind, Cursor& cursor) {
  if (!part_.empty() && static_cast<SnapshotPartKind>(part_.front()) != kind) return false;
  Encoder encoder(part_);
  for (const size_t slice_end = part_.size() + kSliceBytes; part_.size() < slice_end;) {
    const auto [id, row] = cursor.ReadNextRow();
    if (part_.empty()) {
      if (row == nullptr) return false;
      part_.reserve(kTargetPartBytes + kKiB);
      encoder.Write(kind);
    }
    if (row != nullptr) {
      encoder.Write(std::optional(id));
      encoder.Write(*row);
      if (checksum_ != nullptr) *checksum_ += HashRow(id, *row);
    }
    if (row == nullptr || part_.size() >= kTargetPartBytes) {
      encoder.Write(false);
      is_part_complete_ = true;
      break;
    }
  }
  return true;
}

bool ShardSnapshotSource::PrepareNextPart() {
  using enum SnapshotPartKind;
  if (is_part_complete_) return true;
  // The health of a restored version depends on its lineage and its pins.
  const bool has_rows =
      EncodeRows(kStreamRuns, stream_runs_) || EncodeRows(kDeletedRuns, deleted_runs_) ||
      EncodeRows(kOutputs, outputs_) || EncodeRows(kPins, pins_) || EncodeRows(kNames, names_) ||
      EncodeRows(kVersions, versions_) || EncodeRows(kPuts, puts_) || EncodeRows(kDrops, drops_) ||
      EncodeRows(kReclaimedNames, reclaimed_names_) ||
      EncodeRows(kDerivedStreams, derived_streams_);
  return is_part_complete_ || !has_rows;
}

std::optional<Bytes> ShardSnapshotSource::ReadNextPart() {
  while (!PrepareNextPart()) {
  }
  if (std::exchange(is_part_complete_, false)) return std::exchange(part_, {});
  return std::exchange(end_part_, std::nullopt);
}

Status ShardRestorer::RestorePart(ByteView part, ShardState& state) {
  Decoder decoder(part);
  const auto kind = decoder.ReadValue<SnapshotPartKind>();
  switch (kind) {
    case SnapshotPartKind::kHeader:
      return RestoreHeader(decoder, state);
    case SnapshotPartKind::kOutputs:
      return DecodeRows<LineageTable::RowId, OutputRow>(
          decoder, std::bind_front(&LineageTable::RestoreOutput, &state.lineage_));
    case SnapshotPartKind::kPins:
      return DecodeRows<LineageTable::RowId, PinRow>(
          decoder, std::bind_front(&LineageTable::RestorePin, &state.lineage_));
    case SnapshotPartKind::kNames:
      return DecodeRows<NameId, NameRow>(decoder,
                                         std::bind_front(&Catalog::RestoreName, &state.catalog_));
    case SnapshotPartKind::kVersions:
      return DecodeRows<VersionId, VersionRow>(decoder, [&](VersionId id, VersionRow row) {
        return RestoreVersion(id, std::move(row), state);
      });
    case SnapshotPartKind::kPuts:
      return DecodeRows<PutHistory::RowId, PutHistory::Row>(
          decoder, std::bind_front(&PutHistory::RestoreRow, &state.puts_));
    case SnapshotPartKind::kDrops:
      return DecodeRows<ClaimTable::DropId, DroppedReplica>(
          decoder, std::bind_front(&ClaimTable::RestoreDrop, &state.claims_));
    case SnapshotPartKind::kReclaimedNames:
      return DecodeRows<DeltaCodedMap::BlockId, DeltaCodedMap::Block>(
          decoder,
          std::bind_front(&ReclaimedNames::RestoreBlock, &state.catalog_.reclaimed_names()));
    case SnapshotPartKind::kStreamRuns:
      return DecodeRows<std::string, StreamRuns>(
          decoder, std::bind_front(&RunTable::RestoreStream, &state.runs_));
    case SnapshotPartKind::kDeletedRuns:
      return DecodeRows<std::string, RunId>(decoder, [&](const std::string& stream, RunId run) {
        state.runs_.RecordDeletedRun(stream, run);
        return true;
      });
    case SnapshotPartKind::kDerivedStreams:
      return DecodeRows<DeltaCodedMap::BlockId, DeltaCodedMap::Block>(
          decoder, std::bind_front(&DeltaCodedMap::RestoreBlock, &state.runs_.derived_streams_));
    case SnapshotPartKind::kEnd:
      state.catalog_.FinishRestore();
      // The refresh finds the surplus replicas that the snapshot's source had not dropped yet.
      for (const auto& [node, entry] : state.map_.nodes) {
        if (entry.state == NodeState::kDraining) state.replicas_.InvalidateHealth(node);
      }
      return decoder.Finish();
  }
  return MakeError(ErrorCode::kCorruption, "the directory snapshot has a part of unknown kind {}",
                   ToInteger(kind));
}

Status ShardRestorer::RestoreHeader(Decoder& decoder, ShardState& state) {
  if (const auto version = decoder.ReadValue<uint32_t>(); version > kFormatVersion) {
    return MakeError(ErrorCode::kCorruption,
                     "the directory snapshot has format version {}; this release reads up to {}",
                     version, kFormatVersion);
  }
  auto header = decoder.ReadValue<SnapshotHeader>();
  state.time_ = header.time;
  state.map_ = std::move(header.map);
  state.memory_budget_bytes_ = header.memory_budget_bytes;
  state.phase_change_time_ = header.phase_change_time;
  state.puts_.RestoreHeader(header.puts, std::move(header.client_min_timestamps));
  state.recovery_time_ = header.recovery_time;
  state.recovery_.SetHeader(header.recovery);
  state.claims_.RestoreFences(std::move(header.fences));
  state.sweeper_.RestoreCursors(std::move(header.sweep_cursors));
  state.lineage_.recipes() = std::move(header.recipes);
  state.catalog_.RestoreDeletions(header.deletions);
  state.retention_.RestoreAgeCheckTime(header.age_check_time);
  state.retention_.RestoreExemptionTimes(std::move(header.exemption_times));
  for (; !header.runs.empty(); header.runs.erase(header.runs.begin()))
    state.runs_.RestoreStream(header.runs.begin()->first, std::move(header.runs.begin()->second));
  for (const auto& [stream, run] : header.last_deleted_runs)
    state.runs_.RecordDeletedRun(stream, run);
  state.partial_histories_ = std::move(header.partial_histories);
  state.is_restoring_space_ = header.is_restoring_space;
  state.deferred_entries_ = std::move(header.deferred_entries);
  state.parked_.RestoreTable(std::move(header.parked_versions));
  state.collective_groups_.RestoreTable(std::move(header.collective_groups));
  state.catalog_.RestoreOrigins(header.origins);
  state.catalog_.reclaimed_names().RestoreHeader(std::move(header.reclaimed_names));
  return decoder.Finish();
}

bool ShardRestorer::RestoreVersion(VersionId id, VersionRow row, ShardState& state) {
  if (!state.catalog_.RestoreVersion(id, std::move(row))) return false;
  const VersionRow& version = state.catalog_.GetVersion(id);
  state.lineage_.LinkOutput(version.object, state.catalog_.GetNameOf(id).name(),
                            version.commit_time);
  state.replicas_.AddVersion(id);
  state.retention_.ScheduleAgeCheck(id);
  return true;
}

}  // namespace rostrum
