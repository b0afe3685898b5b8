#include "client/steps/step_layout.h"

#include <fmt/ranges.h>

#include <algorithm>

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

IndexBox MakeIndexBox(const BoxMapping& mapping) {
  IndexBox box(mapping.shape.size());
  for (size_t axis = 0; axis < box.size(); ++axis)
    box[axis] = {mapping.start[axis], mapping.start[axis] + mapping.shape[axis]};
  return box;
}

BoxIndex IndexSources(std::span<const LayoutSource> sources) {
  std::vector<IndexBox> boxes;
  boxes.reserve(sources.size());
  for (const LayoutSource& source : sources) boxes.push_back(MakeIndexBox(source.box));
  return BoxIndex(std::move(boxes));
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

  Status CheckOverlaps(const BoxIndex& source_index) const {
    for (const LayoutSource& source : sources_) {
      for (const size_t index : source_index.FindIntersections(MakeIndexBox(source.box))) {
        if (&sources_[index] != &source)
          return MakeConflictError(source, sources_[index], "overlap");
      }
    }
    return {};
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

std::vector<size_t> ArrayLayout::FindSources(const ResolvedSelection& selection) const {
  IndexBox bounds;
  for (const ResolvedSelection::Axis& axis : selection.axes) {
    if (axis.count == 0) return {};
    bounds.push_back({axis.first, axis.first + (axis.count - 1) * axis.step + 1});
  }
  return source_index.FindIntersections(bounds);
}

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
          .sources = {{block.version_index, block.array, box}},
          .source_index = BoxIndex({MakeIndexBox(box)})};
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
    ArrayAssembler assembler(versions, array.sources);
    auto shape = assembler.MapSources(layout.unknown_blocks);
    if (shape.ok()) array.source_index = IndexSources(array.sources);
    array.status = shape.ok() ? assembler.CheckOverlaps(array.source_index) : shape.status();
    if (!array.status.ok()) continue;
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
