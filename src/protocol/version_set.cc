#include "protocol/version_set.h"

#include <algorithm>

namespace rostrum {

VersionRange VersionSet::FindNextGap(Version start) const {
  start = std::max(start, floor + 1);
  auto next = std::ranges::lower_bound(ranges, start, {}, &VersionRange::last);
  if (next != ranges.end() && next->first <= start) start = (next++)->last + 1;
  return {start, next == ranges.end() ? kMaxVersion : next->first - 1};
}

std::vector<VersionRange> VersionSet::ListRanges() const {
  std::vector<VersionRange> all_ranges = ranges;
  if (floor > 0) all_ranges.insert(all_ranges.begin(), {1, floor});
  return all_ranges;
}

bool VersionSet::IsValid() const {
  Version last = floor;
  for (const VersionRange range : ranges) {
    if (range.first <= last || range.first == last + 1 || range.last < range.first) return false;
    last = range.last;
  }
  return last < kMaxVersion;
}

void VersionSet::Erase(Version version) {
  if (version <= floor) {
    if (version < floor) ranges.insert(ranges.begin(), {version + 1, floor});
    floor = version - 1;
    return;
  }
  auto position = std::ranges::lower_bound(ranges, version, {}, &VersionRange::last);
  if (position == ranges.end() || position->first > version) return;
  const VersionRange range = *position;
  position = ranges.erase(position);
  if (version < range.last) position = ranges.insert(position, {version + 1, range.last});
  if (range.first < version) ranges.insert(position, {range.first, version - 1});
}

void VersionSet::InsertRange(VersionRange range) {
  const auto begin = std::ranges::lower_bound(ranges, range.first - 1, {}, &VersionRange::last);
  const auto end = std::ranges::upper_bound(ranges, range.last + 1, {}, &VersionRange::first);
  if (begin != end) {
    range = {std::min(range.first, begin->first), std::max(range.last, std::prev(end)->last)};
  }
  if (range.first <= floor + 1) {
    floor = std::max(floor, range.last);
    ranges.erase(begin, end);
  } else if (begin == end) {
    ranges.insert(begin, range);
  } else {
    *begin = range;
    ranges.erase(begin + 1, end);
  }
}

}  // namespace rostrum
