#include "client/get/array_selection.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/errors.h"

namespace rostrum::client {
namespace {

using ResolvedAxis = ResolvedSelection::Axis;
// An axis of an empty array can be longer than any int64_t.
using WideIndex = __int128;

ResolvedAxis MakeAxis(WideIndex start, WideIndex count, WideIndex step) {
  if (count <= 0) return {};
  if (count == 1) step = 1;
  return {.first = static_cast<uint64_t>(std::min(start, start + (count - 1) * step)),
          .count = static_cast<uint64_t>(count),
          .step = static_cast<uint64_t>(step < 0 ? -step : step),
          .is_reversed = step < 0};
}

Result<ResolvedAxis> ResolveAxis(int64_t index, size_t axis, WideIndex length) {
  if (index >= -length && index < length) return MakeAxis(index < 0 ? index + length : index, 1, 1);
  return MakeError(ErrorCode::kInvalidArgument,
                   "selection has the index {}, but axis {} has the length {}", index, axis,
                   length);
}

Result<ResolvedAxis> ResolveAxis(const Slice& slice, size_t axis, WideIndex length) {
  if (slice.step == 0) {
    return MakeError(ErrorCode::kInvalidArgument, "selection has the step 0 for axis {}", axis);
  }
  const WideIndex step = slice.step;
  const WideIndex lowest = step < 0 ? -1 : 0;
  const WideIndex highest = lowest + length;
  const auto clip_bound = [&](std::optional<int64_t> bound, WideIndex default_bound) {
    if (!bound) return default_bound;
    return std::clamp<WideIndex>(*bound < 0 ? *bound + length : *bound, lowest, highest);
  };
  const WideIndex start = clip_bound(slice.start, step < 0 ? highest : lowest);
  const WideIndex stop = clip_bound(slice.stop, step < 0 ? lowest : highest);
  return MakeAxis(start, (stop - start + step + (step < 0 ? 1 : -1)) / step, step);
}

Result<ResolvedAxis> ResolveAxis(const IndexRange& range, size_t axis, WideIndex length) {
  const WideIndex last = range.start + (WideIndex{range.count} - 1) * range.step;
  const bool is_inside = range.start >= 0 && range.start < length && last >= 0 && last < length;
  if (range.step != 0 && (range.count == 0 || (range.count > 0 && is_inside))) {
    return MakeAxis(range.start, range.count, range.step);
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "selection has start {}, count {} and step {} for axis {}, which has the length "
                   "{}; axes and indexes count from 0",
                   range.start, range.count, range.step, axis, length);
}

template <typename Entry>
size_t CountEntries(const Selection& selection) {
  return std::ranges::count_if(
      selection, [](const AxisSelection& entry) { return std::holds_alternative<Entry>(entry); });
}

}  // namespace

Result<ResolvedSelection> ResolveSelection(const Selection& selection,
                                           std::span<const uint64_t> shape) {
  const size_t ellipsis_count = CountEntries<Ellipsis>(selection);
  const size_t axis_count = selection.size() - ellipsis_count - CountEntries<NewAxis>(selection);
  if (ellipsis_count > 1 || axis_count > shape.size()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "selection has {} axes and {} ellipses, but the array has the shape ({})",
                     axis_count, ellipsis_count, fmt::join(shape, ", "));
  }
  ResolvedSelection resolved;
  const auto add_axis = [&](ResolvedAxis axis, bool is_in_result) {
    if (is_in_result) {
      axis.result_axis = resolved.result_shape.size();
      resolved.result_shape.push_back(axis.count);
    }
    resolved.axes.push_back(axis);
  };
  const auto add_whole_axes = [&] {
    for (size_t count = shape.size() - axis_count; count > 0; --count) {
      add_axis({.count = shape[resolved.axes.size()]}, /*is_in_result=*/true);
    }
  };
  const auto add_entry = [&]<typename Entry>(const Entry& entry) -> Status {
    if constexpr (std::is_same_v<Entry, Ellipsis>) {
      add_whole_axes();
    } else if constexpr (std::is_same_v<Entry, NewAxis>) {
      resolved.result_shape.push_back(1);
    } else {
      const size_t index = resolved.axes.size();
      const Result<ResolvedAxis> axis = ResolveAxis(entry, index, shape[index]);
      ROSTRUM_RETURN_IF_ERROR(axis);
      add_axis(*axis, /*is_in_result=*/!std::is_same_v<Entry, int64_t>);
    }
    return {};
  };
  for (const AxisSelection& entry : selection)
    ROSTRUM_RETURN_IF_ERROR(std::visit(add_entry, entry));
  if (ellipsis_count == 0) add_whole_axes();
  if (resolved.result_shape.size() <= kMaxDimensionCount) return resolved;
  return MakeError(ErrorCode::kInvalidArgument, "selection gives {} dimensions; the limit is {}",
                   resolved.result_shape.size(), kMaxDimensionCount);
}

std::optional<BoxCopy> PlanBoxCopy(const ResolvedSelection& selection, const StoredArray& array,
                                   const BoxMapping& box, const ArrayView& result) {
  const ArrayDescription& stored = array.description;
  if (array.size == 0) return std::nullopt;
  const std::vector<int64_t> result_strides =
      result.strides.empty() ? ComputeContiguousStrides(result) : result.strides;
  const size_t axis_count = selection.axes.size();
  ByteSelection bytes{.offset = array.offset, .span_size = stored.item_size};
  ArrayView destination{.item_size = stored.item_size,
                        .shape = std::vector<uint64_t>(axis_count),
                        .strides = std::vector<int64_t>(axis_count)};
  int64_t destination_offset = 0;
  uint64_t stored_stride = stored.item_size;
  for (size_t i = 0; i < axis_count; ++i) {
    const size_t index = stored.is_column_major ? i : axis_count - 1 - i;
    const ResolvedAxis& axis = selection.axes[index];
    const auto count_indexes_below = [&](uint64_t limit) {
      return std::min(axis.count,
                      DivideRoundingUp(SubtractSaturating(limit, axis.first), axis.step));
    };
    const uint64_t skipped_count = count_indexes_below(box.start[index]);
    const uint64_t count = count_indexes_below(box.start[index] + box.shape[index]) - skipped_count;
    if (count == 0) return std::nullopt;

    const uint64_t first = axis.first + skipped_count * axis.step;
    bytes.offset += (first - box.start[index] + box.stored_start[index]) * stored_stride;
    bytes.AddOuterAxis(count, axis.step * stored_stride);
    stored_stride *= stored.shape[index];

    const int64_t stride = axis.result_axis ? result_strides[*axis.result_axis] : 0;
    const uint64_t result_index = axis.is_reversed ? axis.count - 1 - skipped_count : skipped_count;
    destination_offset += static_cast<int64_t>(result_index) * stride;
    destination.shape[index] = count;
    destination.strides[index] = axis.is_reversed ? -stride : stride;
  }
  destination.data = static_cast<const std::byte*>(result.data) + destination_offset;
  return BoxCopy{std::move(bytes), ListElements(std::move(destination), stored.is_column_major)};
}

}  // namespace rostrum::client
