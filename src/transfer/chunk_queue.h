#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace rostrum {

// The chunks that a fetch has yet to request. Each of its streams takes the next ones as it
// receives chunks, so a slow stream or source does less of the work. Thread-safe.
class ChunkQueue {
 public:
  explicit ChunkQueue(std::vector<uint32_t> indexes, uint32_t source_count = 1)
      : indexes_(std::move(indexes)), source_count_(source_count) {}

  // Returns up to `max_count` chunks, and none only if the queue is empty. The batches shrink
  // towards the end, so that all streams finish together.
  std::span<const uint32_t> TakeChunks(size_t max_count) {
    constexpr size_t kRemainderDivisor = 16;
    size_t position = next_position_;
    size_t count = 0;
    do {
      count = std::min(max_count, DivideRoundingUp(indexes_.size() - position, kRemainderDivisor));
    } while (!next_position_.compare_exchange_weak(position, position + count));
    return std::span(indexes_).subspan(position, count);
  }

  // Includes the chunks that have been taken.
  size_t GetChunkCount() const { return indexes_.size(); }
  // The number of sources that supply the chunks at the same time.
  uint32_t source_count() const { return source_count_; }

 private:
  const std::vector<uint32_t> indexes_;
  const uint32_t source_count_;
  std::atomic<size_t> next_position_ = 0;
};

}  // namespace rostrum
