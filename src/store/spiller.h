#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>

#include "store/disk_tier.h"

namespace rostrum {

// Thresholds on the replicas that exist only in RAM, in percent of the arena.
enum class Watermark : uint8_t {
  kEarlySpill = 20,      // Replaces kSpill while the node receives for a consumer that lags.
  kSpill = 50,           // Spill starts, at a rate that is proportional to the excess.
  kFullRate = 60,        // Spill runs at the disk's rate, and the node accepts no overflow.
  kOverflow = 70,        // The disk does not keep up, so replicas move to other nodes.
  kUrgentOverflow = 85,  // A move does not wait for the running writes.
};

// Decides when replicas are written to disk. Spill runs ahead of demand, so that an allocation
// only has to drop a clean copy.
class Spiller {
 public:
  // `on_written` runs after each write.
  Spiller(EventLoop& loop, CopyTable& table, DiskSpace& space, DiskTier& disk, uint64_t ram_bytes,
          std::function<void()> on_written);

  // Starts writes while the replicas that exist only in RAM exceed Watermark::kSpill.
  void StartSpills();
  // StartSpills leaves this much disk space to WriteCopy.
  void set_reserved_disk_bytes(uint64_t byte_count) { reserved_disk_bytes_ = byte_count; }

  // True if `copy` is in a block that can be synced.
  bool IsWritten(const StoredCopy& copy) const;
  // Writes a complete replica to disk, unless IsWritten.
  Task<Status> WriteCopy(std::shared_ptr<StoredCopy> copy);
  // WriteCopy once most earlier calls have finished. Concurrent files share the disk chunk by
  // chunk, and none of them survives a SIGKILL before its last write.
  Task<Status> WriteCopyInOrder(std::shared_ptr<StoredCopy> copy);

  // The copies that wait for the next batch of WriteCopy. They have no disk space yet, although
  // their residency is kWriting.
  uint64_t requested_bytes() const { return requested_bytes_; }

  // Returns by how much `watermark` would be exceeded with `added_bytes` more of replicas.
  uint64_t GetExcessBytes(Watermark watermark, uint64_t added_bytes = 0) const;

  // Spills from Watermark::kEarlySpill for a while, so that the next burst fits below
  // Watermark::kOverflow, and stays on this node.
  void StartEarlySpill();

  // Returns once Watermark::kOverflow is exceeded, the burst of puts that exceeded it is over, and
  // the running writes will not soon remove the excess.
  Task<> AwaitOverflow();

  // A commit was running or imminent at `time`. Thread-safe.
  void RecordCommitActivity(TimePoint time);

  // Spreading a burst over time leaves the disk unsaturated for syncs of the consensus log.
  SpillDemand GetDemand() const;
  // Call it when a block has moved to RAM. Spill then waits for the space of a whole pack block:
  // each small one would lose capacity to its header and padding.
  void RecordDisplacement();

 private:
  bool IsOverflowBeingWritten() const;
  uint64_t GetSpillDemandBytes() const;
  uint64_t GetSpillableBytes(bool is_pack) const;
  std::vector<StoredCopy*> SampleVictims();
  void StartPackWrite(std::vector<StoredCopy*> victims);
  void StartFileWrite(const std::shared_ptr<StoredCopy>& copy);
  void RequestWrite(const std::shared_ptr<StoredCopy>& copy);
  Task<> RunWrite(CopyList copies, Task<Status> write);
  Task<> WriteRequestedCopies();

  EventLoop& loop_;
  CopyTable& table_;
  DiskSpace& space_;
  DiskTier& disk_;
  const uint64_t ram_bytes_;
  std::function<void()> on_written_;
  Notifier overflowed_{loop_};
  // Moves keep the excess low, which must not slow the spill that they only supplement.
  TimePoint overflow_end_time_;
  TimePoint early_spill_end_time_;
  std::atomic<TimePoint> burst_end_time_;
  uint64_t min_pack_space_bytes_ = 0;
  uint64_t reserved_disk_bytes_ = 0;
  size_t write_count_ = 0;
  size_t waiter_count_ = 0;  // Of WriteCopy.
  size_t ordered_write_count_ = 0;
  uint64_t ordered_write_bytes_ = 0;
  Notifier ordered_write_finished_{loop_};
  // Small copies that WriteCopy waits for. Those that arrive during one write share the next.
  std::deque<std::shared_ptr<StoredCopy>> requested_copies_;
  uint64_t requested_bytes_ = 0;
  TaskGroup requested_writes_;
  TaskGroup tasks_;
};

}  // namespace rostrum
