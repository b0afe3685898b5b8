// Set operations on VersionSet.
#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/version_set.h"

namespace rostrum::client {

inline uint64_t CountVersions(const VersionSet& versions) {
  uint64_t count = versions.floor;
  for (const auto [first, last] : versions.ranges) count += last - first + 1;
  return count;
}

// Returns kMaxVersion for an empty set.
inline Version GetFirstVersion(const VersionSet& versions) {
  if (versions.floor > 0) return 1;
  return versions.ranges.empty() ? kMaxVersion : versions.ranges.front().first;
}

inline VersionSet SubtractVersions(const VersionSet& versions, const VersionSet& removed) {
  VersionSet difference;
  for (const VersionRange range : versions.ListRanges()) {
    for (VersionRange gap = removed.FindNextGap(range.first); gap.first <= range.last;
         gap = removed.FindNextGap(std::min(gap.last, range.last) + 1)) {
      difference.InsertRange({gap.first, std::min(gap.last, range.last)});
    }
  }
  return difference;
}

inline VersionSet IntersectVersions(const VersionSet& left, const VersionSet& right) {
  return SubtractVersions(left, SubtractVersions(left, right));
}

}  // namespace rostrum::client
