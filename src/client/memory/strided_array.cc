#include "client/memory/strided_array.h"

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <type_traits>

namespace rostrum::client {
namespace {

constexpr uint64_t kCacheLineBytes = 64;
// The cache lines of one tile fit in the L1 cache.
constexpr uint64_t kRunsPerTile = 128;

void CopyRuns(std::byte* destination, int64_t destination_stride, const std::byte* source,
              int64_t source_stride, uint64_t run_size, uint64_t run_count) {
  const auto copy_with_size = [&](auto size) {
    for (int64_t i = 0; i < static_cast<int64_t>(run_count); ++i) {
      std::memcpy(destination + i * destination_stride, source + i * source_stride, size);
    }
  };
  // A constant size turns memcpy into one load and one store.
  switch (run_size) {
    case 1:
      return copy_with_size(std::integral_constant<size_t, 1>());
    case 2:
      return copy_with_size(std::integral_constant<size_t, 2>());
    case 4:
      return copy_with_size(std::integral_constant<size_t, 4>());
    case 8:
      return copy_with_size(std::integral_constant<size_t, 8>());
    case 16:
      return copy_with_size(std::integral_constant<size_t, 16>());
    default:
      return copy_with_size(run_size);
  }
}

}  // namespace

StridedArray::StridedArray(ByteView bytes)
    : data_(const_cast<std::byte*>(bytes.data())), size_(bytes.size()), run_size_(bytes.size()) {}

StridedArray::StridedArray(const ArrayView& array)
    : StridedArray(ByteView(static_cast<const std::byte*>(array.data), array.item_size)) {
  for (size_t axis = array.shape.size(); axis-- > 0;) {
    const uint64_t length = array.shape[axis];
    size_ *= length;
    if (length == 1) continue;
    if (array.strides.empty() ||
        (dimensions_.empty() && array.strides[axis] == static_cast<int64_t>(run_size_))) {
      run_size_ *= length;
    } else {
      dimensions_.push_back({length, array.strides[axis]});
    }
  }
  if (size_ == 0) dimensions_.clear();
  DetectTransposition();
}

void StridedArray::DetectTransposition() {
  uint64_t plane_size = run_size_;
  for (const Dimension& dimension : dimensions_) {
    const uint64_t stride = std::abs(dimension.stride);
    if (stride < kCacheLineBytes) {
      if (plane_size == run_size_ || stride == 0) return;
      plane_size_ = plane_size;
      planes_per_cache_line_ = kCacheLineBytes / stride;
      return;
    }
    plane_size *= dimension.length;
  }
}

std::byte* StridedArray::GetRunAddress(uint64_t run_index) const {
  int64_t offset = 0;
  for (const Dimension& dimension : dimensions_) {
    offset += static_cast<int64_t>(run_index % dimension.length) * dimension.stride;
    run_index /= dimension.length;
  }
  return data_ + offset;
}

template <typename Function>
void StridedArray::ForEachRow(uint64_t offset, uint64_t begin, uint64_t end,
                              Function copy_runs) const {
  const Dimension row = dimensions_.empty() ? Dimension{.length = 1} : dimensions_.front();
  for (uint64_t position = begin; position < end;) {
    const uint64_t run_index = (offset + position) / run_size_;
    const uint64_t offset_in_run = (offset + position) % run_size_;
    const uint64_t run_size = std::min(run_size_ - offset_in_run, end - position);
    const uint64_t run_count = run_size < run_size_ ? 1
                                                    : std::min(row.length - run_index % row.length,
                                                               (end - position) / run_size_);
    copy_runs(GetRunAddress(run_index) + offset_in_run, row.stride, position, run_size, run_count);
    position += run_size * run_count;
  }
}

template <typename Function>
void StridedArray::ForEachTile(uint64_t offset, uint64_t size, Function copy_runs) const {
  if (plane_size_ == 0 || size <= plane_size_) return ForEachRow(offset, 0, size, copy_runs);
  const uint64_t tile_size = kRunsPerTile * run_size_;
  for (uint64_t tile_offset = 0; tile_offset < plane_size_; tile_offset += tile_size) {
    const uint64_t length = std::min(tile_size, plane_size_ - tile_offset);
    for (uint64_t begin = tile_offset; begin < size; begin += plane_size_) {
      ForEachRow(offset, begin, std::min(begin + length, size), copy_runs);
    }
  }
}

void StridedArray::Read(uint64_t offset, MutableByteView destination) const {
  ForEachTile(offset, destination.size(),
              [&](const std::byte* address, int64_t stride, uint64_t position, int64_t run_size,
                  uint64_t run_count) {
                CopyRuns(&destination[position], run_size, address, stride, run_size, run_count);
              });
}

void StridedArray::Write(uint64_t offset, ByteView source) const {
  ForEachTile(offset, source.size(),
              [&](std::byte* address, int64_t stride, uint64_t position, int64_t run_size,
                  uint64_t run_count) {
                CopyRuns(address, stride, &source[position], run_size, run_size, run_count);
              });
}

}  // namespace rostrum::client
