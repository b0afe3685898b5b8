#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "directory/state/old_event_sequences.h"
#include "protocol/version_set.h"

namespace rostrum {

// The event sequences that have committed to one name. It is bounded, and knows what it has
// forgotten. Snapshots and archives store it, so only append to its fields.
struct EventSequenceSet {
  static constexpr size_t kMaxSourceCount = 8192;
  // A source has at most kMaxRangeCount ranges, and fewer once the sources share kTotalRangeCount.
  static constexpr size_t kMaxRangeCount = 1024;
  static constexpr size_t kTotalRangeCount = 16 * kMaxSourceCount;

  static constexpr size_t kMaxOldSegmentCount = 128;

  enum class Membership : uint8_t { kAbsent, kPresent, kForgotten };

  struct Entry {
    SequenceSource source;
    VersionSet numbers;
    Version max_evicted_number = 0;  // Up to here, an absent number may have committed.
    Version last_output = 0;         // The version that the latest number committed as.
  };

  std::vector<Entry> entries;   // Sorted by `source.id`.
  uint64_t min_new_origin = 0;  // An absent source with a lower origin may have been evicted.
  // The same, for the origins that have an issuer. Only those of one issuer are in order.
  std::map<uint64_t, uint64_t> min_new_origins;
  OldEventSequences old_sequences;  // They have left `entries`, but are not forgotten.

  Membership GetMembership(const Sequence& sequence) const;
  // What the set counts against its shard's budget.
  int64_t EstimateMemory() const {
    return 128 * std::ssize(entries) + old_sequences.EstimateMemory();
  }
  // Checks a set from outside the shard.
  bool IsValid() const;
  // Requires kAbsent. `output` is the version that commits with `sequence`. Forgets the oldest
  // segment of `old_sequences` if there are more than `max_old_segment_count`. Without that value,
  // whatever leaves `entries` is forgotten at once.
  void Insert(const Sequence& sequence, Version output,
              std::optional<size_t> max_old_segment_count);
  void Erase(const Sequence& sequence);
  // Makes every present sequence kForgotten, unless `known_numbers` has it for its source id.
  void ForgetOthers(const std::map<uint64_t, VersionSet>& known_numbers);
};

}  // namespace rostrum
