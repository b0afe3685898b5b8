#include "client/object_memory.h"

#include <algorithm>

#include "base/checksum.h"

namespace rostrum::client {

void ObjectMemory::AddSegment(uint64_t offset, StridedArray array) {
  if (array.size() > 0) segments_.push_back({offset, std::move(array)});
}

std::span<const ObjectMemory::Segment> ObjectMemory::FindSegments(uint64_t offset,
                                                                  uint64_t size) const {
  return {std::ranges::upper_bound(segments_, offset, {}, &Segment::GetEnd),
          std::ranges::lower_bound(segments_, offset + size, {}, &Segment::offset)};
}

MutableByteView ObjectMemory::FindContiguousRange(uint64_t offset, uint64_t size) const {
  const std::span<const Segment> segments = FindSegments(offset, size);
  if (segments.empty()) return {};
  const Segment& segment = segments.front();
  std::byte* data = segment.array.GetContiguousData();
  if (data == nullptr || offset < segment.offset || offset + size > segment.GetEnd()) return {};
  return {data + (offset - segment.offset), size};
}

uint64_t ObjectMemory::ReadWithChecksum(uint64_t offset, MutableByteView destination) const {
  uint64_t position = offset;
  for (const Segment& segment : FindSegments(offset, destination.size())) {
    const uint64_t begin = std::max(offset, segment.offset);
    const uint64_t end = std::min(offset + destination.size(), segment.GetEnd());
    std::ranges::fill(destination.subspan(position - offset, begin - position), std::byte{0});
    segment.array.Read(begin - segment.offset, destination.subspan(begin - offset, end - begin));
    position = end;
  }
  std::ranges::fill(destination.subspan(position - offset), std::byte{0});
  return ComputeChecksum(destination);
}

void ObjectMemory::Write(uint64_t offset, ByteView source) const {
  for (const Segment& segment : FindSegments(offset, source.size())) {
    const uint64_t begin = std::max(offset, segment.offset);
    const uint64_t end = std::min(offset + source.size(), segment.GetEnd());
    segment.array.Write(begin - segment.offset, source.subspan(begin - offset, end - begin));
  }
}

}  // namespace rostrum::client
