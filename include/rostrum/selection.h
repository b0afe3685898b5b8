// Selects elements of an array, as NumPy's basic indexing does.
#pragma once

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

namespace rostrum {

// NumPy's start:stop:step. A negative bound counts from the end, and bounds are clipped.
struct Slice {
  std::optional<int64_t> start;
  std::optional<int64_t> stop;
  int64_t step = 1;
};

// `count` indexes from `start`, `step` apart. Unlike a Slice, it must lie within the axis.
struct IndexRange {
  int64_t start = 0;
  int64_t count = 0;
  int64_t step = 1;
};

struct Ellipsis {};  // All of as many axes as the other entries leave.
struct NewAxis {};   // Adds an axis of length 1 to the result.

// An integer selects one index, and removes the axis from the result.
using AxisSelection = std::variant<int64_t, Slice, IndexRange, Ellipsis, NewAxis>;

// One entry for each axis. Axes after the last entry are selected whole.
using Selection = std::vector<AxisSelection>;

}  // namespace rostrum
