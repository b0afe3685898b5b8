#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/checksum_copy.h"
#include "client/memory/strided_array.h"
#include "protocol/records.h"

namespace rostrum::client {

// Maps the stored bytes of an object to memory in this process: the caller's arrays, extents of the
// arena, or a private buffer. Bytes that no segment covers read as zero and ignore writes.
class ObjectMemory {
 public:
  ObjectMemory() = default;
  explicit ObjectMemory(ByteView bytes) { AddSegment(0, StridedArray(bytes)); }

  // Segments are added in increasing order of `offset`, and do not overlap.
  void AddSegment(uint64_t offset, StridedArray array);
  // Keeps `owner` alive as long as any copy of this object.
  void SetOwner(std::shared_ptr<const void> owner) { owner_ = std::move(owner); }
  const std::shared_ptr<const void>& owner() const { return owner_; }

  bool IsEmpty() const { return segments_.empty(); }
  // Returns how many chunks of `object` one Read or Write should cover. It exceeds 1 if a segment
  // is a transposed array with large planes.
  uint32_t GetEfficientChunkCount(const ObjectDescriptor& object) const;

  // Returns the memory of a range, or an empty view if the range is not contiguous.
  MutableByteView FindContiguousRange(uint64_t offset, uint64_t size) const;

  // Returns the checksum of the bytes that `destination` received, even if the source is modified
  // concurrently.
  uint64_t ReadWithChecksum(uint64_t offset, MutableByteView destination,
                            StoreMode mode = StoreMode::kCached) const;
  void Read(uint64_t offset, MutableByteView destination) const;
  void Write(uint64_t offset, ByteView source) const;

 private:
  struct Segment {
    uint64_t offset;
    StridedArray array;

    uint64_t GetEnd() const { return offset + array.size(); }
  };

  std::span<const Segment> FindSegments(uint64_t offset, uint64_t size) const;

  std::vector<Segment> segments_;
  std::shared_ptr<const void> owner_;
};

}  // namespace rostrum::client
