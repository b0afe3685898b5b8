#include "store/pack_compactor.h"

#include <algorithm>
#include <functional>
#include <set>
#include <vector>

#include "base/errors.h"
#include "store/block_displacement.h"

namespace rostrum {
namespace {

// A consumer that reads in order frees the rest of a block by itself within this time.
constexpr Duration kCompactionDelay = std::chrono::seconds(5);
// Their objects share writes and syncs.
constexpr size_t kBatchBlockCount = 32;

bool IsSparse(const DiskBlock& block) { return 2 * block.removed_bytes > block.range.length; }

}  // namespace

PackCompactor::PackCompactor(EventLoop& loop, Store& store, CopyTable& table, DiskSpace& space,
                             CopyVerifier& verifier)
    : loop_(loop), store_(store), table_(table), space_(space), verifier_(verifier) {
  space_.set_sparse_file_handler(std::bind_front(&PackCompactor::QueueBlock, this));
}

void PackCompactor::RecordRemoval(const StoredCopy& copy) {
  const std::shared_ptr<DiskBlock> block = copy.GetDiskLocation().block;
  if (!block || block->objects.size() < 2 || IsSparse(*block)) return;
  block->removed_bytes += copy.GetDescriptor().size + GetMaxEntrySize(copy.GetDescriptor());
  if (IsSparse(*block)) QueueBlock(block);
}

void PackCompactor::QueueBlock(std::weak_ptr<DiskBlock> block) {
  sparse_blocks_.emplace_back(loop_.MakeDeadline(kCompactionDelay), std::move(block));
  if (compaction_.GetTaskCount() == 0) compaction_.Spawn(CompactSparseBlocks());
}

Task<> PackCompactor::CompactSparseBlocks() {
  while (!sparse_blocks_.empty()) {
    co_await Sleep(loop_, loop_.GetTimeUntil(sparse_blocks_.front().first));
    std::vector<std::weak_ptr<DiskBlock>> blocks;
    std::vector<Task<Status>> compactions;
    for (; !sparse_blocks_.empty() && loop_.HasPassed(sparse_blocks_.front().first) &&
           blocks.size() < kBatchBlockCount;
         sparse_blocks_.pop_front()) {
      if (const std::shared_ptr<DiskBlock> block = sparse_blocks_.front().second.lock()) {
        blocks.push_back(block);
        compactions.push_back(CompactBlock(block));
      }
    }
    const std::vector<Status> results = co_await RunAll(loop_, std::move(compactions));
    for (size_t index = 0; index < blocks.size(); ++index) {
      if (!results[index].ok())
        sparse_blocks_.emplace_back(loop_.MakeDeadline(kCompactionDelay), blocks[index]);
    }
    if (!results.empty() && std::ranges::none_of(results, &Status::ok))
      co_await Sleep(loop_, kCompactionDelay);
  }
}

Task<Status> PackCompactor::CompactBlock(std::shared_ptr<DiskBlock> block) {
  ROSTRUM_CO_RETURN_IF_ERROR(space_.disk_failure());
  if (block->write_number == 0)
    co_return Status(ErrorCode::kUnavailable, "the block is still being written");
  std::shared_ptr<void> excess;
  if (space_.GetAvailablePackBytes() < kBatchBlockCount * block->range.length / 2) {
    // Spill writes the copies again once the block has been freed.
    const Store::CopyFilter is_movable = [](const Copy& copy) {
      return !static_cast<const StoredCopy&>(copy).is_recovered;
    };
    const CopyLoader load_copy = [this](std::shared_ptr<StoredCopy> copy) {
      return store_.LoadCopy(std::move(copy), CopyPurpose::kPrefetch, loop_.GetTime());
    };
    const Result<uint64_t> freed_bytes =
        co_await MoveBlockToMemory(load_copy, table_, block, is_movable);
    if (!freed_bytes.ok() || *freed_bytes > 0) co_return freed_bytes.status();
    // A flush may have filled the disk with replicas that have to stay there.
    if (std::ranges::any_of(ListCopiesInBlock(table_, *block), &StoredCopy::is_recovered))
      excess = space_.AllowExcess(block->range.length);
  }
  co_return co_await RewriteBlock(block);
}

Task<> PackCompactor::ReclaimBlocks(std::vector<std::shared_ptr<Copy>> removed_copies) {
  std::set<const DiskBlock*> listed_blocks;
  WeakBlockList blocks;
  for (; !removed_copies.empty(); removed_copies.pop_back()) {
    if (removed_copies.size() % kRecoveryStepSize == 0) co_await Sleep(loop_, Duration::zero());
    const auto block = static_cast<StoredCopy&>(*removed_copies.back()).GetDiskLocation().block;
    if (block && listed_blocks.insert(block.get()).second) blocks.push_back(block);
  }
  co_await space_.AwaitReclamation();
  for (size_t previous_count = SIZE_MAX; blocks.size() < previous_count;) {
    previous_count = blocks.size();
    blocks = co_await RewriteBlocks(std::move(blocks));
  }
}

// Each batch frees the space for a larger one.
Task<PackCompactor::WeakBlockList> PackCompactor::RewriteBlocks(WeakBlockList blocks) {
  WeakBlockList failed_blocks;
  while (!blocks.empty()) {
    WeakBlockList batch;
    std::vector<Task<Status>> rewrites;
    for (uint64_t batch_bytes = 0; !blocks.empty() && batch.size() < kBatchBlockCount;
         blocks.pop_back()) {
      const std::shared_ptr<DiskBlock> block = blocks.back().lock();
      if (!block) continue;
      batch_bytes += block->range.length;
      if (!batch.empty() && batch_bytes > space_.GetAllocatableBytes()) break;
      batch.push_back(block);
      rewrites.push_back(RewriteBlock(block));
    }
    const std::vector<Status> results = co_await RunAll(loop_, std::move(rewrites));
    for (size_t index = 0; index < batch.size(); ++index) {
      if (!results[index].ok()) failed_blocks.push_back(batch[index]);
    }
    co_await space_.AwaitReclamation();
  }
  co_return failed_blocks;
}

Task<Status> PackCompactor::RewriteBlock(std::shared_ptr<DiskBlock> block) {
  std::vector<std::shared_ptr<ArenaBuffer>> pins;
  std::vector<Task<Status>> rewrites;
  const CopyList copies = ListCopiesInBlock(table_, *block);
  for (const std::shared_ptr<StoredCopy>& copy : copies) {
    auto memory = co_await store_.LoadCopy(copy, CopyPurpose::kPrefetch, loop_.GetTime());
    ROSTRUM_CO_RETURN_IF_ERROR(memory);
    copy->is_standby = true;  // No reader has asked for it, so the next load may evict it.
    pins.push_back(std::move(*memory));
    rewrites.push_back(RewriteCopy(copy, *block));
  }
  const std::vector<Status> results = co_await RunAll(loop_, std::move(rewrites));
  for (const Status& status : results) ROSTRUM_CO_RETURN_IF_ERROR(status);
  co_return Status();
}

Task<Status> PackCompactor::RewriteCopy(std::shared_ptr<StoredCopy> copy, const DiskBlock& block) {
  DiskLocation location = copy->GetDiskLocation();
  if (!copy->is_in_store || location.block.get() != &block) co_return Status();
  location.is_suspect = true;
  copy->SetDiskLocation(std::move(location));
  table_.UpdateResidency(*copy);
  co_return co_await verifier_.RestoreBlock(copy);
}

}  // namespace rostrum
