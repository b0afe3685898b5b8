#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "store/block_displacement.h"
#include "store/disk_tier.h"

namespace rostrum {

// A small replica that is synced alone takes a header and whole sectors, so its repair can need
// more disk space than its put did. This rewrites such replicas into full blocks of a pack file.
// See journal/block-merging.md.
class BlockMerger {
 public:
  BlockMerger(EventLoop& loop, CopyTable& table, DiskSpace& space, DiskTier& disk,
              CopyLoader load_copy)
      : loop_(loop), table_(table), space_(space), disk_(disk), load_copy_(std::move(load_copy)) {}

  // Store documents it.
  Task<> MergeBlocks(std::vector<ObjectId> objects, Store::DiskSpaceProvider provide_disk_space);

 private:
  using BlockQueue = std::deque<std::weak_ptr<DiskBlock>>;

  // Returns the blocks of the durable or the other `objects` of which over a sixteenth is unused,
  // in the order of the files.
  Task<BlockQueue> FindUnderfilledBlocks(std::span<const ObjectId> objects, bool are_durable);
  // Takes blocks from the front of `blocks` for one write. Returns by how many bytes the write is
  // shorter than the blocks that it frees, or 0 if it was omitted because it is not shorter.
  Task<Result<uint64_t>> MergeNextBlocks(BlockQueue& blocks);
  // A copy keeps its old block until the new one is synced (I18).
  Task<Status> RewriteCopies(PackBatch& batch);

  EventLoop& loop_;
  CopyTable& table_;
  DiskSpace& space_;
  DiskTier& disk_;
  const CopyLoader load_copy_;
};

}  // namespace rostrum
