#include "client/memory/matrix_copy.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <type_traits>
#include <utility>

namespace rostrum::client {
namespace {

// A tile fits in the L1 cache.
constexpr uint64_t kTileRowCount = 128;
// Hardware prefetchers do not follow short rows that are pages apart.
constexpr uint64_t kPrefetchRowCount = 16;
// Every x86-64 and ARM64 processor has vectors of this size.
constexpr size_t kVectorBytes = 16;

void PrefetchBytes(const std::byte* data, uint64_t size) {
  for (uint64_t offset = 0; offset < size; offset += kCacheLineBytes) {
    __builtin_prefetch(data + offset);
  }
  __builtin_prefetch(data + size - 1);
}

// Transposes a square whose rows are one vector each. Interleaving the upper half of the rows with
// the lower half rotates the bits of an element's index by one, and a transposition rotates them by
// half their number.
template <typename Element, size_t... kIndexes>
void TransposeSquare(std::byte* destination, int64_t destination_stride, const std::byte* source,
                     std::index_sequence<kIndexes...> /*indexes*/) {
  constexpr size_t kSide = sizeof...(kIndexes);
  using Vector [[gnu::vector_size(kVectorBytes)]] = Element;
  struct Row {
    Vector elements;
  };
  std::array<Row, kSide> rows;
  (std::memcpy(&rows[kIndexes], source + kIndexes * kTileRowBytes, kVectorBytes), ...);
#pragma GCC unroll 4
  for (size_t rotation = 1; rotation < kSide; rotation *= 2) {
    const std::array<Row, kSide> previous_rows = {rows[kIndexes]...};
#pragma GCC unroll 8
    for (size_t i = 0; i < kSide / 2; ++i) {
      const Vector upper = previous_rows[i].elements;
      const Vector lower = previous_rows[i + kSide / 2].elements;
      rows[2 * i].elements =
          __builtin_shufflevector(upper, lower, (kIndexes / 2 + kIndexes % 2 * kSide)...);
      rows[2 * i + 1].elements =
          __builtin_shufflevector(upper, lower, ((kSide + kIndexes) / 2 + kIndexes % 2 * kSide)...);
    }
  }
  (std::memcpy(destination + int64_t{kIndexes} * destination_stride, &rows[kIndexes], kVectorBytes),
   ...);
}

// Transposes the whole squares of `tile`, and returns the shape that they cover.
template <typename Element>
MatrixShape TransposeSquares(StridedMatrix<std::byte> destination,
                             StridedMatrix<const std::byte> tile, MatrixShape shape) {
  constexpr size_t kSide = kVectorBytes / sizeof(Element);
  shape.row_count -= shape.row_count % kSide;
  shape.column_count -= shape.column_count % kSide;
  if (shape.row_count == 0) return {};
  for (uint64_t column = 0, prefetched_count = 0; column < shape.column_count; column += kSide) {
    while (prefetched_count < std::min(column + 2 * kSide, shape.column_count)) {
      PrefetchBytes(destination.GetAddress(0, prefetched_count++),
                    shape.row_count * sizeof(Element));
    }
    for (uint64_t row = 0; row < shape.row_count; row += kSide) {
      TransposeSquare<Element>(destination.GetAddress(row, column), destination.column_stride,
                               tile.GetAddress(row, column), std::make_index_sequence<kSide>());
    }
  }
  return shape;
}

// The inner loop runs along the longer side.
void CopyElementwise(StridedMatrix<std::byte> destination, StridedMatrix<const std::byte> source,
                     MatrixShape shape) {
  if (shape.row_count < shape.column_count) {
    std::swap(shape.row_count, shape.column_count);
    std::swap(destination.row_stride, destination.column_stride);
    std::swap(source.row_stride, source.column_stride);
  }
  for (uint64_t column = 0; column < shape.column_count; ++column) {
    CopyElements(destination.GetAddress(0, column), destination.row_stride,
                 source.GetAddress(0, column), source.row_stride, shape.element_size,
                 shape.row_count);
  }
}

// The rows are gathered first, because with a stride that is a power of two, they would evict each
// other from the cache between the reads of their columns.
void CopyTile(StridedMatrix<std::byte> destination, StridedMatrix<const std::byte> source,
              MatrixShape shape) {
  const auto [row_count, column_count, element_size] = shape;
  const auto dense_stride = static_cast<int64_t>(element_size);
  alignas(kCacheLineBytes) std::array<std::byte, kTileRowCount * kTileRowBytes> buffer;
  for (uint64_t row = 0, prefetched_count = 0; row < row_count; ++row) {
    while (source.column_stride > 0 &&
           prefetched_count < std::min(row + kPrefetchRowCount, row_count)) {
      PrefetchBytes(source.GetAddress(prefetched_count++, 0), column_count * element_size);
    }
    CopyElements(&buffer[row * kTileRowBytes], dense_stride, source.GetAddress(row, 0),
                 source.column_stride, element_size, column_count);
  }

  const StridedMatrix<const std::byte> tile{buffer.data(), kTileRowBytes, dense_stride};
  MatrixShape copied;
  if (destination.row_stride == dense_stride) {
    if (element_size == 1) copied = TransposeSquares<uint8_t>(destination, tile, shape);
    if (element_size == 2) copied = TransposeSquares<uint16_t>(destination, tile, shape);
    if (element_size == 4) copied = TransposeSquares<uint32_t>(destination, tile, shape);
    if (element_size == 8) copied = TransposeSquares<uint64_t>(destination, tile, shape);
  }
  if (const uint64_t row = copied.row_count; row < row_count) {
    CopyElementwise(destination.GetSubmatrix(row, 0), tile.GetSubmatrix(row, 0),
                    {row_count - row, copied.column_count, element_size});
  }
  if (const uint64_t column = copied.column_count; column < column_count) {
    CopyElementwise(destination.GetSubmatrix(0, column), tile.GetSubmatrix(0, column),
                    {row_count, column_count - column, element_size});
  }
}

}  // namespace

void CopyElements(std::byte* destination, int64_t destination_stride, const std::byte* source,
                  int64_t source_stride, uint64_t element_size, uint64_t element_count) {
  if (source_stride == destination_stride && source_stride == static_cast<int64_t>(element_size)) {
    std::memcpy(destination, source, element_size * element_count);
    return;
  }
  const auto copy_with_size = [&](auto size) {
    for (int64_t i = 0; i < static_cast<int64_t>(element_count); ++i) {
      std::memcpy(destination + i * destination_stride, source + i * source_stride, size);
    }
  };
  // A constant size turns memcpy into one load and one store.
  switch (element_size) {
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
      return copy_with_size(element_size);
  }
}

void CopyMatrix(StridedMatrix<std::byte> destination, StridedMatrix<const std::byte> source,
                MatrixShape shape) {
  const uint64_t tile_column_count = kTileRowBytes / shape.element_size;
  for (uint64_t row = 0; row < shape.row_count; row += kTileRowCount) {
    for (uint64_t column = 0; column < shape.column_count; column += tile_column_count) {
      CopyTile(destination.GetSubmatrix(row, column), source.GetSubmatrix(row, column),
               {std::min(kTileRowCount, shape.row_count - row),
                std::min(tile_column_count, shape.column_count - column), shape.element_size});
    }
  }
}

}  // namespace rostrum::client
