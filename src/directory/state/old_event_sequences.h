#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

#include "base/bytes.h"
#include "protocol/version_set.h"

namespace rostrum {

// The committed event sequences that have left the entries of an EventSequenceSet, at about 10
// bytes per range. They can only be looked up, and extracted oldest first. Snapshots and archives
// store it, so only append to its fields.
struct OldEventSequences {
  static constexpr size_t kSegmentSize = 8192;  // In records.

  struct Record {
    SequenceSource source;
    VersionRange numbers;
  };

  // Immutable. Each record is a source id, a first number and a last number in little-endian order.
  // They are sorted.
  struct Segment {
    Bytes records;
    uint8_t number_bytes = 0;
    std::map<uint64_t, uint64_t> max_origins;  // By issuer.

    size_t GetRecordBytes() const { return sizeof(uint64_t) + 2 * size_t{number_bytes}; }
    size_t GetRecordCount() const { return records.size() / GetRecordBytes(); }
    Record GetRecord(size_t index) const;  // Without its origin.
  };

  std::vector<Segment> segments;  // Oldest first.
  std::vector<Record> records;    // Those after the last segment.

  // An origin of 0 is unknown, which takes longer.
  bool Contains(const Sequence& sequence) const;
  int64_t EstimateMemory() const;
  // Checks a value from outside the shard.
  bool IsValid() const;

  void AddRecord(const Record& record);
  // Moves `records` to a new segment.
  void SealRecords();
};

}  // namespace rostrum
