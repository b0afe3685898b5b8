#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "store/copy_table.h"
#include "store/disk_space.h"
#include "store/spill_format.h"

namespace rostrum {

// Small copies that go to a pack file in one write, as a series of blocks.
class PackBatch {
 public:
  // Creating and removing a file would cost such an object more than writing its bytes.
  static bool IsPackable(const ObjectDescriptor& object) { return object.size <= 256 * kKiB; }

  // The batch takes at most `max_length` bytes of disk space.
  explicit PackBatch(uint64_t max_length);

  // `copy` is complete and in RAM. Returns false, and adds nothing, if it does not fit.
  bool Add(std::shared_ptr<StoredCopy> copy);

  const CopyList& copies() const { return copies_; }
  const std::vector<uint64_t>& block_lengths() const { return block_lengths_; }

  // Assembles the contents of the adjacent `blocks` in `output`. Returns the location of each copy.
  std::vector<DiskLocation> EncodeBlocks(const DiskSpace::BlockList& blocks,
                                         MutableByteView output);

 private:
  uint64_t remaining_length_;
  CopyList copies_;
  std::vector<BlockHeader> headers_;
  std::vector<uint64_t> block_lengths_;
  BlockLayout last_block_{/*is_pack=*/true};
};

}  // namespace rostrum
