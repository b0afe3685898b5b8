#include "protocol/byte_selection.h"

#include <algorithm>
#include <cstring>
#include <ranges>

#include "base/errors.h"

namespace rostrum {
namespace {

constexpr size_t kMaxSelectionAxisCount = 64;

// With a constant `span_size`, the compiler replaces memcpy with one load and one store.
template <typename Size>
void GatherSpans(const std::byte* source, uint64_t stride, Size span_size, uint64_t span_count,
                 std::byte* destination) {
  for (uint64_t index = 0; index < span_count; ++index) {
    std::memcpy(destination + index * span_size, source + index * stride, span_size);
  }
}

}  // namespace

void ByteSelection::AddOuterAxis(uint64_t count, uint64_t stride) {
  if (count == 1) return;
  if (axes.empty() && stride == span_size) {
    span_size *= count;
  } else if (!axes.empty() && stride == axes.back().stride * axes.back().count) {
    axes.back().count *= count;
  } else {
    axes.push_back({count, stride});
  }
}

Status ByteSelection::Validate(uint64_t object_size) const {
  uint64_t extent = span_size;
  bool is_valid = span_size > 0 && axes.size() <= kMaxSelectionAxisCount;
  for (const auto& [count, stride] : axes) {
    uint64_t last_offset = 0;
    is_valid = is_valid && count > 0 && stride >= extent &&
               !__builtin_mul_overflow(count - 1, stride, &last_offset) &&
               !__builtin_add_overflow(extent, last_offset, &extent);
  }
  if (is_valid && offset <= object_size && extent <= object_size - offset) return {};
  return MakeError(
      ErrorCode::kInvalidArgument,
      "the selection with offset {}, run_size {} and {} axes is not an ordered part of "
      "an object of {} bytes",
      offset, span_size, axes.size(), object_size);
}

uint64_t ByteSelection::GetSize() const {
  uint64_t size = span_size;
  for (const Axis& axis : axes) size *= axis.count;
  return size;
}

uint64_t ByteSelection::GetObjectOffset(uint64_t position) const {
  uint64_t object_offset = offset + position % span_size;
  uint64_t index = position / span_size;
  for (const auto& [count, stride] : axes) {
    object_offset += index % count * stride;
    index /= count;
  }
  return object_offset;
}

uint64_t ByteSelection::FindPosition(uint64_t object_offset) const {
  uint64_t distance = SubtractSaturating(object_offset, offset);
  uint64_t span_index = 0;
  for (const auto& [count, stride] : std::views::reverse(axes)) {
    const uint64_t index = std::min(distance / stride, count - 1);
    span_index = span_index * count + index;
    distance -= index * stride;
  }
  return span_index * span_size + std::min(distance, span_size);
}

void ByteSelection::GatherBytes(uint64_t position, ByteView source, uint64_t source_offset,
                                MutableByteView destination) const {
  while (!destination.empty()) {
    const std::byte* first_byte = source.data() + (GetObjectOffset(position) - source_offset);
    uint64_t size = std::min<uint64_t>(span_size - position % span_size, destination.size());
    if (size < span_size || axes.empty()) {
      std::memcpy(destination.data(), first_byte, size);
    } else {
      const auto [count, stride] = axes.front();
      const uint64_t span_count =
          std::min(count - position / span_size % count, destination.size() / span_size);
      if (span_size == 4) {
        GatherSpans(first_byte, stride, std::integral_constant<size_t, 4>(), span_count,
                    destination.data());
      } else if (span_size == 8) {
        GatherSpans(first_byte, stride, std::integral_constant<size_t, 8>(), span_count,
                    destination.data());
      } else {
        GatherSpans(first_byte, stride, span_size, span_count, destination.data());
      }
      size = span_count * span_size;
    }
    position += size;
    destination = destination.subspan(size);
  }
}

}  // namespace rostrum
