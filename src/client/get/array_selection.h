// Turns a selection of an array's elements into selections of stored bytes.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "client/get/selection_reader.h"
#include "client/memory/object_encoding.h"
#include "rostrum/selection.h"

namespace rostrum::client {

// A Selection, applied to an array of a known shape.
struct ResolvedSelection {
  // The indexes `first`, `first + step`, ... of one of the array's axes.
  struct Axis {
    uint64_t first = 0;
    uint64_t count = 0;
    uint64_t step = 1;
    bool is_reversed = false;           // The result has them in decreasing order.
    std::optional<size_t> result_axis;  // Empty for an integer.
  };

  std::vector<Axis> axes;
  std::vector<uint64_t> result_shape;
};

// Fails with kInvalidArgument where NumPy raises IndexError, and for an IndexRange outside its
// axis.
Result<ResolvedSelection> ResolveSelection(const Selection& selection,
                                           std::span<const uint64_t> shape);

// The part of a stored array that supplies a box of the array from which a selection is made.
struct BoxMapping {
  std::vector<uint64_t> start;         // Of the box, in the selection's array.
  std::vector<uint64_t> shape;         // Of the box.
  std::vector<uint64_t> stored_start;  // Of the box, in the stored array.

  // Maps a stored array to itself.
  static BoxMapping MakeIdentity(const std::vector<uint64_t>& shape) {
    return {std::vector<uint64_t>(shape.size()), shape, std::vector<uint64_t>(shape.size())};
  }
};

// Plans the copy of the selected elements within `box` from `array` to `result`, which has the
// selection's `result_shape`. Returns nothing if there are no such bytes.
std::optional<BoxCopy> PlanBoxCopy(const ResolvedSelection& selection, const StoredArray& array,
                                   const BoxMapping& box, const ArrayView& result);

}  // namespace rostrum::client
