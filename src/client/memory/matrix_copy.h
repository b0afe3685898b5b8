// Copies between strided layouts.
#pragma once

#include <cstddef>
#include <cstdint>

namespace rostrum::client {

inline constexpr uint64_t kCacheLineBytes = 64;
// CopyMatrix reads this much of a source row at a time.
inline constexpr uint64_t kTileRowBytes = 256;

template <typename Byte>
struct StridedMatrix {
  Byte* data = nullptr;
  int64_t row_stride = 0;
  int64_t column_stride = 0;

  StridedMatrix GetSubmatrix(uint64_t row, uint64_t column) const {
    return {GetAddress(row, column), row_stride, column_stride};
  }
  Byte* GetAddress(uint64_t row, uint64_t column) const {
    return data +
           (static_cast<int64_t>(row) * row_stride + static_cast<int64_t>(column) * column_stride);
  }
};

struct MatrixShape {
  uint64_t row_count = 0;
  uint64_t column_count = 0;
  uint64_t element_size = 0;  // At most kTileRowBytes.
};

void CopyElements(std::byte* destination, int64_t destination_stride, const std::byte* source,
                  int64_t source_stride, uint64_t element_size, uint64_t element_count);

// Accepts any strides, and is fast from a row-major `source` to a column-major `destination`.
void CopyMatrix(StridedMatrix<std::byte> destination, StridedMatrix<const std::byte> source,
                MatrixShape shape);

}  // namespace rostrum::client
