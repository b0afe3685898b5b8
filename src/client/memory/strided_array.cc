#include "client/memory/strided_array.h"

#include <algorithm>
#include <cstdlib>

#include "client/memory/matrix_copy.h"

namespace rostrum::client {
namespace {}  // namespace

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
      if (plane_size == run_size_ || stride < run_size_) return;
      plane_size_ = plane_size;
      planes_ = dimension;
      return;
    }
    plane_size *= dimension.length;
  }
}

uint64_t StridedArray::GetEfficientCopySize() const {
  if (plane_size_ == 0) return 0;
  return plane_size_ * std::min(planes_.length, kTileRowBytes / std::abs(planes_.stride));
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

template <typename RowFunction, typename MatrixFunction>
void StridedArray::ForEachBlock(uint64_t offset, uint64_t size, RowFunction copy_runs,
                                MatrixFunction copy_matrix) const {
  if (plane_size_ == 0 || size < 2 * plane_size_) return ForEachRow(offset, 0, size, copy_runs);
  const uint64_t first_run_index = DivideRoundingUp(offset, run_size_);
  const uint64_t end_run_index = (offset + size) / run_size_;
  ForEachRow(offset, 0, first_run_index * run_size_ - offset, copy_runs);
  ForEachRow(offset, end_run_index * run_size_ - offset, size, copy_runs);

  const Dimension& row = dimensions_.front();
  const uint64_t runs_per_plane = plane_size_ / run_size_;
  const uint64_t end_start_index = first_run_index + runs_per_plane;
  for (uint64_t start_index = first_run_index; start_index < end_start_index;) {
    // These runs are in one row, and the range has each of them in the same number of planes.
    const uint64_t run_count =
        std::min({end_start_index - start_index, row.length - start_index % row.length,
                  (end_run_index - start_index - 1) % runs_per_plane + 1});
    for (uint64_t index = start_index; index < end_run_index;) {
      const uint64_t plane_count =
          std::min(DivideRoundingUp(end_run_index - index, runs_per_plane),
                   planes_.length - index / runs_per_plane % planes_.length);
      copy_matrix(GetRunAddress(index), row.stride, index * run_size_ - offset, run_count,
                  plane_count);
      index += plane_count * runs_per_plane;
    }
    start_index += run_count;
  }
}

void StridedArray::Read(uint64_t offset, MutableByteView destination) const {
  ForEachBlock(
      offset, destination.size(),
      [&](const std::byte* address, int64_t stride, uint64_t position, int64_t run_size,
          uint64_t run_count) {
        CopyElements(&destination[position], run_size, address, stride, run_size, run_count);
      },
      [&](const std::byte* address, int64_t stride, uint64_t position, uint64_t run_count,
          uint64_t plane_count) {
        CopyMatrix({&destination[position], static_cast<int64_t>(run_size_),
                    static_cast<int64_t>(plane_size_)},
                   {address, stride, planes_.stride}, {run_count, plane_count, run_size_});
      });
}

void StridedArray::Write(uint64_t offset, ByteView source) const {
  ForEachBlock(
      offset, source.size(),
      [&](std::byte* address, int64_t stride, uint64_t position, int64_t run_size,
          uint64_t run_count) {
        CopyElements(address, stride, &source[position], run_size, run_size, run_count);
      },
      [&](std::byte* address, int64_t stride, uint64_t position, uint64_t run_count,
          uint64_t plane_count) {
        CopyMatrix(
            {address, planes_.stride, stride},
            {&source[position], static_cast<int64_t>(plane_size_), static_cast<int64_t>(run_size_)},
            {plane_count, run_count, run_size_});
      });
}

}  // namespace rostrum::client
