#pragma once

#include <optional>
#include <string>
#include <vector>

#include "store/admission.h"
#include "store/arena.h"
#include "store/reserve_usage_file.h"
#include "store/spiller.h"
#include "store/store.h"

namespace rostrum {

// The state of a node that has joined a running space. See usage_floor.h.
struct UsageFloors {
  UsageFloor bytes;
  UsageFloor disk_bytes;
  UsageFloor copy_count;
  uint64_t block_overhead = 2 * kSectorBytes;  // An upper bound, until it has been measured.
  bool has_demand = false;
  std::function<void()> request_update = [] {};  // See SpaceDemand.
};

// Applies the rule of store/admission.h to each of a node's resources. No call waits.
class ReplicaAdmission {
 public:
  ReplicaAdmission(EventLoop& loop, const Arena& arena, CopyTable& table, DiskSpace& space,
                   Spiller& spiller, ReserveUsageFile& reserve, uint64_t max_copy_count)
      : loop_(loop),
        arena_(arena),
        table_(table),
        space_(space),
        spiller_(spiller),
        reserve_(reserve),
        max_copy_count_(max_copy_count) {}

  void SetUsableShares(const UsableShares& shares) {
    shares_ = shares;
    space_.set_filesystem_share(shares.filesystem);
  }
  void set_retained_counts(Store::RetainedCounts counts) { retained_counts_ = std::move(counts); }
  uint64_t max_copy_count() const { return max_copy_count_; }

  // Store documents these three.
  void ExpectSpaceDemand() { floors_ = UsageFloors(); }
  bool SetSpaceDemand(SpaceDemand demand);
  void ClearSpaceDemand();
  // Call it if the node has started without spill files.
  void RecordEmptyStart() { has_unknown_reserve_usages_ = reserve_.usages() == ReserveUsages(); }

  // Fails with kBackpressure.
  Status AdmitReplica(const ObjectDescriptor& object, const CopyOptions& options);
  // Returns why the node refuses the replica, or an empty string.
  std::string FindExceededLimit(const ObjectDescriptor& object, const CopyOptions& options) const;
  // False if an admitted put has to go to the disk, because the remaining RAM is what the next
  // stage would have if the disk failed or filled unexpectedly.
  bool MayPutInMemory(const ObjectDescriptor& object) const;

  // These keep the ReserveUsages. Call RecordPut before `copy` counts as a replica, and
  // RecordRemoval before it stops counting. Store documents RecordDrop.
  void RecordPut(StoredCopy& copy);
  void RecordDrop(StoredCopy& copy, bool has_retired) const;
  void RecordRemoval(StoredCopy& copy);

  CapacityUsage GetCapacityUsage() const;
  // What both tiers can still store of replicas, regardless of the limit of puts.
  uint64_t GetFreeBytes() const;
  // The RAM that readers of objects of `size` may pin besides that of the unwritten replicas. The
  // rest is what the disk lacks of the next stage's reserve.
  uint64_t GetPinnableBytes(uint64_t size) const;
  FlushSpace GetFlushSpace() const;
  // See NodeUsage::limits.
  std::vector<std::string> DescribeLimits() const;

 private:
  struct Refusal {
    ObjectDescriptor object;
    CopyOptions options;
    TimePoint expiry_time;
  };

  // These set `peer_used` only to a lower bound, and no `free` for bytes. `length` is what the
  // replica takes on disk.
  ResourceState GetCopyCountState(std::string_view stream, CopyPurpose purpose) const;
  ResourceState GetByteState(std::string_view stream, CopyPurpose purpose) const;
  ResourceState GetDiskState(std::string_view stream, uint64_t length, CopyPurpose purpose) const;
  // True if the UsageFloors apply.
  bool HasFloorFor(CopyPurpose purpose) const;
  bool HasUsedInitialAllowance() const;
  bool IsDurable(std::string_view stream) const { return table_.IsDurable(stream); }

  // See FindExceededLimit.
  std::string CheckCopyCount(std::string_view stream, const CopyOptions& options) const;
  std::string CheckBytes(std::string_view stream, uint64_t size, const CopyOptions& options) const;
  std::string CheckDiskBytes(std::string_view stream, uint64_t length,
                             const CopyOptions& options) const;

  // IsAdmitted, after setting `state.peer_used` from what `get_used` returns for each stream.
  bool IsAdmittedAmongStreams(const ResourceRequest& request, ResourceState& state,
                              const auto& get_used) const;
  // The copies that the streams of `retained_counts_` other than `stream` have yet to take.
  uint64_t GetRetentionReserve(std::string_view stream) const;
  uint64_t GetMeanObjectBytes() const;
  uint64_t GetUnwrittenBytes() const;  // Of the replicas that have no disk space yet.
  uint64_t GetNodeCapacity() const;
  uint64_t GetNextStageMemoryBytes() const { return arena_.GetCapacity() / 16; }
  // What all streams together leave to a new one with objects of `size`.
  uint64_t GetNextStageReserve(uint64_t size) const {
    return GetPutReserve(size, table_.charged().byte_count, table_.charged().byte_count);
  }
  // GetFreeBytes for a replica of `stream`.
  uint64_t GetFreeBytesFor(std::string_view stream, uint64_t size, CopyPurpose purpose) const;
  std::string DescribeDiskLimit() const;

  EventLoop& loop_;
  const Arena& arena_;
  const CopyTable& table_;
  DiskSpace& space_;
  Spiller& spiller_;
  ReserveUsageFile& reserve_;
  const uint64_t max_copy_count_;
  UsableShares shares_;
  Store::RetainedCounts retained_counts_;
  std::optional<Refusal> last_refusal_;
  std::optional<UsageFloors> floors_;
  // A new disk does not know how far puts have filled the space, and would renew the reserve.
  bool has_unknown_reserve_usages_ = false;
};

}  // namespace rostrum
