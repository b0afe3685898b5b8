#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

namespace rostrum {

// The chunks that a fetch has yet to request. Each of its streams takes the next one whenever it
// has received one, so a slow stream or source does less of the work. Thread-safe.
class ChunkQueue {
 public:
  explicit ChunkQueue(std::vector<uint32_t> indexes, uint32_t source_count = 1)
      : indexes_(std::move(indexes)), source_count_(source_count) {}

  std::optional<uint32_t> TakeChunk() {
    const size_t position = next_position_++;
    return position < indexes_.size() ? std::optional(indexes_[position]) : std::nullopt;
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
