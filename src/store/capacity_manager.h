#pragma once

#include <memory>

#include "store/replica_admission.h"

namespace rostrum {

constexpr bool IsCachePurpose(CopyPurpose purpose) {
  return purpose == CopyPurpose::kRead || purpose == CopyPurpose::kPrefetch;
}

// The capacity of one new copy, in exactly one of the tiers.
struct Reservation {
  std::shared_ptr<ArenaBuffer> memory;
  DiskLocation location;
};

// Chooses the tier of admitted copies, and evicts other copies for them. No call waits.
class CapacityManager {
 public:
  CapacityManager(EventLoop& loop, Arena& arena, CopyTable& table, DiskSpace& space, DiskTier& disk,
                  const Spiller& spiller, ReplicaAdmission& admission)
      : loop_(loop),
        arena_(arena),
        table_(table),
        space_(space),
        disk_(disk),
        spiller_(spiller),
        admission_(admission) {}

  // Fails with kBackpressure.
  Result<Reservation> Reserve(const ObjectDescriptor& object, const CopyOptions& options);

  // Evicts clean and cache copies as necessary. Returns null if that does not free enough.
  std::shared_ptr<ArenaBuffer> AllocateMemory(const ObjectDescriptor& object, CopyPurpose purpose);
  // AllocateMemory for a put, without keeping the memory. Pins and fragmentation can make it fail
  // although GetAvailableMemory suffices.
  bool ReclaimMemoryFor(const ObjectDescriptor& object);

  // True if a repair or restore should wait for the RAM that spill is about to free. Reserve would
  // give it a file of its own, which takes more disk space than the limit of puts allows for.
  bool ShouldAwaitSpill(const ObjectDescriptor& object, CopyPurpose purpose);

  // Free, or reclaimable without a disk write.
  uint64_t GetAvailableMemory() const;
  // False if neither a running spill nor the release of pins can free capacity for `object`.
  bool MayGainMemory(const ObjectDescriptor& object) const;
  LoadReport GetLoad() const;

 private:
  Status LimitCopyCount();
  void Evict(StoredCopy& copy);

  EventLoop& loop_;
  Arena& arena_;
  CopyTable& table_;
  DiskSpace& space_;
  DiskTier& disk_;
  const Spiller& spiller_;
  ReplicaAdmission& admission_;
  TimePoint fill_deadline_;  // The last such copy that got RAM should be complete by then.
};

}  // namespace rostrum
