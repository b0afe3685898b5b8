#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "rostrum/object.h"

namespace rostrum::client {

// The memory of an array with any strides, addressed by byte offset in C order.
class StridedArray {
 public:
  explicit StridedArray(ByteView bytes);
  // Requires an array that EncodePayload accepts.
  explicit StridedArray(const ArrayView& array);

  uint64_t size() const { return size_; }
  // Returns the first byte, or null if the array is not C-contiguous.
  std::byte* GetContiguousData() const { return dimensions_.empty() ? data_ : nullptr; }

  // A read or write of fewer bytes uses only a part of the cache lines that it loads.
  uint64_t GetEfficientCopySize() const;

  void Read(uint64_t offset, MutableByteView destination) const;
  // Requires that the array's memory is writable.
  void Write(uint64_t offset, ByteView source) const;

 private:
  struct Dimension {
    uint64_t length = 0;
    int64_t stride = 0;
  };

  void DetectTransposition();
  std::byte* GetSpanAddress(uint64_t span_index) const;
  // Calls `copy_spans(address, stride, position, span_size, span_count)` for the positions `begin`
  // to `end` after `offset`, once for each row of the innermost dimension.
  template <typename Function>
  void ForEachRow(uint64_t offset, uint64_t begin, uint64_t end, Function copy_spans) const;
  // Like ForEachRow for positions 0 to `size`. If the array is transposed, it passes the same spans
  // of consecutive planes to `copy_matrix(address, stride, position, span_count, plane_count)`.
  template <typename RowFunction, typename MatrixFunction>
  void ForEachBlock(uint64_t offset, uint64_t size, RowFunction copy_spans,
                    MatrixFunction copy_matrix) const;

  std::byte* data_;
  uint64_t size_;
  uint64_t span_size_;                 // The array consists of contiguous spans of this size.
  std::vector<Dimension> dimensions_;  // They index the spans, innermost first.
  // If the array is transposed, spans that are `plane_size_` apart in C order share a cache line.
  uint64_t plane_size_ = 0;
  Dimension planes_;  // The dimension along which they do.
};

}  // namespace rostrum::client
