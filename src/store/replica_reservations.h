#pragma once

#include <cstdint>

#include "store/copy_table.h"

namespace rostrum {

// The capacity that a node reserves for the missing replicas of versions with lineage. A
// reservation counts towards its stream's holding, and puts leave it free.
//
// Repairs, regenerations and conversions take that capacity. It is then no longer withheld from
// puts, which would otherwise lose the next stage's reserve (I19).
class ReplicaReservations {
 public:
  explicit ReplicaReservations(CopyTable& table) : table_(table) {}

  void AddReservation(const ObjectDescriptor& object);
  void RemoveReservation(const ObjectDescriptor& object);

  const StreamHolding& reserved() const { return reserved_; }
  const StreamHolding& withheld() const { return withheld_; }  // At most `reserved()`.
  // Records that a replica of `size` bytes has been admitted regardless of the reservations.
  void YieldCapacity(uint64_t size);
  // Withholds yielded capacity again, up to a total of `limit`.
  void ReclaimCapacity(const StreamHolding& limit);

 private:
  CopyTable& table_;
  StreamHolding reserved_;
  StreamHolding withheld_;
};

}  // namespace rostrum
