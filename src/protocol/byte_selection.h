#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "rostrum/status.h"

namespace rostrum {

// Some of an object's stored bytes: spans of equal size at regular distances, in increasing order
// of their offsets. A *position* is an index into the concatenation of the spans.
struct ByteSelection {
  struct Axis {
    uint64_t count = 0;
    uint64_t stride = 0;  // At least the extent of everything inside this axis.
  };

  uint64_t offset = 0;  // Of the first span.
  uint64_t span_size = 0;
  std::vector<Axis> axes;  // Innermost first. None for a single span.

  // Repeats the selection `count` times, `stride` bytes apart.
  void AddOuterAxis(uint64_t count, uint64_t stride);

  // Fails with kInvalidArgument unless the spans are ordered, not empty, and within `object_size`.
  // The other methods require that.
  Status Validate(uint64_t object_size) const;
  uint64_t GetSize() const;
  uint64_t GetObjectOffset(uint64_t position) const;
  // Returns the first position whose offset in the object is at least `object_offset`.
  uint64_t FindPosition(uint64_t object_offset) const;
  // Copies the bytes from `position` on to `destination`. `source` has them all, and starts at
  // `source_offset` in the object.
  void GatherBytes(uint64_t position, ByteView source, uint64_t source_offset,
                   MutableByteView destination) const;
};

}  // namespace rostrum
