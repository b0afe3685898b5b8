#include "store/admission.h"

#include <algorithm>

namespace rostrum {

uint64_t GetRequiredReserve(CopyPurpose purpose, uint64_t size, uint64_t stream_bytes) {
  // A single stream stops at 8/9 of the capacity. On a node that holds few objects the remainder,
  // which is split between two tiers, would fit none, so the stream leaves up to three of its own
  // size, but at most a quarter of the capacity.
  const uint64_t reserve = std::max(stream_bytes / 8, std::min(3 * size, stream_bytes / 3));
  switch (purpose) {
    case CopyPurpose::kLaggingPut:
      return reserve / 4;
    case CopyPurpose::kRepair:
      return reserve / 2;
    default:
      return reserve;
  }
}

}  // namespace rostrum
