#pragma once

#include <deque>
#include <memory>
#include <utility>

#include "store/copy_verification.h"

namespace rostrum {

// One live object keeps its whole block of a pack file allocated. This moves the remaining objects
// out of the blocks that are mostly dead, and out of the files in which no hole can be punched.
class PackCompactor {
 public:
  PackCompactor(EventLoop& loop, Store& store, CopyTable& table, DiskSpace& space,
                CopyVerifier& verifier);

  void RecordRemoval(const StoredCopy& copy);
  // Implements Store::ReclaimDiskSpace.
  Task<> ReclaimBlocks(std::vector<std::shared_ptr<Copy>> removed_copies);

 private:
  using WeakBlockList = std::vector<std::weak_ptr<DiskBlock>>;

  void QueueBlock(std::weak_ptr<DiskBlock> block);
  Task<> CompactSparseBlocks();
  Task<Status> CompactBlock(std::shared_ptr<DiskBlock> block);
  // Returns the blocks that it could not rewrite.
  Task<WeakBlockList> RewriteBlocks(WeakBlockList blocks);
  Task<Status> RewriteBlock(std::shared_ptr<DiskBlock> block);
  Task<Status> RewriteCopy(std::shared_ptr<StoredCopy> copy, const DiskBlock& block);

  EventLoop& loop_;
  Store& store_;
  CopyTable& table_;
  DiskSpace& space_;
  CopyVerifier& verifier_;
  std::deque<std::pair<TimePoint, std::weak_ptr<DiskBlock>>> sparse_blocks_;  // By due time.
  TaskGroup compaction_;
};

}  // namespace rostrum
