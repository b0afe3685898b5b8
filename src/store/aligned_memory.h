#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace rostrum {

// The alignment of offsets, lengths and memory in direct I/O. It is part of the spill file format.
inline constexpr uint64_t kSectorBytes = 4 * kKiB;

// An anonymous mapping. Its pages are zero, take RAM once they are touched, and go back to the
// kernel on destruction.
class AlignedMemory {
 public:
  explicit AlignedMemory(uint64_t size, uint64_t alignment = kSectorBytes);
  AlignedMemory(const AlignedMemory&) = delete;
  AlignedMemory& operator=(const AlignedMemory&) = delete;
  ~AlignedMemory();

  MutableByteView bytes() const { return bytes_; }

 private:
  uint64_t mapping_size_;
  void* mapping_;
  MutableByteView bytes_;
};

}  // namespace rostrum
