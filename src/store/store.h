#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/task.h"
#include "protocol/admin_messages.h"
#include "protocol/replica_messages.h"
#include "protocol/usable_capacity.h"
#include "store/copy.h"
#include "store/disk.h"
#include "store/usage_floor.h"

namespace rostrum {

// Why a copy is created. It selects the capacity reserve and the initial eviction priority.
enum class CopyPurpose : uint8_t {
  kPut,       // The first copy of a put, or a standby replica of it.
  kDelivery,  // A replica of a put that a subscriber on this node will read.
  // kPut for a name whose consumers have acknowledged every version. They may need this one before
  // they can release any other.
  kLaggingPut,
  kLateStepPut,  // kPut of a step whose completion lets `keep_steps` alone retire others.
  kRestore,      // A replica of a put from an archive or a checkpoint.
  kRepair,
  kRegeneration,         // The recomputed copy of a version that has no replica.
  kAwaitedRegeneration,  // kRegeneration of a version that a reader waits for.
  kConversion,           // A further replica of a version that its lineage still protects.
  kOverflow,             // A replica that another node has no RAM for.
  kRebalancing,          // A replica from a node that is full.
  kExcess,               // A replica from a node that is above its limit.
  kRead,                 // Cache for a waiting reader.
  kPrefetch,             // Cache for a reader that has not asked yet.
};

struct CopyOptions {
  CopyOptions(CopyPurpose purpose) : purpose(purpose) {}  // NOLINT(google-explicit-constructor)

  CopyPurpose purpose;
  // The replicas that the version's lineage stands for. They count against this node's limit.
  uint32_t missing_replica_count = 0;
  // The size of the earlier version of the name that the put's commit retires.
  std::optional<uint64_t> replaced_bytes;
  // The name is ahead in its run, so the put leaves this many objects of its size to the slower
  // names, but no more than its stream holds.
  uint64_t run_reserve_count = 0;
};

struct VerificationScope {
  bool includes_data = true;
  // The header of the copy's disk block is read if its last check was before this time. A pass over
  // many copies so reads a shared header once.
  TimePoint min_header_check_time = TimePoint::min();
  // The data is included if the copy is in RAM, and in a block that was written before this time.
  TimePoint min_trusted_write_time = TimePoint::min();
  // The scan at the start reads whole pack files, and checks their data. That result stands in for
  // the first verification of a copy, unless a read of the copy has failed since.
  bool accepts_scan = false;
};

struct FlushSpace {
  uint64_t required_bytes = 0;  // For the replicas that are only in RAM.
  uint64_t free_bytes = 0;
};

// Of the first pass over the spill files of an earlier process.
enum class ScanState : uint8_t { kUnfinished, kAtCopyLimit, kFinished };

class DiskMonitor;
class LogReserve;

struct StoreOptions {
  uint64_t ram_bytes = 0;
  uint64_t disk_bytes = 0;
  uint64_t max_copy_count = UINT32_MAX;     // See MemoryBudget.
  std::filesystem::path directory;          // For the spill files alone.
  std::shared_ptr<LogReserve> log_reserve;  // If null, the store keeps its own beside `directory`.
  bool is_shared = false;  // `directory` is in --spill-dir, and the logs are not on its filesystem.
  // Receives the error for an intact spill file of a later release. The node must stop (I17).
  std::function<void(Status)> on_unsupported_format = [](const Status&) {};
  // With 2 MiB pages, a client's first access to the arena is as fast as later ones. Turn it off if
  // compacting the host's memory makes the start slow. See journal/arena-pages.md.
  bool use_huge_pages = true;
  // Allocates fixed frames and size classes instead of best-fit ranges, which is faster for inline
  // objects. It is off because it scatters large objects and wastes more of the arena. It suits a
  // large arena of inline objects with few sizes. See journal/arena-allocator.md.
  bool use_frame_allocator = false;
  // Confines the objects up to 1 MiB to a quarter of the arena instead of compacting it, so that no
  // object ever moves. It is off because small objects beyond that quarter go straight to disk, and
  // large ones cannot use it. It suits a known mix of sizes. See journal/arena-compaction.md.
  bool use_partitioned_arena = false;
  // Evicts by recency, and not by next use. It is off because it evicts first what a stalled
  // consumer reads first. It suits consumers that skip to the newest versions of a stream with
  // `until_consumed`. See journal/spill-victims.md.
  bool use_lru_eviction = false;
  // Never moves replicas to other nodes. It saves that network traffic, and is off because puts
  // slow down once the local disk falls behind. It suits disks that are faster than the network.
  // See journal/overflow.md.
  bool use_local_spill_only = false;
  // Spills as fast as the disk allows, which gains about 7% on a rate-limited one. It is off
  // because every commit then waits for the spill. It suits nodes whose consensus logs are on
  // another device. See journal/spill-pacing.md.
  bool use_unpaced_spill = false;
};

// A node's copies, keyed by ObjectId, in the RAM arena and on the local disk. It runs on the data
// plane's loop. The store evicts unreferenced cache copies by itself, and never deletes another.
class Store {
 public:
  using CopyFilter = std::function<bool(const Copy&)>;
  using StreamSet = std::set<std::string, std::less<>>;
  // Frees about that many bytes of the disk, which spill leaves until the result is destroyed.
  using DiskSpaceProvider = std::function<Task<std::shared_ptr<void>>(uint64_t byte_count)>;
  // The open streams with `keep_last` or `keep_steps`, and that value.
  using RetainedCounts = std::vector<std::pair<std::string, uint64_t>>;

  static Result<std::unique_ptr<Store>> Open(EventLoop& loop, const StoreOptions& options);
  // For the simulator: the arena is private memory, and `disk` replaces `options.directory`.
  static Result<std::unique_ptr<Store>> Open(EventLoop& loop, const StoreOptions& options,
                                             std::unique_ptr<Disk> disk);
  // Call it on the loop's thread or after the loop has stopped. It keeps the spill files.
  virtual ~Store() = default;

  // Reserves capacity for the whole object, in RAM if possible and otherwise on disk; cache copies
  // are in RAM only. Fails with kBackpressure if there is none by `deadline`, which may be in the
  // past, and with kAlreadyExists if the store has a copy of the object.
  virtual Task<Result<std::shared_ptr<Copy>>> CreateCopy(ObjectDescriptor object,
                                                         CopyOptions options,
                                                         TimePoint deadline) = 0;
  // CreateCopy for an inline object. Returns a complete copy.
  virtual Task<Result<std::shared_ptr<Copy>>> CreateInlineCopy(ObjectDescriptor object, Bytes data,
                                                               CopyOptions options,
                                                               TimePoint deadline) = 0;

  // Fails with kBackpressure if the capacity does not allow another replica with `options`.
  virtual Status AdmitReplica(const ObjectDescriptor& object, const CopyOptions& options) = 0;
  // True if AdmitReplica would find the capacity. The result does not appear in the node's limits.
  virtual bool HasCapacityFor(const ObjectDescriptor& object, const CopyOptions& options) const = 0;
  virtual CapacityUsage GetCapacityUsage() const = 0;
  virtual void SetUsableShares(const UsableShares& shares) = 0;
  // Until the next SetSpaceDemand, puts take only about a sixteenth of their limits.
  virtual void ExpectSpaceDemand() = 0;
  // See usage_floor.h. Returns false, and keeps no demand, if the floor is no longer needed.
  virtual bool SetSpaceDemand(SpaceDemand demand) = 0;
  virtual void ClearSpaceDemand() = 0;
  // See CopyOptions. It ignores an object of which the store has no replica.
  virtual void SetMissingReplicaCount(ObjectId object, uint32_t count) = 0;
  virtual bool LacksReplicas(const Copy& copy) const = 0;  // True if that count is not 0.
  // Spill leaves `byte_count` bytes of the disk free.
  virtual void SetReservedDiskBytes(uint64_t byte_count) = 0;
  // The replicas of `streams` need capacity on the disk.
  virtual void SetDurableStreams(StreamSet streams) = 0;
  // Other streams leave these enough of `max_copy_count` to reach their first retirement (I19).
  virtual void SetRetainedCounts(RetainedCounts counts) = 0;

  // Returns a complete or incomplete copy, or null. Thread-safe.
  virtual std::shared_ptr<Copy> FindCopy(ObjectId object) const = 0;
  // Call it before removing a replica that its shard has dropped. Only a version that `has_retired`
  // returns capacity to the next stage's reserve; the replica of a live one has only moved.
  virtual void RecordDrop(Copy& copy, bool has_retired) = 0;
  virtual void RemoveCopy(ObjectId object) = 0;
  // Undoes the removal of a complete replica. The store must have no copy of its object.
  virtual void ReinsertCopy(std::shared_ptr<Copy> copy) = 0;

  // Returns the bytes of a complete inline copy, from either tier.
  virtual Task<Result<Bytes>> ReadInlineCopy(std::shared_ptr<Copy> copy, ReadClass read_class) = 0;
  // True if ReadInlineCopy would wait behind other reads for a copy that is not in RAM.
  virtual bool HasQueuedInlineReads(ReadClass read_class) const = 0;
  // Pins a complete copy in RAM, after reading it from disk if necessary. Fails with kBackpressure
  // if there is no RAM by `deadline`, or at once if waiting cannot help or a reader would
  // take the next stage's reserve (I19).
  virtual Task<Result<std::shared_ptr<ArenaBuffer>>> LoadCopy(std::shared_ptr<Copy> copy,
                                                              CopyPurpose purpose,
                                                              TimePoint deadline) = 0;

  // Makes a complete copy a replica, if it is a cache copy. Fails with kBackpressure if `purpose`
  // is not admitted, and with kNotFound if the copy has been removed.
  virtual Status RetainCopy(Copy& copy, CopyPurpose purpose) = 0;
  // Makes an incomplete, unclaimed replica in RAM a cache copy.
  virtual void DemoteCopy(Copy& copy) = 0;
  // Records that a consumer will read this replica after the earlier ones of its name.
  virtual void MarkUnconsumed(Copy& copy) = 0;
  // Records that a consumer on another node has read this replica.
  virtual void MarkRead(Copy& copy) = 0;
  // Returns once a complete replica would survive a power loss.
  virtual Task<Status> SyncCopy(std::shared_ptr<Copy> copy) = 0;
  // Returns once the disk seems hung, so that another node would sync `object` sooner.
  virtual Task<> AwaitHungDisk(const ObjectDescriptor& object) = 0;
  // SyncCopy for a flush. It writes few large copies at a time, so that an interruption leaves
  // complete files. Fails with kBackpressure only if the disk is full, and with kUnavailable while
  // it is stalled.
  virtual Task<Status> FlushCopy(std::shared_ptr<Copy> copy) = 0;
  // Lets a copy that only FlushCopy has synced leave the disk again.
  virtual void ReleaseFlushedCopy(Copy& copy) = 0;
  // Moves a complete replica, and those that share its disk block, from the disk to RAM. It does
  // nothing if one of them fails `is_movable` or has been passed to SyncCopy. Returns the bytes of
  // disk space that it releases, or an error of LoadCopy.
  virtual Task<Result<uint64_t>> MoveToMemory(std::shared_ptr<Copy> copy,
                                              CopyFilter is_movable) = 0;
  // Rewrites those of `objects` that are in underfilled disk blocks into full ones, until that has
  // freed a sixteenth of the disk. It calls `provide_disk_space` only if there are such blocks.
  virtual Task<> MergeBlocks(std::vector<ObjectId> objects,
                             DiskSpaceProvider provide_disk_space) = 0;
  // True if SyncCopy needs no further disk space for `copy`.
  virtual bool IsOnDisk(const Copy& copy) const = 0;
  virtual bool IsSynced(const Copy& copy) const = 0;
  virtual Task<FlushSpace> MeasureFlushSpace() = 0;
  // The flush before a shutdown may exceed `disk_bytes`, by at most what is in RAM. Meanwhile spill
  // pauses, and the limit still applies to the admission of replicas.
  virtual void SetDiskLimitEnforced(bool is_enforced) = 0;
  // That flush leaves `byte_count` bytes of the filesystem free, for ReclaimDiskSpace.
  virtual void SetCompactionReserve(uint64_t byte_count) = 0;
  // Frees the blocks of `removed_copies`, after syncing their other objects to new blocks.
  virtual Task<> ReclaimDiskSpace(std::vector<std::shared_ptr<Copy>> removed_copies) = 0;
  // Requires IsOnDisk.
  virtual uint64_t GetSpillFileNumber(const Copy& copy) const = 0;
  // Checks a complete copy in both tiers, and restores a damaged tier or header from the rest.
  // Fails if no tier returns its bytes, with kUnavailable if the disk could not be asked.
  virtual Task<Status> VerifyCopy(std::shared_ptr<Copy> copy, VerificationScope scope) = 0;
  // True if the copy's bytes or its durability rely on a failed disk or on a damaged block.
  virtual bool DependsOnFailingDisk(const Copy& copy) const = 0;
  // Returns when the copy was created, or found on the disk.
  virtual TimePoint GetArrivalTime(const Copy& copy) const = 0;
  virtual DiskMonitor& GetDiskMonitor() = 0;
  // `handler`, which may be null, runs when a read from disk fails or returns wrong bytes, and when
  // the header of a copy that is only on disk cannot be written.
  virtual void SetReadErrorHandler(std::function<void(ObjectId)> handler) = 0;
  // Returns the replicas that an earlier process left on disk, once. They are in the store, but
  // their bytes have not been verified. Many may have retired, so a call ends at about
  // `max_copy_count` copies, and the next one continues the scan.
  virtual Task<std::vector<std::shared_ptr<Copy>>> TakeRecoveredCopies() = 0;
  virtual ScanState GetScanState() const = 0;
  // Repeats the recovery of the files that could not be read, and returns their replicas likewise.
  virtual Task<std::vector<std::shared_ptr<Copy>>> RecoverUnreadableFiles() = 0;
  // Returns an empty string if there is no such file.
  virtual std::string DescribeUnreadableFiles() const = 0;

  // Reports a write to the consensus log at `time`. Spill pauses for the burst of commits that it
  // is part of, and the disk's queue is kept short. Thread-safe.
  virtual void DeferSpill(TimePoint time) = 0;

  // True if the object would go straight to disk here, but could be in RAM on another node. It
  // evicts what the object's copy would evict.
  virtual bool ShouldForward(const ObjectDescriptor& object) = 0;
  // Returns once replicas accumulate in RAM faster than the disk takes them.
  virtual Task<> AwaitOverflow() = 0;
  // Returns the replica that is best moved to another node, or null if none needs to be. It is not
  // spilled before EndMove.
  virtual std::shared_ptr<Copy> BeginMove(const CopyFilter& is_movable) = 0;
  virtual void EndMove(Copy& copy) = 0;

  virtual int GetArenaDescriptor() const = 0;
  virtual LoadReport GetLoad() const = 0;
  // Sets the RAM and disk fields, and the store's limits.
  virtual NodeUsage GetUsage() const = 0;
};

}  // namespace rostrum
