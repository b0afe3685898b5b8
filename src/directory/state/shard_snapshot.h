// Converts a ShardState to and from snapshot parts. docs/formats/directory.md has the format.
#pragma once

#include <cstdint>
#include <optional>

#include "directory/state/shard_state.h"
#include "protocol/codec.h"
#include "raft/group.h"

namespace rostrum {

// Commands may apply while it is read. The state must outlive it.
class ShardSnapshotSource : public raft::SnapshotSource {
 public:
  explicit ShardSnapshotSource(const ShardState& state);

  std::optional<Bytes> ReadNextPart() override;

 private:
  std::optional<Bytes> header_part_;
  LineageTable::OutputTable::Cursor outputs_;
  LineageTable::PinTable::Cursor pins_;
  NameTable::Cursor names_;
  VersionTable::Cursor versions_;
  PutHistory::Table::Cursor puts_;
  ClaimLedger::DropTable::Cursor drops_;
  std::optional<Bytes> end_part_;
};

class ShardRestorer {
 public:
  // Pass a new state with the first part. The state is usable after the last part.
  static Status RestorePart(ByteView part, ShardState& state);

 private:
  static Status RestoreHeader(Decoder& decoder, ShardState& state);
  static bool RestoreVersion(VersionId id, VersionRow row, ShardState& state);
};

}  // namespace rostrum
