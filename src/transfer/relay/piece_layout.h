#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <vector>

#include "protocol/records.h"
#include "protocol/relay_messages.h"

namespace rostrum {

// Divides an object into pieces, the unit that readers relay. A piece is one chunk, or a range of
// chunks in a large object, so that the messages per object are bounded in number and size.
class PieceLayout {
 public:
  static constexpr uint32_t kMaxPieceCount = 512;

  explicit PieceLayout(const ObjectDescriptor& object)
      : chunk_count_(object.GetChunkCount()),
        chunks_per_piece_(DivideRoundingUp(std::max(chunk_count_, 1U), kMaxPieceCount)) {}

  PieceIndex GetPieceCount() const { return DivideRoundingUp(chunk_count_, chunks_per_piece_); }

  std::vector<uint32_t> ListChunks(PieceIndex piece) const {
    const uint32_t first_index = piece * chunks_per_piece_;
    std::vector<uint32_t> indexes(std::min(chunks_per_piece_, chunk_count_ - first_index));
    std::iota(indexes.begin(), indexes.end(), first_index);
    return indexes;
  }

 private:
  uint32_t chunk_count_;
  uint32_t chunks_per_piece_;
};

}  // namespace rostrum
