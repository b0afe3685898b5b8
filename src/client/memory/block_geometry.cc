#include "client/memory/block_geometry.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/errors.h"

namespace rostrum::client {

std::vector<StoredGeometry> EncodeGeometries(std::span<const ArrayView> arrays) {
  std::vector<StoredGeometry> geometries;
  for (size_t index = 0; index < arrays.size(); ++index) {
    const std::optional<BlockGeometry>& block = arrays[index].block;
    if (!block) continue;
    const auto get_widths = [&](const std::vector<uint64_t>& widths) {
      return widths.empty() ? std::vector<uint64_t>(arrays[index].shape.size()) : widths;
    };
    geometries.resize(arrays.size());
    geometries[index] = {{block->start, block->global_shape, get_widths(block->ghost_before),
                          get_widths(block->ghost_after)}};
  }
  return geometries;
}

Result<BlockGeometry> DecodeGeometry(const ArrayDescription& array,
                                     const StoredGeometry& geometry) {
  const auto& [start, global_shape, ghost_before, ghost_after] = geometry.value();
  const size_t axis_count = array.shape.size();
  std::string_view problem;
  if (std::ranges::any_of(geometry.value(),
                          [&](const auto& values) { return values.size() != axis_count; })) {
    problem = "needs one value for each axis in start, global_shape and ghost";
  }
  for (size_t axis = 0; axis < axis_count && problem.empty(); ++axis) {
    const uint64_t length = array.shape[axis];
    if (ghost_before[axis] > length || ghost_after[axis] > length - ghost_before[axis]) {
      problem = "has more ghost cells than cells";
    } else if (global_shape[axis] > INT64_MAX || start[axis] > global_shape[axis] ||
               length - ghost_before[axis] - ghost_after[axis] > global_shape[axis] - start[axis]) {
      problem = "lies outside the global shape";
    }
  }
  if (problem.empty()) return BlockGeometry{start, global_shape, ghost_before, ghost_after};
  return MakeError(
      ErrorCode::kInvalidArgument,
      "the block of array {:?} with shape ({}), start ({}), global_shape ({}) and ghost "
      "widths ({}) and ({}) {}",
      array.name, fmt::join(array.shape, ", "), fmt::join(start, ", "),
      fmt::join(global_shape, ", "), fmt::join(ghost_before, ", "), fmt::join(ghost_after, ", "),
      problem);
}

}  // namespace rostrum::client
