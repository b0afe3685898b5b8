#include "transfer/chunk_queue.h"

#include <algorithm>
#include <utility>

namespace rostrum {

ChunkQueue::ChunkQueue(const Copy& copy, const std::vector<uint32_t>& indexes)
    : copy_(copy), unrequested_(indexes.begin(), indexes.end()) {
  if (indexes.empty()) return;
  const auto [min_index, max_index] = std::ranges::minmax(indexes);
  first_index_ = min_index;
  states_.resize(max_index - min_index + 1);
  for (const uint32_t index : indexes) missing_bytes_ += copy.GetDescriptor().GetChunkLength(index);
}

std::vector<uint32_t> ChunkQueue::TakeChunks(size_t max_count) {
  std::vector<uint32_t> indexes;
  for (; indexes.size() < max_count && !unrequested_.empty(); unrequested_.pop_front()) {
    const uint32_t index = unrequested_.front();
    if (IsStored(index)) {
      MarkStored(index);
    } else {
      ++GetState(index).request_count;
      indexes.push_back(index);
    }
  }
  return indexes;
}

void ChunkQueue::ReturnChunk(uint32_t index, Position position) {
  --GetState(index).request_count;
  if (IsStored(index)) {
    MarkStored(index);
  } else if (GetState(index).request_count == 0) {
    unrequested_.insert(position == Position::kFront ? unrequested_.begin() : unrequested_.end(),
                        index);
  }
}

void ChunkQueue::MarkStored(uint32_t index) {
  if (std::exchange(GetState(index).is_stored, true)) return;
  const uint64_t length = copy_.GetDescriptor().GetChunkLength(index);
  missing_bytes_ -= length;
  stored_bytes_ += length;
}

}  // namespace rostrum
