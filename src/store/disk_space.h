#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/future.h"
#include "base/ids.h"
#include "store/disk_queue.h"
#include "store/range_allocator.h"

namespace rostrum {

// A range of a spill file. Its space is reclaimed after the last reference, on any thread, is gone.
struct DiskBlock {
  SpillFileId file;
  Extent range;
  // The block's position in the order of its file's finished writes, or 0 before MarkWritten.
  uint64_t write_number = 0;
  std::vector<ObjectId> objects;  // Those that were written to the block.
  TimePoint write_time;
  TimePoint header_check_time;  // When its header was last written, or read and found intact.
  uint64_t removed_bytes = 0;   // Of its objects that have left the store.
};

// Allocates, syncs and reclaims the blocks of the spill files, within the disk tier's capacity and
// the filesystem's free space. After a write error it allocates nothing until a probe succeeds.
class DiskSpace {
 public:
  using BlockList = std::vector<std::shared_ptr<DiskBlock>>;

  // `on_space_freed` runs whenever GetAvailableBytes may have increased.
  DiskSpace(std::shared_ptr<LoopHandle> handle, DiskQueue& queue, uint64_t capacity,
            std::function<void()> on_space_freed);

  // Accounts for the files of an earlier process. Call it before any allocation.
  void AddExistingFiles(std::span<const SpillFileInfo> files, const FreeSpace& free_space);
  // Accounts for one of those files once its size is known.
  void AddExistingBytes(const SpillFileInfo& file);
  // Returns the block at `range` of an existing file.
  std::shared_ptr<DiskBlock> AdoptBlock(SpillFileId id, Extent range);
  // Reclaims all of an existing file but the adopted `ranges`, which are in order.
  void FinishAdoption(const SpillFileInfo& file, std::span<const Extent> ranges);

  // Returns the only block of a new file, or null without space.
  std::shared_ptr<DiskBlock> AllocateObjectBlock(uint64_t length);
  // Returns adjacent blocks of a pack file, or none without space.
  BlockList AllocatePackBlocks(std::span<const uint64_t> lengths);

  // The caller keeps `block` alive during these calls. It writes only after AwaitFileCreation.
  Task<Status> AwaitFileCreation(const DiskBlock& block);
  void MarkWritten(DiskBlock& block);
  // Makes a written block durable. Concurrent calls for one file share a sync.
  Task<Status> SyncBlock(const DiskBlock& block);
  // True if `block` can never become durable, because a sync of its file has failed.
  bool HasFailedSync(const DiskBlock& block) const;

  // Returns the oldest written file, which a cleaner deletes first, and the next `count` of a cycle
  // over all files.
  std::vector<SpillFileInfo> SampleFiles(size_t count);
  // Returns true if the file is still in use, and has failed this check but not the previous one.
  bool RecordFileCheck(SpillFileId id, bool has_failed);

  // While it is not enforced, allocations may exceed GetAvailableBytes.
  void SetCapacityEnforced(bool is_enforced);
  bool is_capacity_enforced() const { return is_capacity_enforced_; }
  // Such allocations leave this much of the filesystem free.
  void set_compaction_reserve_bytes(uint64_t byte_count) { compaction_reserve_bytes_ = byte_count; }
  // While the files exceed the capacity, up to `byte_count` freed bytes remain available.
  void SetReusableBytes(uint64_t byte_count);
  // By how much the used and the available bytes exceed the capacity, after a flush.
  uint64_t GetExcessBytes() const { return extended_capacity_ - capacity_; }
  // Until the result is destroyed, allocations may exceed the capacity by `byte_count`, so that a
  // compaction can write a block before it frees a larger one.
  std::shared_ptr<void> AllowExcess(uint64_t byte_count);
  // `handler` gets the blocks of each pack file whose dead ranges only its removal can free.
  void set_sparse_file_handler(std::function<void(std::weak_ptr<DiskBlock>)> handler) {
    on_block_of_sparse_file_ = std::move(handler);
  }
  // Returns once the space of the released blocks is free, or cannot be freed.
  Task<> AwaitReclamation();
  const Status& write_error() const { return write_error_; }
  void RecordWriteError(const Status& error);
  // While `failure` is an error, only a flush allocates.
  void SetDiskFailure(const Status& failure);
  const Status& disk_failure() const { return disk_failure_; }
  // Reads the filesystem's free space in the background, unless the known value is recent.
  void RefreshFreeSpace();
  // Reads it in any case, and waits for the result.
  Task<> MeasureFreeSpace();

  // What spill and new replicas may take, also during a flush.
  uint64_t GetAvailableBytes() const;
  // GetAvailableBytes, plus the space of a shared filesystem that is only stalled, so that puts can
  // use the RAM meanwhile.
  uint64_t GetExpectedBytes() const;
  // What a flush may take, on a working disk.
  uint64_t GetFlushableBytes() const;
  // Returns the limit that determines GetAvailableBytes.
  std::string DescribeLimit() const;
  // See StoreOptions.
  bool is_shared() const { return is_shared_; }
  void set_is_shared(bool is_shared) { is_shared_ = is_shared; }
  // Whether a replica that is on the disk may leave RAM. A stall of a shared filesystem reaches
  // every node, so puts would find no RAM anywhere.
  bool MayHoldSoleCopies() const {
    return disk_failure_.ok() || (is_shared_ && disk_failure_.code() == ErrorCode::kUnavailable);
  }
  // GetAvailableBytes for the blocks of a pack file.
  uint64_t GetAvailablePackBytes() const;
  // The size of the largest file that an allocation may create.
  uint64_t GetAllocatableBytes() const;
  // See UsableShares::filesystem.
  void set_filesystem_share(double share) { filesystem_share_ = share; }
  // `capacity()`, or less if the node's share of the filesystem is smaller. A failure of the disk
  // does not change it.
  uint64_t GetEffectiveCapacity() const;
  uint64_t capacity() const { return capacity_; }
  uint64_t used_bytes() const { return used_bytes_; }
  // Returns why part of the capacity is unusable, or an empty string.
  std::string DescribeError() const;

 private:
  uint64_t GetUnusedBytes(uint64_t excess_bytes = 0) const;
  std::string_view GetDirectoryOption() const { return is_shared_ ? "--spill-dir" : "--data-dir"; }
  struct File {
    Future<Status> creation;
    uint64_t allocated_bytes = 0;
    size_t block_count = 0;      // An existing file has one more until FinishAdoption.
    RangeAllocator dead_ranges;  // Allocated in the filesystem, but part of no block.
    uint64_t write_count = 0;
    uint64_t synced_write_count = 0;
    std::optional<Future<Status>> sync;  // The running sync, or one that failed.
    // Set on the disk's thread, because DiskQueue discards the result of a job that has stalled.
    std::shared_ptr<std::atomic<bool>> has_sync_error;
    bool has_failed_check = false;
    // The holes that an existing file had at the start. They are not part of `allocated_bytes`,
    // although `dead_ranges` has them.
    uint64_t hole_bytes = 0;
    uint64_t unpunched_bytes = 0;  // Dead, but the filesystem could not punch a hole.
    std::vector<std::weak_ptr<DiskBlock>> pack_blocks;  // Until the file is to be compacted.
  };

  // What the free inodes can hold, in files of the average size.
  uint64_t EstimateInodeCapacity() const;
  void RecordFullFilesystem(uint64_t refused_size);
  void RecordInsufficientSpace(SpillFileId refused_file, const FreeSpace& free_space);
  SpillFileId CreateFile(bool is_pack, uint64_t size);
  std::shared_ptr<DiskBlock> MakeBlock(SpillFileId id, Extent range);
  void ReleaseBlock(SpillFileId id, Extent range, size_t object_count);
  void ClosePack();
  void AddDeadRange(SpillFileId id, Extent range);
  Task<> RemoveFile(SpillFileId id);
  void StartPunchingHoles();
  Task<> PunchHoles();
  void RecordUnpunchedBytes(SpillFileId id, uint64_t byte_count);
  void RecordFreedBytes(uint64_t byte_count);
  Task<> SyncFile(SpillFileId id, Future<Status> result);
  Task<> ProbeUntilWritable();

  std::shared_ptr<LoopHandle> handle_;
  EventLoop& loop_;
  DiskQueue& queue_;
  const uint64_t capacity_;
  uint64_t extended_capacity_ = capacity_;  // A flush raises it, and freed bytes lower it again.
  uint64_t reusable_bytes_ = 0;
  uint64_t compaction_reserve_bytes_ = 0;
  uint64_t allowed_excess_bytes_ = 0;
  bool is_capacity_enforced_ = true;
  std::function<void(std::weak_ptr<DiskBlock>)> on_block_of_sparse_file_;
  std::function<void()> on_space_freed_;

  std::map<SpillFileId, File> files_;
  uint64_t next_file_number_ = 1;
  uint64_t used_bytes_ = 0;
  SpillFileId open_pack_;
  Extent open_pack_tail_;                // Empty if no pack file takes further blocks.
  std::set<SpillFileId> foreign_files_;  // Another process has created them, so they must stay.
  std::set<SpillFileId> files_with_dead_ranges_;
  uint64_t dead_bytes_ = 0;
  size_t dead_object_count_ = 0;  // In the blocks that were released since `dead_bytes_` was 0.
  size_t removal_count_ = 0;      // Of the files whose removal has not finished.

  FreeSpace free_space_;
  double filesystem_share_ = 1;
  uint64_t measured_used_bytes_ = 0;  // `used_bytes_` when `free_space_` was last read.
  Notifier free_space_refreshed_{loop_};
  // What the files had when the filesystem, which may hide a quota, last refused another.
  uint64_t discovered_capacity_ = UINT64_MAX;
  TimePoint discovery_expiry_time_;
  TimePoint next_refresh_time_;
  Status write_error_;
  Status disk_failure_;
  bool is_shared_ = false;
  SpillFileId last_sampled_file_;
  TimePoint next_log_time_;
  TaskGroup hole_punching_;
  TaskGroup tasks_;
};

}  // namespace rostrum
