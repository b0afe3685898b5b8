#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "store/copy_table.h"

namespace rostrum {

// The capacity that a node reserves for the missing replicas of versions with lineage. A
// reservation counts towards its stream's holding, and puts leave it free.
//
// A conversion usually takes only its own reservation. Repairs and regenerations may take any. That
// is then no longer withheld from puts, which would otherwise lose the next stage's reserve (I19).
class ReplicaReservations {
 public:
  explicit ReplicaReservations(CopyTable& table) : table_(table) {}

  void AddReservation(const ObjectDescriptor& object);
  void RemoveReservation(const ObjectDescriptor& object);

  const StreamHolding& reserved() const { return reserved_; }
  const StreamHolding& withheld() const { return withheld_; }  // At most `reserved()`.
  bool HasYieldedCapacity() const {
    return withheld_.byte_count < reserved_.byte_count ||
           withheld_.copy_count < reserved_.copy_count;
  }

  struct Conversion {
    bool has_reservation = false;  // On this node.
    bool may_take_any = false;     // It may take the reservations of other versions.
  };

  // While the result exists, a replica of `object` is admitted as that of `conversion`.
  std::shared_ptr<void> RegisterConversion(ObjectId object, Conversion conversion);
  const Conversion* FindConversion(ObjectId object) const;  // May return null.

  // Records that a replica of `size` bytes has been admitted regardless of the reservations.
  void YieldCapacity(uint64_t size);
  // Withholds yielded capacity again, up to a total of `limit`.
  void ReclaimCapacity(const StreamHolding& limit);

 private:
  CopyTable& table_;
  StreamHolding reserved_;
  StreamHolding withheld_;
  std::multimap<ObjectId, Conversion> conversions_;
};

}  // namespace rostrum
