// Converts a ShardState to and from snapshot parts. docs/formats/directory.md has the format.
#pragma once

#include <cstdint>
#include <optional>

#include "directory/state/shard_state.h"
#include "protocol/codec.h"
#include "raft/group.h"

namespace rostrum {

enum class SnapshotPartKind : uint8_t {
  kHeader,
  kNames,
  kVersions,
  kPuts,
  kDrops,
  kEnd,
  kOutputs,
  kPins,
  kReclaimedNames,
  kStreamRuns,
  kDeletedRuns,
  kDerivedStreams
};

// Commands may apply while it is read. The state must outlive it.
class ShardSnapshotSource : public raft::SnapshotSource {
 public:
  // Once every part has been read, `*checksum`, if given, is the same on all correct replicas. It
  // does not depend on row ids, or on the order of the rows.
  explicit ShardSnapshotSource(const ShardState& state, uint64_t* checksum = nullptr);

  bool PrepareNextPart() override;
  std::optional<Bytes> ReadNextPart() override;

 private:
  // Appends one slice of rows to `part_`. Returns false if `cursor` has no more part.
  template <typename Cursor>
  bool EncodeRows(SnapshotPartKind kind, Cursor& cursor);

  Bytes part_;
  bool is_part_complete_ = true;
  LineageTable::OutputTable::Cursor outputs_;
  LineageTable::PinTable::Cursor pins_;
  NameTable::Cursor names_;
  VersionTable::Cursor versions_;
  PutHistory::Queue::Cursor puts_;
  ClaimTable::DropTable::Cursor drops_;
  DeltaCodedMap::BlockTable::Cursor reclaimed_names_;
  SnapshotMap<StreamRuns>::Cursor stream_runs_;
  SnapshotMap<RunId>::Cursor deleted_runs_;
  DeltaCodedMap::BlockTable::Cursor derived_streams_;
  std::optional<Bytes> end_part_;
  uint64_t* checksum_;
};

// Rebuilds a ShardState from the parts of a ShardSnapshotSource.
class ShardRestorer {
 public:
  // Pass a new state with the first part. The state is usable after the last part.
  static Status RestorePart(ByteView part, ShardState& state);

 private:
  static Status RestoreHeader(Decoder& decoder, ShardState& state);
  static bool RestoreVersion(VersionId id, VersionRow row, ShardState& state);
};

}  // namespace rostrum
