#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "store/copy.h"

namespace rostrum {

// The chunks that a fetch has yet to receive. Its paths take the next ones as they have room, so a
// slow path carries less.
class ChunkQueue {
 public:
  enum class Position : uint8_t { kFront, kBack };

  ChunkQueue(const Copy& copy, const std::vector<uint32_t>& indexes);

  // Returns the next chunks, up to `max_count`, for the caller to request.
  std::vector<uint32_t> TakeChunks(size_t max_count);
  // Records a second request for a chunk that CanDuplicate.
  void AddDuplicate(uint32_t index) { ++GetState(index).request_count; }
  // Ends a request without its chunk, which returns to the queue unless it has another request.
  void ReturnChunk(uint32_t index, Position position = Position::kFront);
  void MarkStored(uint32_t index);

  bool IsStored(uint32_t index) const {
    return GetState(index).is_stored || copy_.IsChunkReady(index);
  }
  bool CanDuplicate(uint32_t index) const {
    return GetState(index).request_count == 1 && !IsStored(index);
  }
  size_t GetUnrequestedCount() const { return unrequested_.size(); }
  uint64_t missing_bytes() const { return missing_bytes_; }
  uint64_t stored_bytes() const { return stored_bytes_; }

 private:
  struct ChunkState {
    uint8_t request_count = 0;
    bool is_stored = false;  // A copy on disk has the chunk ready only later.
  };

  ChunkState& GetState(uint32_t index) { return states_[index - first_index_]; }
  const ChunkState& GetState(uint32_t index) const { return states_[index - first_index_]; }

  const Copy& copy_;
  std::deque<uint32_t> unrequested_;
  uint32_t first_index_ = 0;
  std::vector<ChunkState> states_;
  uint64_t missing_bytes_ = 0;
  uint64_t stored_bytes_ = 0;
};

}  // namespace rostrum
