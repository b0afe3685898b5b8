// Descriptions of objects and versions that the client, the nodes and the directory share.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "rostrum/object.h"
#include "rostrum/status.h"
#include "rostrum/types.h"

namespace rostrum {

// An object up to this size has at most one chunk, and travels inside messages.
inline constexpr uint64_t kMaxInlineBytes = 64 * kKiB;
inline constexpr uint64_t kMinChunkBytes = kMaxInlineBytes;
inline constexpr uint64_t kMaxChunkBytes = kMiB;
inline constexpr uint64_t kMaxObjectBytes = 1024 * kGiB;

// What is known about an object before its bytes are written.
struct ObjectDescriptor {
  ObjectId id;
  std::string name;
  uint64_t size = 0;
  uint32_t chunk_size = kMinChunkBytes;  // A power of two; the unit of checksums and transfers.

  bool IsInline() const { return size <= kMaxInlineBytes; }
  uint32_t GetChunkCount() const { return DivideRoundingUp(size, chunk_size); }
  uint64_t GetChunkOffset(uint32_t index) const { return uint64_t{index} * chunk_size; }
  uint32_t GetChunkLength(uint32_t index) const {
    return std::min<uint64_t>(chunk_size, size - GetChunkOffset(index));
  }
};

uint32_t ChooseChunkSize(uint64_t object_size);

const char* GetEventKindName(EventKind kind);

// Checks a descriptor from the network or the disk against the limits above.
Status ValidateDescriptor(const ObjectDescriptor& object);

// What the producer attaches to a version.
struct VersionMetadata {
  PayloadKind kind = PayloadKind::kBytes;
  std::optional<int64_t> step;
  std::string attributes;
  RunId run = 0;
};

// A committed version, as its directory shard reports it.
struct VersionRecord {
  ObjectDescriptor object;
  Version version = 0;
  uint64_t checksum = 0;
  VersionMetadata metadata;
  std::vector<ReplicaId> replicas;  // Includes dead holders until repair has replaced them.
  std::optional<Lineage> lineage;
  bool relies_on_lineage = false;
  uint64_t origin = 0;  // See VersionInfo.

  // The approximate size of the record in a message.
  uint64_t EstimateSize() const;
};

// For each input of a lineage, the checksum with which the producer last read or put that version.
// It tells the version from one with the same number before or after a deletion of its stream.
using InputChecksums = std::vector<std::optional<uint64_t>>;

// What a holder knows about its copy. It only worsens within a claim; a copy that recovers gets a
// new claim.
enum class CopyCondition : uint8_t {
  kIntact,
  kOnFailingDisk,  // It is readable, but should be replaced.
  kUnreadable,     // It is quarantined: kept and retried until its replacement commits (I18).
};

// A node's statement that it holds a complete, verified copy, which it will delete only on a
// committed decision of the object's shard.
struct ReplicaClaim {
  ReplicaId id;
  Durability durability = Durability::kMemory;  // kDisk once the copy is synced.
  CopyCondition condition = CopyCondition::kIntact;
};

// A range of a node's arena or of a file. Those that clients get are page-aligned.
struct Extent {
  uint64_t offset = 0;
  uint64_t length = 0;

  uint64_t GetEnd() const { return offset + length; }
};

// A point in a directory shard's history. A request that retires versions carries one from the time
// of the client's call, so that a copy which a frozen node sends late cannot hit newer versions.
struct ShardClock {
  Epoch applied_epoch{};
  Duration log_time{};
  // For a RollbackScope that the shard can match. Two reads return the same id only if the shard
  // has sent no matching event between them.
  uint64_t hold_id = 0;
  // Of the matching puts with a sequence that the shard has admitted while that hold had expired.
  uint64_t admitted_put_count = 0;
  // Of those that it has admitted after another call's rollback, or the shared hold, had ended it.
  uint64_t released_put_count = 0;
  Duration read_time{};  // Of a read with a RollbackScope. Unlike `log_time`, it needs no entry.
  // Set by the caller: its timeout ends no earlier than this long after `read_time`.
  Duration remaining_call_time{};
};

// The versions of the matching names whose step exceeds `step`.
struct RollbackScope {
  std::string pattern;
  int64_t step = 0;
  uint32_t retry_count = 0;  // Each retry lengthens the hold of the matching events.
};

}  // namespace rostrum
