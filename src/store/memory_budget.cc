#include "store/memory_budget.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/errors.h"
#include "base/units.h"

namespace rostrum {
namespace {

constexpr uint64_t kMinOverheadBytes = 24 * kMiB;
constexpr uint64_t kBytesPerCopy = 700;
// A shard's log, and the rows that change during a snapshot, can take as much as its state again.
constexpr uint64_t kShardPeakFactor = 2;
constexpr uint32_t kMaxVoterCount = 20;  // Of the default shards. Further nodes hold no shard.

}  // namespace

Result<MemoryBudget> ComputeMemoryBudget(const MemoryLimit& limit, uint64_t ram_bytes,
                                         uint64_t max_copy_count, uint32_t node_count) {
  const uint64_t spare_bytes = SubtractSaturating(limit.byte_count, ram_bytes);
  if (spare_bytes < kMinOverheadBytes) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--ram {} and {} of overhead exceed the memory limit of {} ({})",
                     FormatSize(ram_bytes), FormatSize(kMinOverheadBytes),
                     FormatSize(limit.byte_count), limit.source);
  }
  if (max_copy_count > spare_bytes / kBytesPerCopy) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "--ram {} and --max-copies {}, at {} bytes each, exceed the memory limit of {} ({})",
        FormatSize(ram_bytes), max_copy_count, kBytesPerCopy, FormatSize(limit.byte_count),
        limit.source);
  }
  // The copies and the shards get a quarter each. The rest is for buffers and the application.
  const bool accepts_throttling = ram_bytes + kMinOverheadBytes > limit.throttled_bytes;
  const uint64_t total_bytes = accepts_throttling ? limit.byte_count : limit.GetUnthrottledBytes();
  const uint64_t quarter_bytes =
      SubtractSaturating(total_bytes - kMinOverheadBytes, node_count * ram_bytes) / 4;
  const uint64_t copy_bytes = std::max(quarter_bytes / node_count, kMiB);
  const uint64_t shard_bytes = std::max(quarter_bytes / std::min(node_count, kMaxVoterCount), kMiB);
  if (max_copy_count == 0) {
    max_copy_count =
        std::min(std::max<uint64_t>(2'000'000, ram_bytes / kKiB), copy_bytes / kBytesPerCopy);
  }
  return MemoryBudget{max_copy_count, shard_bytes / kShardPeakFactor};
}

}  // namespace rostrum
