#include "adios2_engine/memory_box.h"

#include <algorithm>
#include <stdexcept>

namespace rostrum::adios2_engine {

std::string FormatDimensions(const adios2::Dims& dimensions) {
  std::string text;
  for (const size_t length : dimensions)
    text += (text.empty() ? "" : ", ") + std::to_string(length);
  return "(" + text + ")";
}

bool IsBoxWithin(const adios2::Dims& start, const adios2::Dims& count, const adios2::Dims& shape) {
  if (start.size() != shape.size() || count.size() != shape.size()) return false;
  for (size_t axis = 0; axis < shape.size(); ++axis) {
    if (start[axis] > shape[axis] || count[axis] > shape[axis] - start[axis]) return false;
  }
  return true;
}

MemoryBox MemoryBox::Select(const void* data, size_t element_size, const adios2::Dims& count,
                            const adios2::Dims& memory_start, const adios2::Dims& memory_count) {
  MemoryBox array{static_cast<char*>(const_cast<void*>(data)), element_size,
                  memory_count.empty() ? count : memory_count};
  array.strides.resize(array.count.size());
  size_t stride = element_size;
  for (size_t axis = array.count.size(); axis-- > 0; stride *= array.count[axis]) {
    array.strides[axis] = stride;
  }
  if (memory_count.empty()) return array;
  if (IsBoxWithin(memory_start, count, memory_count)) return array.SelectPart(memory_start, count);
  throw std::invalid_argument("rostrum: count " + FormatDimensions(count) + " from memory start " +
                              FormatDimensions(memory_start) + " exceeds memory count " +
                              FormatDimensions(memory_count));
}

MemoryBox MemoryBox::SelectPart(const adios2::Dims& start, const adios2::Dims& part_count) const {
  MemoryBox part{data, element_size, part_count, strides};
  for (size_t axis = 0; axis < count.size(); ++axis) part.data += start[axis] * strides[axis];
  return part;
}

size_t MemoryBox::CountBytes() const {
  size_t byte_count = element_size;
  for (const size_t length : count) byte_count *= length;
  return byte_count;
}

void MemoryBox::CopyTo(char* destination) const {
  VisitRows([&](const char* row, size_t length) {
    destination = std::copy_n(row, length * element_size, destination);
  });
}

rostrum_array MemoryBox::Describe(const char* name, const char* dtype) const {
  return {name, dtype, element_size, count.size(), count.data(), strides.data(), data, 0};
}

}  // namespace rostrum::adios2_engine
