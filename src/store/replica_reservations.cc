#include "store/replica_reservations.h"

#include <algorithm>

#include "store/arena.h"

namespace rostrum {

void ReplicaReservations::AddReservation(const ObjectDescriptor& object) {
  table_.AddToStream(object);
  for (StreamHolding* total : {&reserved_, &withheld_}) {
    total->byte_count += Arena::GetFootprint(object);
    ++total->copy_count;
  }
}

void ReplicaReservations::RemoveReservation(const ObjectDescriptor& object) {
  table_.SubtractFromStream(object);
  reserved_.byte_count -= Arena::GetFootprint(object);
  --reserved_.copy_count;
  YieldCapacity(Arena::GetFootprint(object));
}

std::shared_ptr<void> ReplicaReservations::RegisterConversion(ObjectId object,
                                                              Conversion conversion) {
  return {this, [entry = conversions_.emplace(object, conversion)](ReplicaReservations* self) {
            self->conversions_.erase(entry);
          }};
}

const ReplicaReservations::Conversion* ReplicaReservations::FindConversion(ObjectId object) const {
  const auto entry = conversions_.find(object);
  return entry == conversions_.end() ? nullptr : &entry->second;
}

void ReplicaReservations::YieldCapacity(uint64_t size) {
  withheld_ = {SubtractSaturating(withheld_.byte_count, size),
               SubtractSaturating(withheld_.copy_count, 1)};
}

void ReplicaReservations::ReclaimCapacity(const StreamHolding& limit) {
  withheld_ = {std::clamp(limit.byte_count, withheld_.byte_count, reserved_.byte_count),
               std::clamp(limit.copy_count, withheld_.copy_count, reserved_.copy_count)};
}

}  // namespace rostrum
