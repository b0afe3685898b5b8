#pragma once

#include <limits>
#include <vector>

#include "rostrum/types.h"

namespace rostrum {

inline constexpr Version kMaxVersion = std::numeric_limits<Version>::max();

// Includes both ends.
struct VersionRange {
  Version first = 1;
  Version last = kMaxVersion;
};

// A set of versions below kMaxVersion: all those up to a floor, and sparse ranges above it.
struct VersionSet {
  Version floor = 0;
  std::vector<VersionRange> ranges;  // Sorted. A version that is absent precedes each.

  bool Contains(Version version) const { return FindNextGap(version).first != version; }
  // Returns the first maximal range of absent versions that starts at or after `start`.
  VersionRange FindNextGap(Version start) const;
  std::vector<VersionRange> ListRanges() const;
  // Checks a set from outside the space.
  bool IsValid() const;
  void InsertRange(VersionRange range);
  void Erase(Version version);
};

}  // namespace rostrum
