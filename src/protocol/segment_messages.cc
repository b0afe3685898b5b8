#include "protocol/segment_messages.h"

#include <algorithm>

namespace rostrum {
namespace {

// A segment of an object as large as the arena takes a quarter of the readers' reserve.
constexpr uint64_t kMaxSegmentCount = 32;

}  // namespace

// Each segment has a full chunk, and is too large to be inline.
uint32_t CountSegments(const ObjectDescriptor& object) {
  if (object.size < kMinRelayedBytes) return 0;
  const uint64_t min_segment_bytes = std::max<uint64_t>(object.chunk_size, 2 * kMaxInlineBytes);
  return std::min(object.size / min_segment_bytes, kMaxSegmentCount);
}

ObjectSegment GetSegment(const ObjectDescriptor& object, uint32_t segment_index) {
  const uint32_t segment_count = CountSegments(object);
  const uint64_t full_chunk_count = object.size / object.chunk_size;
  const auto get_offset = [&](uint32_t index) {
    return index >= segment_count ? object.size
                                  : object.GetChunkOffset(full_chunk_count * index / segment_count);
  };
  ObjectSegment segment{object,
                        static_cast<uint32_t>(get_offset(segment_index) / object.chunk_size)};
  segment.descriptor.id.origin = MixBits(MixBits(object.id.origin) + segment_index + 1);
  segment.descriptor.size = get_offset(segment_index + 1) - get_offset(segment_index);
  return segment;
}

}  // namespace rostrum
