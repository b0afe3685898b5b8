#include "client/memory/strided_array.h"

#include <algorithm>
#include <cstdlib>

#include "client/memory/matrix_copy.h"

namespace rostrum::client {
namespace {}  // namespace

StridedArray::StridedArray(ByteView bytes)
    : data_(const_cast<std::byte*>(bytes.data())), size_(bytes.size()), span_size_(bytes.size()) {}

StridedArray::StridedArray(const ArrayView& array)
    : StridedArray(ByteView(static_cast<const std::byte*>(array.data), array.item_size)) {
  for (size_t axis = array.shape.size(); axis-- > 0;) {
    const uint64_t length = array.shape[axis];
    size_ *= length;
    if (length == 1) continue;
    if (array.strides.empty() ||
        (dimensions_.empty() && array.strides[axis] == static_cast<int64_t>(span_size_))) {
      span_size_ *= length;
    } else {
      dimensions_.push_back({length, array.strides[axis]});
    }
  }
  if (size_ == 0) dimensions_.clear();
  DetectTransposition();
}

void StridedArray::DetectTransposition() {
  uint64_t plane_size = span_size_;
  for (const Dimension& dimension : dimensions_) {
    const uint64_t stride = std::abs(dimension.stride);
    if (stride < kCacheLineBytes) {
      if (plane_size == span_size_ || stride < span_size_) return;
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

std::byte* StridedArray::GetSpanAddress(uint64_t span_index) const {
  int64_t offset = 0;
  for (const Dimension& dimension : dimensions_) {
    offset += static_cast<int64_t>(span_index % dimension.length) * dimension.stride;
    span_index /= dimension.length;
  }
  return data_ + offset;
}

template <typename Function>
void StridedArray::ForEachRow(uint64_t offset, uint64_t begin, uint64_t end,
                              Function copy_spans) const {
  const Dimension row = dimensions_.empty() ? Dimension{.length = 1} : dimensions_.front();
  for (uint64_t position = begin; position < end;) {
    const uint64_t span_index = (offset + position) / span_size_;
    const uint64_t offset_in_span = (offset + position) % span_size_;
    const uint64_t span_size = std::min(span_size_ - offset_in_span, end - position);
    const uint64_t span_count =
        span_size < span_size_
            ? 1
            : std::min(row.length - span_index % row.length, (end - position) / span_size_);
    copy_spans(GetSpanAddress(span_index) + offset_in_span, row.stride, position, span_size,
               span_count);
    position += span_size * span_count;
  }
}

template <typename RowFunction, typename MatrixFunction>
void StridedArray::ForEachBlock(uint64_t offset, uint64_t size, RowFunction copy_spans,
                                MatrixFunction copy_matrix) const {
  if (plane_size_ == 0 || size < 2 * plane_size_) return ForEachRow(offset, 0, size, copy_spans);
  const uint64_t first_span_index = DivideRoundingUp(offset, span_size_);
  const uint64_t end_span_index = (offset + size) / span_size_;
  ForEachRow(offset, 0, first_span_index * span_size_ - offset, copy_spans);
  ForEachRow(offset, end_span_index * span_size_ - offset, size, copy_spans);

  const Dimension& row = dimensions_.front();
  const uint64_t spans_per_plane = plane_size_ / span_size_;
  const uint64_t end_start_index = first_span_index + spans_per_plane;
  for (uint64_t start_index = first_span_index; start_index < end_start_index;) {
    // These spans are in one row, and the range has each of them in the same number of planes.
    const uint64_t span_count =
        std::min({end_start_index - start_index, row.length - start_index % row.length,
                  (end_span_index - start_index - 1) % spans_per_plane + 1});
    for (uint64_t index = start_index; index < end_span_index;) {
      const uint64_t plane_count =
          std::min(DivideRoundingUp(end_span_index - index, spans_per_plane),
                   planes_.length - index / spans_per_plane % planes_.length);
      copy_matrix(GetSpanAddress(index), row.stride, index * span_size_ - offset, span_count,
                  plane_count);
      index += plane_count * spans_per_plane;
    }
    start_index += span_count;
  }
}

void StridedArray::Read(uint64_t offset, MutableByteView destination) const {
  ForEachBlock(
      offset, destination.size(),
      [&](const std::byte* address, int64_t stride, uint64_t position, int64_t span_size,
          uint64_t span_count) {
        CopyElements(&destination[position], span_size, address, stride, span_size, span_count);
      },
      [&](const std::byte* address, int64_t stride, uint64_t position, uint64_t span_count,
          uint64_t plane_count) {
        CopyMatrix({&destination[position], static_cast<int64_t>(span_size_),
                    static_cast<int64_t>(plane_size_)},
                   {address, stride, planes_.stride}, {span_count, plane_count, span_size_});
      });
}

void StridedArray::Write(uint64_t offset, ByteView source) const {
  ForEachBlock(
      offset, source.size(),
      [&](std::byte* address, int64_t stride, uint64_t position, int64_t span_size,
          uint64_t span_count) {
        CopyElements(address, stride, &source[position], span_size, span_size, span_count);
      },
      [&](std::byte* address, int64_t stride, uint64_t position, uint64_t span_count,
          uint64_t plane_count) {
        CopyMatrix({address, planes_.stride, stride},
                   {&source[position], static_cast<int64_t>(plane_size_),
                    static_cast<int64_t>(span_size_)},
                   {plane_count, span_count, span_size_});
      });
}

}  // namespace rostrum::client
