#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "node/replica/replica_claims.h"
#include "node/replica/replica_overflow.h"

namespace rostrum {

// Rearranges replicas for one that this node admits but cannot store, because the free capacity is
// in the wrong tier, or that it refuses, because the free capacity is on other nodes.
class ReplicaRelocator {
 public:
  // Copies and offers the version. Fails with kBackpressure if it does not fit.
  using Attempt = std::function<Task<Status>()>;

  ReplicaRelocator(EventLoop& loop, ClusterView& view, Store& store, ReplicaClaims& claims,
                   ReplicaOverflow& overflow)
      : loop_(loop), view_(view), store_(store), claims_(claims), overflow_(overflow) {}

  // Runs `attempt` for `request`, which the store admits with `options`.
  Task<Status> RunRepair(const ReplicateVersionRequest& request, const CopyOptions& options,
                         const Attempt& attempt);
  // Moves other replicas to RAM if the disk has no space for `object`. Spill leaves that space free
  // until the result is destroyed.
  Task<std::shared_ptr<void>> ProvideDiskSpace(const ObjectDescriptor& object);

  // Call it after the store has refused a put's copy. If that was admitted, the free RAM is
  // fragmented or pinned, so this provides disk space for the put's next attempts.
  void HandleRefusedPut(const ObjectDescriptor& object, const CopyOptions& options);

 private:
  Task<> HoldDiskSpace(ObjectDescriptor object);
  // ProvideDiskSpace for a block of `length` bytes.
  Task<std::shared_ptr<void>> ProvideDiskBytes(uint64_t length);

  // Call it after a refusal. The limit of puts has left the disk space for a repair or restore only
  // if their replicas are packed as densely as those of the puts.
  void StartBlockMerging(CopyPurpose refused_purpose);
  Task<> MergeBlocks();

  // Spill leaves `byte_count` more bytes free until the result is destroyed.
  std::shared_ptr<void> ReserveDiskSpace(uint64_t byte_count);
  Task<Result<uint64_t>> MoveToMemory(std::shared_ptr<Copy> replica);
  Task<Status> AttemptWithDiskSpace(const ReplicateVersionRequest& request,
                                    const CopyOptions& options, const Attempt& attempt);
  // Moves about `byte_count` bytes of replicas that need not be durable from the disk to RAM.
  Task<> FreeDiskSpace(uint64_t byte_count);

  // Moves replicas that are no larger to other nodes until the repair fits.
  Task<Status> AttemptWithCompaction(const ReplicateVersionRequest& request,
                                     const CopyOptions& options, const Attempt& attempt);
  Task<Status> MoveToAnotherNode(std::shared_ptr<Copy> replica);
  Task<std::shared_ptr<Copy>> ChooseReplicaToMove(uint64_t max_size);

  // Returns the next listed replica of the current pass over them, or null. A scan that began at
  // `scan_start_time` starts at most one new pass.
  Task<std::shared_ptr<Copy>> TakeCandidate(TimePoint scan_start_time);

  EventLoop& loop_;
  ClusterView& view_;
  Store& store_;
  ReplicaClaims& claims_;
  ReplicaOverflow& overflow_;
  uint64_t reserved_disk_bytes_ = 0;
  bool is_compacting_ = false;
  Duration compaction_backoff_{};
  TimePoint next_compaction_time_;
  std::vector<ObjectId> candidates_;
  TimePoint next_pass_time_;
  TaskGroup disk_space_holder_;
  TaskGroup block_merging_;
};

}  // namespace rostrum
