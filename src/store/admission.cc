#include "store/admission.h"

#include <algorithm>
#include <numeric>

namespace rostrum {
namespace {

// Returns what a repair leaves to the smaller stream `other`.
uint64_t GetMinRepairReserve(CopyPurpose purpose, uint64_t size, uint64_t stream_bytes,
                             const StreamShare& other) {
  using enum CopyPurpose;
  if (purpose == kForcedRegeneration) return 0;
  if (purpose == kRestoration)
    return GetRequiredReserve(purpose, size, SubtractSaturating(other.byte_count, size));
  const uint64_t output_size = std::max(size, other.object_size);
  const uint64_t output_reserve =
      GetRequiredReserve(kPut, output_size, other.byte_count) + output_size;
  if (purpose == kAwaitedRegeneration) return output_reserve;
  return std::max(output_reserve + size, GetRequiredReserve(kRegeneration, size, stream_bytes));
}

}  // namespace

uint64_t GetRequiredReserve(CopyPurpose purpose, uint64_t size, uint64_t stream_bytes) {
  // A single stream stops at 8/9 of the capacity. On a node that holds few objects the remainder,
  // which is split between two tiers, would fit none, so the stream leaves up to three of its own
  // size, but at most a quarter of the capacity.
  const uint64_t reserve = std::max(stream_bytes / 8, std::min(3 * size, stream_bytes / 3));
  // Even a stream of new names, all of which count as lagging, leaves capacity for the next stage.
  const uint64_t min_reserve = std::max(stream_bytes / 16, std::min(2 * size, stream_bytes / 4));
  const uint64_t repair_reserve = std::midpoint(min_reserve, reserve);
  const uint64_t next_stage_reserve = min_reserve / 2;
  switch (purpose) {
    case CopyPurpose::kForcedRegeneration:
      return 0;
    case CopyPurpose::kAwaitedRegeneration:
      // The next stage's earlier outputs may have taken part of its reserve.
      return std::max(stream_bytes / 64, std::min(size, stream_bytes / 8));
    case CopyPurpose::kReplacingPut:
      // Its stream does not grow, so it needs less than what a much smaller stream leaves free.
      return stream_bytes / 128;
    case CopyPurpose::kRestoration:
      return next_stage_reserve / 2;
    case CopyPurpose::kRegeneration:
      return std::min(next_stage_reserve + std::max(size, min_reserve / 8), repair_reserve);
    case CopyPurpose::kConversion:
      return 2 * reserve;
    case CopyPurpose::kLaggingPut:
      return min_reserve;
    case CopyPurpose::kRepair:
      return repair_reserve;
    case CopyPurpose::kLaggingRepair:
      return min_reserve - min_reserve / 4;
    default:
      return reserve;
  }
}

uint64_t GetRepairReserve(CopyPurpose purpose, uint64_t size, uint64_t stream_bytes,
                          std::vector<StreamShare> all_streams) {
  std::ranges::stable_sort(all_streams, std::greater(), &StreamShare::byte_count);
  uint64_t reserve = GetRequiredReserve(purpose, size, stream_bytes);
  for (const StreamShare& other : all_streams) {
    if (other.byte_count >= stream_bytes) continue;
    reserve = std::max(SubtractSaturating(reserve, other.byte_count),
                       GetMinRepairReserve(purpose, size, stream_bytes, other));
  }
  return reserve;
}

}  // namespace rostrum
