#include "client/steps/step_layout.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "base/errors.h"

namespace rostrum::client {
namespace {

using LayoutSource = ArrayLayout::Source;

BoxMapping MapBlock(const ArrayDescription& array, const BlockGeometry& block) {
  BoxMapping box{block.start, array.shape, block.ghost_before};
  for (size_t axis = 0; axis < box.shape.size(); ++axis) {
    box.shape[axis] -= block.ghost_before[axis] + block.ghost_after[axis];
  }
  return box;
}

class ArrayAssembler {
 public:
  ArrayAssembler(std::span<const VersionInfo> versions, std::vector<LayoutSource>& sources)
      : versions_(versions), sources_(sources) {}

  // Sets the box of each source, and returns the global shape.
  Result<std::vector<uint64_t>> MapSources(const Status& unknown_blocks) {
    const LayoutSource& first = sources_.front();
    for (const LayoutSource& source : sources_) {
      const ArrayDescription& array = source.array.description;
      if (array.dtype != first.array.description.dtype ||
          array.item_size != first.array.description.item_size) {
        return MakeConflictError(first, source, "have different dtypes");
      }
      if (source.array.block.has_value() != first.array.block.has_value()) {
        return MakeConflictError(first, source, "must both be blocks, or both be plain arrays");
      }
    }
    if (first.array.block) return MapBlocks();
    // The offset of each part depends on the lengths of all earlier ones.
    ROSTRUM_RETURN_IF_ERROR(unknown_blocks);
    return JoinArrays();
  }

 private:
  Result<std::vector<uint64_t>> MapBlocks() {
    const std::vector<uint64_t>& global_shape = sources_.front().array.block.value().global_shape;
    for (LayoutSource& source : sources_) {
      const BlockGeometry& block = source.array.block.value();
      if (block.global_shape != global_shape) {
        return MakeConflictError(sources_.front(), source, "have different global shapes");
      }
      source.box = MapBlock(source.array.description, block);
    }
    ROSTRUM_RETURN_IF_ERROR(CheckOverlaps(global_shape.size()));
    return global_shape;
  }

  // A number counts as an array of one element.
  Result<std::vector<uint64_t>> JoinArrays() {
    std::vector<uint64_t> global_shape;
    for (LayoutSource& source : sources_) {
      std::vector<uint64_t>& shape = source.array.description.shape;
      if (shape.empty()) shape = {1};
      if (global_shape.empty()) {
        global_shape = shape;
        global_shape[0] = 0;
      }
      source.box = BoxMapping::MakeIdentity(shape);
      source.box.start[0] = global_shape[0];
      if (!std::ranges::equal(std::span(shape).subspan(1), std::span(global_shape).subspan(1)) ||
          shape[0] > INT64_MAX - global_shape[0]) {
        return MakeConflictError(sources_.front(), source,
                                 "cannot be joined along their first axis");
      }
      global_shape[0] += shape[0];
    }
    return global_shape;
  }

  // Sweeps along the axis with the most distinct starts, so that few pairs are compared.
  Status CheckOverlaps(size_t axis_count) const {
    std::vector<const LayoutSource*> sources;
    for (const LayoutSource& source : sources_) {
      if (std::ranges::count(source.box.shape, 0) == 0) sources.push_back(&source);
    }
    if (sources.size() < 2) return {};
    if (axis_count == 0) return MakeConflictError(*sources[0], *sources[1], "overlap");
    std::vector<std::set<uint64_t>> starts(axis_count);
    for (const LayoutSource* source : sources) {
      for (size_t axis = 0; axis < axis_count; ++axis) starts[axis].insert(source->box.start[axis]);
    }
    const size_t sweep_axis =
        std::ranges::max_element(starts, {}, &std::set<uint64_t>::size) - starts.begin();
    std::ranges::stable_sort(
        sources, {}, [&](const LayoutSource* source) { return source->box.start[sweep_axis]; });

    for (auto first = sources.begin(); first != sources.end(); ++first) {
      for (auto second = first + 1;
           second != sources.end() && Intersects(**first, **second, sweep_axis); ++second) {
        size_t axis = 0;
        while (axis < axis_count && Intersects(**first, **second, axis)) ++axis;
        if (axis == axis_count) return MakeConflictError(**first, **second, "overlap");
      }
    }
    return {};
  }

  static bool Intersects(const LayoutSource& first, const LayoutSource& second, size_t axis) {
    return first.box.start[axis] < second.box.start[axis] + second.box.shape[axis] &&
           second.box.start[axis] < first.box.start[axis] + first.box.shape[axis];
  }

  std::string DescribeSource(const LayoutSource& source) const {
    const ArrayDescription& array = source.array.description;
    const std::optional<BlockGeometry>& block = source.array.block;
    return fmt::format(
        "{:?} (dtype {}, shape ({}){})", versions_[source.version_index].name, array.dtype,
        fmt::join(array.shape, ", "),
        block ? fmt::format(", start ({}), global_shape ({})", fmt::join(block->start, ", "),
                            fmt::join(block->global_shape, ", "))
              : "");
  }

  Status MakeConflictError(const LayoutSource& first, const LayoutSource& second,
                           std::string_view problem) const {
    return MakeError(ErrorCode::kInvalidArgument, "the parts of array {:?} in {} and {} {}",
                     first.array.description.name, DescribeSource(first), DescribeSource(second),
                     problem);
  }

  const std::span<const VersionInfo> versions_;
  std::vector<LayoutSource>& sources_;
};

}  // namespace

ArrayLayout IsolateBlock(const ArrayLayout::Source& block) {
  const ArrayDescription& array = block.array.description;
  BoxMapping box = BoxMapping::MakeIdentity(array.shape);
  if (const std::optional<BlockGeometry>& geometry = block.array.block) {
    box = MapBlock(array, *geometry);
    std::ranges::fill(box.start, 0);
  }
  return {.global = {{.name = array.name,
                      .dtype = array.dtype,
                      .item_size = array.item_size,
                      .shape = box.shape,
                      .is_column_major = array.is_column_major}},
          .sources = {{block.version_index, block.array, box}}};
}

StepLayout AssembleLayout(std::span<const VersionInfo> versions,
                          std::vector<Result<std::vector<StoredArray>>> headers) {
  StepLayout layout;
  for (size_t index = 0; index < headers.size(); ++index) {
    if (layout.unknown_blocks.ok()) layout.unknown_blocks = headers[index].status();
    if (!headers[index].ok()) continue;
    for (StoredArray& array : *headers[index]) {
      std::vector<LayoutSource>& sources = layout.arrays[array.description.name].sources;
      sources.push_back({index, std::move(array)});
    }
  }
  for (auto& [name, array] : layout.arrays) {
    auto shape = ArrayAssembler(versions, array.sources).MapSources(layout.unknown_blocks);
    array.status = shape.status();
    if (!shape.ok()) continue;
    const ArrayDescription& first = array.sources.front().array.description;
    array.global.layout = {.name = name,
                           .dtype = first.dtype,
                           .item_size = first.item_size,
                           .shape = *std::move(shape),
                           .is_column_major = true};
    for (const LayoutSource& source : array.sources) {
      array.global.layout.is_column_major &= source.array.description.is_column_major;
      array.global.blocks.push_back(
          {versions[source.version_index].name, source.box.start, source.box.shape});
    }
  }
  return layout;
}

}  // namespace rostrum::client
