#pragma once

#include <adios2/common/ADIOSTypes.h>

#include <cstdint>
#include <string>
#include <vector>

#include "rostrum/c.h"

namespace rostrum::adios2_engine {

// Converts between the order of a program's dimensions and the stored order, which is row-major.
inline adios2::Dims ConvertOrder(const adios2::Dims& dimensions, bool is_column_major) {
  return is_column_major ? adios2::Dims(dimensions.rbegin(), dimensions.rend()) : dimensions;
}

// Formats as "(1, 2, 3)".
std::string FormatDimensions(const adios2::Dims& dimensions);

// Whether the box lies within `shape`, and has as many dimensions.
bool IsBoxWithin(const adios2::Dims& start, const adios2::Dims& count, const adios2::Dims& shape);

// A box in a program's row-major array. It has at least one dimension.
struct MemoryBox {
  // The box has `count` elements from `memory_start` in the array at `data`, whose shape is
  // `memory_count`. If those two are empty, it is the whole array.
  static MemoryBox Select(const void* data, size_t element_size, const adios2::Dims& count,
                          const adios2::Dims& memory_start, const adios2::Dims& memory_count);

  MemoryBox SelectPart(const adios2::Dims& start, const adios2::Dims& part_count) const;
  size_t CountBytes() const;
  // Stores the elements contiguously.
  void CopyTo(char* destination) const;
  // The result points to this object and to its arguments.
  rostrum_array Describe(const char* name, const char* dtype) const;

  // Calls `function` with the address and the element count of each contiguous row.
  template <typename Function>
  void VisitRows(const Function& function) const {
    if (CountBytes() == 0) return;
    size_t outer_axis_count = count.size();
    size_t length = 1;
    while (outer_axis_count > 0 &&
           static_cast<size_t>(strides[outer_axis_count - 1]) == length * element_size) {
      length *= count[--outer_axis_count];
    }
    adios2::Dims index(outer_axis_count);
    for (char* row = data;;) {
      function(row, length);
      size_t axis = outer_axis_count;
      for (; axis > 0 && ++index[axis - 1] == count[axis - 1]; --axis) {
        index[axis - 1] = 0;
        row -= strides[axis - 1] * (count[axis - 1] - 1);
      }
      if (axis == 0) return;
      row += strides[axis - 1];
    }
  }

  char* data = nullptr;
  size_t element_size = 0;
  adios2::Dims count;
  std::vector<int64_t> strides;  // In bytes.
};

}  // namespace rostrum::adios2_engine
