#include "client/memory/object_memory.h"

#include <algorithm>

#include "base/checksum.h"

namespace rostrum::client {

namespace {

uint64_t WritePadding(MutableByteView padding, uint64_t prefix_checksum) {
  std::ranges::fill(padding, std::byte{0});
  return ComputeChecksum(padding, prefix_checksum);
}

}  // namespace

void ObjectMemory::AddSegment(uint64_t offset, StridedArray array) {
  if (array.size() > 0) segments_.push_back({offset, std::move(array)});
}

std::span<const ObjectMemory::Segment> ObjectMemory::FindSegments(uint64_t offset,
                                                                  uint64_t size) const {
  return {std::ranges::upper_bound(segments_, offset, {}, &Segment::GetEnd),
          std::ranges::lower_bound(segments_, offset + size, {}, &Segment::offset)};
}

uint32_t ObjectMemory::GetEfficientChunkCount(const ObjectDescriptor& object) const {
  // Enough to occupy every thread, and to overlap the copy with the transfer.
  constexpr uint32_t kMinBatchCount = 16;
  uint64_t size = 0;
  for (const Segment& segment : segments_) {
    size = std::max(size, segment.array.GetEfficientCopySize());
  }
  return std::max<uint64_t>(1, std::min(size / object.chunk_size,
                                        DivideRoundingUp(object.GetChunkCount(), kMinBatchCount)));
}

MutableByteView ObjectMemory::FindContiguousRange(uint64_t offset, uint64_t size) const {
  const std::span<const Segment> segments = FindSegments(offset, size);
  if (segments.empty()) return {};
  const Segment& segment = segments.front();
  std::byte* data = segment.array.GetContiguousData();
  if (data == nullptr || offset < segment.offset || offset + size > segment.GetEnd()) return {};
  return {data + (offset - segment.offset), size};
}

uint64_t ObjectMemory::ReadWithChecksum(uint64_t offset, MutableByteView destination,
                                        StoreMode mode) const {
  uint64_t checksum = 0;
  uint64_t position = offset;
  for (const Segment& segment : FindSegments(offset, destination.size())) {
    const uint64_t begin = std::max(offset, segment.offset);
    const uint64_t end = std::min(offset + destination.size(), segment.GetEnd());
    checksum = WritePadding(destination.subspan(position - offset, begin - position), checksum);
    const MutableByteView part = destination.subspan(begin - offset, end - begin);
    if (const std::byte* data = segment.array.GetContiguousData()) {
      checksum =
          CopyWithChecksum({data + (begin - segment.offset), part.size()}, part, mode, checksum);
    } else {
      segment.array.Read(begin - segment.offset, part);
      checksum = ComputeChecksum(part, checksum);
    }
    position = end;
  }
  return WritePadding(destination.subspan(position - offset), checksum);
}

void ObjectMemory::Read(uint64_t offset, MutableByteView destination) const {
  uint64_t position = offset;
  for (const Segment& segment : FindSegments(offset, destination.size())) {
    const uint64_t begin = std::max(offset, segment.offset);
    std::ranges::fill(destination.subspan(position - offset, begin - position), std::byte{0});
    position = std::min(offset + destination.size(), segment.GetEnd());
    segment.array.Read(begin - segment.offset,
                       destination.subspan(begin - offset, position - begin));
  }
  std::ranges::fill(destination.subspan(position - offset), std::byte{0});
}

void ObjectMemory::Write(uint64_t offset, ByteView source) const {
  for (const Segment& segment : FindSegments(offset, source.size())) {
    const uint64_t begin = std::max(offset, segment.offset);
    const uint64_t end = std::min(offset + source.size(), segment.GetEnd());
    segment.array.Write(begin - segment.offset, source.subspan(begin - offset, end - begin));
  }
}

}  // namespace rostrum::client
