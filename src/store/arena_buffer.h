#pragma once

#include <optional>
#include <vector>

#include "protocol/records.h"

namespace rostrum {

// The arena memory of one copy. A reference is a pin: the memory is reused only after the last
// reference, on any thread, is gone.
class ArenaBuffer {
 public:
  virtual ~ArenaBuffer() = default;

  // Differs between any two buffers of one arena, also if they have the same extents.
  virtual uint64_t GetAllocationNumber() const = 0;
  // The object is the concatenation of the extents, and no chunk spans two of them.
  virtual const std::vector<Extent>& GetExtents() const = 0;
  virtual MutableByteView GetChunk(uint32_t index) const = 0;
  // The offset of the chunk in the memfd. Empty if the arena is private memory.
  virtual std::optional<uint64_t> GetChunkFileOffset(uint32_t index) const = 0;
};

}  // namespace rostrum
