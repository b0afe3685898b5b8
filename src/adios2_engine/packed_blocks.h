// An object has a limit on the descriptions of its arrays. A rank whose blocks exceed it stores
// their elements one after the other, in one byte array.
#pragma once

#include <string>
#include <vector>

#include "adios2_engine/memory_box.h"
#include "rostrum/c.h"

namespace rostrum::adios2_engine {

std::string GetPackedArrayName(int writer_rank);

// Reads boxes of packed blocks with one batch, in which adjacent blocks form one range.
class PackedBlockReader {
 public:
  struct Source {
    size_t buffer_offset = 0;
    MemoryBox box;  // Without its address.
  };

  // Requests a box that is not empty, of the block with `block_count` elements at `block_offset`.
  Source AddBox(int writer_rank, size_t block_offset, size_t element_size,
                const adios2::Dims& block_count, const std::vector<rostrum_range>& ranges);
  // Has the errors of rostrum_read_step.
  rostrum_status ReadBoxes(rostrum_step* step, double timeout);
  // Must follow ReadBoxes.
  rostrum_status CopyBox(Source source, const MemoryBox& destination, const char* dtype);

 private:
  struct ByteRange {
    std::string array;
    rostrum_range range{};
  };

  std::vector<ByteRange> ranges_;
  size_t byte_count_ = 0;
  std::vector<char> buffer_;  // The ranges, one after the other.
};

}  // namespace rostrum::adios2_engine
