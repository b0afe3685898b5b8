#include "store/block_merger.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

#include "base/errors.h"
#include "base/scope_exit.h"
#include "store/copy_verification.h"

namespace rostrum {
namespace {

// The verifier restores a suspect block.
bool IsRewritable(const StoredCopy& copy) {
  const DiskLocation location = copy.GetDiskLocation();
  return copy.is_in_store && !copy.disk_operation && PackBatch::IsPackable(copy.GetDescriptor()) &&
         location.block && location.block->write_number != 0 && !location.is_suspect;
}

}  // namespace

Task<> BlockMerger::MergeBlocks(std::vector<ObjectId> objects,
                                Store::DiskSpaceProvider provide_disk_space) {
  const uint64_t max_freed_bytes = space_.GetEffectiveCapacity() / 16;
  uint64_t freed_bytes = 0;
  std::shared_ptr<void> reservation;
  // A block with a durable copy could not move to RAM, so other copies do not join it.
  for (const bool are_durable : {true, false}) {
    BlockQueue blocks = co_await FindUnderfilledBlocks(objects, are_durable);
    if (!blocks.empty() && !reservation && space_.is_capacity_enforced())
      reservation =
          co_await provide_disk_space(std::min(max_freed_bytes, StagingPool::kBufferBytes));
    // A flush needs the disk for the replicas that are only in RAM.
    while (!blocks.empty() && freed_bytes < max_freed_bytes && space_.is_capacity_enforced()) {
      const Result<uint64_t> byte_count = co_await MergeNextBlocks(blocks);
      if (!byte_count.ok()) co_return;
      freed_bytes += *byte_count;
      co_await space_.AwaitReclamation();
    }
  }
}

Task<BlockMerger::BlockQueue> BlockMerger::FindUnderfilledBlocks(std::span<const ObjectId> objects,
                                                                 bool are_durable) {
  struct BlockUsage {
    std::weak_ptr<DiskBlock> block;
    uint64_t live_bytes = 0;
  };
  std::map<std::pair<SpillFileId, uint64_t>, BlockUsage> usages;  // By file and offset.
  for (size_t index = 0; index < objects.size(); ++index) {
    if (index % kRecoveryStepSize == 0) co_await Sleep(loop_, Duration::zero());
    const std::shared_ptr<StoredCopy> copy = table_.Find(objects[index]);
    if (!copy || copy->requires_durability != are_durable || !IsRewritable(*copy)) continue;
    const std::shared_ptr<DiskBlock> block = copy->GetDiskLocation().block;
    BlockUsage& usage = usages[{block->file, block->range.offset}];
    usage.block = block;
    usage.live_bytes += copy->GetDescriptor().size + GetMaxEntrySize(copy->GetDescriptor());
  }
  BlockQueue blocks;
  uint64_t live_bytes = 0;
  uint64_t block_bytes = 0;
  for (; !usages.empty(); usages.erase(usages.begin())) {
    if (usages.size() % kRecoveryStepSize == 0) co_await Sleep(loop_, Duration::zero());
    const BlockUsage& usage = usages.begin()->second;
    // The padding of a full block is below this share.
    const std::shared_ptr<DiskBlock> block = usage.block.lock();
    if (!block || 16 * usage.live_bytes >= 15 * block->range.length) continue;
    blocks.push_back(block);
    live_bytes += usage.live_bytes;
    block_bytes += block->range.length;
  }
  // The last block of a merge stays underfilled, and must not displace replicas in every pass.
  if (block_bytes <= AlignUp(live_bytes + live_bytes / 16, kSectorBytes)) blocks.clear();
  co_return blocks;
}

Task<Result<uint64_t>> BlockMerger::MergeNextBlocks(BlockQueue& blocks) {
  PackBatch batch(space_.GetAvailablePackBytes());
  std::vector<std::shared_ptr<ArenaBuffer>> pins;
  uint64_t old_length = 0;
  for (size_t count = 0; !blocks.empty() && count < kRecoveryStepSize; ++count) {
    const std::shared_ptr<DiskBlock> block = blocks.front().lock();
    const CopyList copies = block ? ListCopiesInBlock(table_, *block) : CopyList();
    size_t added_count = 0;
    for (const std::shared_ptr<StoredCopy>& copy : copies) {
      if (copy->GetDescriptor().size >= space_.GetAvailablePackBytes()) break;
      Result<std::shared_ptr<ArenaBuffer>> memory = co_await load_copy_(copy);
      if (!memory.ok()) break;
      // The old block may have the only intact bytes.
      const Status status = co_await VerifyMemory(loop_, *copy, **memory);
      if (!status.ok() || !batch.Add(copy)) break;
      pins.push_back(std::move(*memory));
      ++added_count;
    }
    // The next batch continues a block of which this one has only a part.
    const bool is_incomplete = added_count < copies.size();
    if (!is_incomplete || old_length == 0) blocks.pop_front();
    if (is_incomplete) break;
    if (!copies.empty()) old_length += block->range.length;
  }
  const uint64_t new_length =
      std::reduce(batch.block_lengths().begin(), batch.block_lengths().end());
  if (new_length >= old_length) co_return uint64_t{0};
  for (size_t index = 0; index < pins.size(); ++index) {
    // During the loads, the copy may have been removed, verified or moved to RAM.
    StoredCopy& copy = *batch.copies()[index];
    if (!IsRewritable(copy) || copy.PinMemory() != pins[index]) co_return uint64_t{0};
  }
  ROSTRUM_CO_RETURN_IF_ERROR(co_await RewriteCopies(batch));
  co_return old_length - new_length;
}

Task<Status> BlockMerger::RewriteCopies(PackBatch& batch) {
  for (const std::shared_ptr<StoredCopy>& copy : batch.copies()) table_.BeginDiskOperation(*copy);
  // After a failure each copy is still in RAM and in its old block, so a waiter gets no error.
  const ScopeExit finish_operations([&] {
    for (const std::shared_ptr<StoredCopy>& copy : batch.copies())
      table_.FinishDiskOperation(*copy, Status());
  });
  const Result<std::vector<DiskLocation>> locations =
      co_await disk_.WritePackBlocks(batch, /*is_spill=*/false);
  ROSTRUM_CO_RETURN_IF_ERROR(locations);
  // The blocks are in one file, whose sync covers all earlier writes.
  ROSTRUM_CO_RETURN_IF_ERROR(co_await space_.SyncBlock(*locations->back().block));
  for (size_t index = 0; index < locations->size(); ++index)
    batch.copies()[index]->SetDiskLocation((*locations)[index]);
  co_return Status();
}

}  // namespace rostrum
