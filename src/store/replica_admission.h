#pragma once

#include <optional>
#include <string>
#include <vector>

#include "store/admission.h"
#include "store/arena.h"
#include "store/replica_reservations.h"
#include "store/spiller.h"
#include "store/store.h"

namespace rostrum {

// Applies the thresholds of store/admission.h to each of a node's resources. No call waits.
class ReplicaAdmission {
 public:
  ReplicaAdmission(EventLoop& loop, const Arena& arena, CopyTable& table, DiskSpace& space,
                   const Spiller& spiller, uint64_t max_copy_count)
      : loop_(loop),
        arena_(arena),
        table_(table),
        space_(space),
        spiller_(spiller),
        max_copy_count_(max_copy_count),
        reservations_(table) {}

  void set_repair_reserve(const RepairReserve& reserve) { repair_reserve_ = reserve; }
  void set_durable_stream_filter(Store::StreamFilter filter) { is_durable_ = std::move(filter); }
  void set_retained_counts(Store::RetainedCounts counts) { retained_counts_ = std::move(counts); }
  void set_refusal_handler(Store::RefusalHandler handler) { refusal_handler_ = std::move(handler); }
  ReplicaReservations& reservations() { return reservations_; }
  uint64_t max_copy_count() const { return max_copy_count_; }

  // Fails with kBackpressure. See Store::AdmitLeadingPut for `reserved_count`.
  Status AdmitReplica(const ObjectDescriptor& object, CopyPurpose purpose,
                      uint64_t reserved_count = 0);
  bool HasCapacityFor(const ObjectDescriptor& object, uint64_t reserved_count) const {
    return FindExceededLimit(object, CopyPurpose::kPut, reserved_count).empty();
  }
  // False if an admitted put has to go to the disk, because the remaining RAM is what the next
  // stage would have if the disk failed or filled unexpectedly.
  bool MayPutInMemory(const ObjectDescriptor& object) const;

  // The capacity of both tiers that is left for replicas.
  uint64_t GetFreeCapacity() const;
  // The RAM that readers of objects of `size` may pin besides that of the unwritten replicas. The
  // rest is what the disk lacks of the next stage's reserve.
  uint64_t GetPinnableBytes(uint64_t size) const;
  FlushSpace GetFlushSpace() const;
  // See NodeUsage::limits.
  std::vector<std::string> DescribeLimits() const;

 private:
  using HoldingFilter = std::function<bool(std::string_view stream, const StreamHolding&)>;

  struct Refusal {
    ObjectDescriptor object;
    CopyPurpose purpose{};
    TimePoint expiry_time;
    uint64_t reserved_count = 0;
  };

  // These return why the node refuses the replica, or an empty string.
  std::string FindExceededLimit(const ObjectDescriptor& object, CopyPurpose purpose,
                                uint64_t reserved_count) const;
  std::string CheckResources(const ObjectDescriptor& object, CopyPurpose purpose,
                             uint64_t reserved_count, const StreamHolding& withheld) const;
  std::string CheckBytes(std::string_view stream, uint64_t size, CopyPurpose purpose,
                         uint64_t extra_bytes) const;
  std::string CheckDiskBytes(std::string_view stream, uint64_t length, CopyPurpose purpose,
                             uint64_t extra_bytes) const;
  std::string CheckCopyCount(std::string_view stream, CopyPurpose purpose,
                             uint64_t extra_count) const;

  // Returns how much of the `resource` has to remain free after `stream` has added `size` of it.
  uint64_t GetReserve(uint64_t StreamHolding::*resource, std::string_view stream, uint64_t size,
                      CopyPurpose purpose) const;
  // Streams of similar size would all count the same free bytes as their reserve. So a put leaves
  // an eighth of every stream that passes `is_counted`, each up to the size of its own.
  StreamHolding GetCombinedReserve(std::string_view stream, CopyPurpose purpose,
                                   const HoldingFilter& is_counted) const;
  // The copies that `stream` leaves to the other streams of `retained_counts_`.
  uint64_t GetRetentionReserve(std::string_view stream) const;
  uint64_t GetUnwrittenBytes() const;
  uint64_t GetNextStageMemoryBytes() const { return arena_.GetCapacity() / 16; }
  // Once the disk is full, this part of the arena is all that readers have.
  uint64_t GetReadReserveBytes() const { return arena_.GetCapacity() / 8; }
  RepairReserve GetReserveForRepair(CopyPurpose purpose) const {
    return IsRepairPurpose(purpose) ? RepairReserve() : repair_reserve_;
  }
  // What a replica that may not take the reservations leaves to them.
  StreamHolding GetWithheldCapacity(uint64_t size) const;
  bool AreReservationsBacked() const;
  uint64_t GetDiskCapacity() const { return space_.used_bytes() + space_.GetAvailableBytes(); }
  // Gives the reservations what has become free, apart from the next stage's reserve.
  void ReclaimReservedCapacity();
  // What all streams together leave to a new one with objects of `size`.
  uint64_t GetNextStageReserve(uint64_t size) const {
    return GetRequiredReserve(CopyPurpose::kPut, size, table_.replica_bytes());
  }
  // GetFreeCapacity, but the disk's excess never takes what `stream` has left of that reserve. A
  // node can start with more than fits in it, as after `--ram` or `--disk` was lowered.
  uint64_t GetFreeCapacityFor(std::string_view stream, uint64_t size) const;
  std::string DescribeDiskLimit() const;

  EventLoop& loop_;
  const Arena& arena_;
  const CopyTable& table_;
  DiskSpace& space_;
  const Spiller& spiller_;
  const uint64_t max_copy_count_;
  ReplicaReservations reservations_;
  uint64_t max_disk_capacity_ = 0;  // Since the node last had no reservations.
  Store::RefusalHandler refusal_handler_;
  RepairReserve repair_reserve_;
  Store::StreamFilter is_durable_;
  Store::RetainedCounts retained_counts_;
  std::optional<Refusal> last_refusal_;
};

}  // namespace rostrum
