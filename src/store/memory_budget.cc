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
// About the versions that the default shards hold. A small space needs most of them on each node.
constexpr uint64_t kMinDefaultCopyCount = 12'000'000;
// Up to this much memory beyond the arenas, half is left to buffers and the application.
constexpr uint64_t kSmallHostBytes = 16 * kGiB;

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
  const bool accepts_throttling = ram_bytes + kMinOverheadBytes > limit.throttled_bytes;
  const uint64_t total_bytes = accepts_throttling ? limit.byte_count : limit.GetUnthrottledBytes();
  const uint64_t shared_bytes =
      SubtractSaturating(total_bytes - kMinOverheadBytes, node_count * ram_bytes);
  const uint64_t copy_bytes = std::max(shared_bytes / 4 / node_count, kMiB);
  // A host with several nodes holds each shard several times. `shard_memory` bounds the rest.
  const uint64_t host_shard_bytes =
      shared_bytes / 4 + SubtractSaturating(shared_bytes, kSmallHostBytes) / 2;
  // A shard's budget is that of its most loaded voter.
  const uint64_t max_vote_count = DivideRoundingUp(kMaxVoterCount, node_count);
  const uint64_t shard_bytes = std::max(host_shard_bytes / kMaxVoterCount * max_vote_count, kMiB);
  if (max_copy_count == 0) {
    max_copy_count =
        std::min(std::max(kMinDefaultCopyCount, ram_bytes / kKiB), copy_bytes / kBytesPerCopy);
  }
  return MemoryBudget{max_copy_count, shard_bytes / kShardPeakFactor};
}

}  // namespace rostrum
