#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "store/copy_table.h"

namespace rostrum {

// The capacity that a node reserves for the missing replicas of versions with lineage. A
// reservation counts towards its stream's holding, and puts leave it free.
//
// A conversion may take only its own reservation, unless its version was regenerated. Repairs and
// regenerations may take any. That is then no longer withheld from puts, which would otherwise lose
// the next stage's reserve (I19).
class ReplicaReservations {
 public:
  explicit ReplicaReservations(CopyTable& table) : table_(table) {}

  // `is_restored` means that the version's shard has made the reservation, instead of its put.
  void AddReservation(const ObjectDescriptor& object, bool is_restored);
  void RemoveReservation(const ObjectDescriptor& object, bool is_restored);

  const StreamHolding& reserved() const { return reserved_; }
  const StreamHolding& withheld() const { return withheld_; }  // At most `reserved()`.
  bool HasYieldedCapacity() const {
    return withheld_.byte_count < reserved_.byte_count ||
           withheld_.copy_count < reserved_.copy_count;
  }

  // Which reservations of other versions a replica may take.
  enum class Access : uint8_t { kNone, kRestored, kAll };

  // Returns the part of `withheld`, a capacity that puts leave free, which `access` excludes.
  StreamHolding GetExcludedCapacity(const StreamHolding& withheld, Access access) const;

  struct Conversion {
    bool has_reservation = false;  // On this node.
    Access access = Access::kNone;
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
  StreamHolding unrestored_;  // The part of `reserved_` that puts have made.
  std::multimap<ObjectId, Conversion> conversions_;
};

}  // namespace rostrum
