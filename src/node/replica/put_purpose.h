#pragma once

#include "protocol/admission_class.h"
#include "store/store.h"

namespace rostrum {

// Returns the purpose with which a node admits a put's first copy or standby replica.
inline CopyPurpose GetPutPurpose(const AdmissionClass& admission) {
  const auto& regeneration = admission.regeneration;
  // The copy of a full space must fit in an equal one, although its streams arrive in another
  // order.
  if (admission.is_restored) return CopyPurpose::kRestoration;
  if (!regeneration && admission.is_replacement) return CopyPurpose::kReplacingPut;
  if (!regeneration) return admission.is_lagging ? CopyPurpose::kLaggingPut : CopyPurpose::kPut;
  if (regeneration->ignores_reserve) return CopyPurpose::kForcedRegeneration;
  return regeneration->is_awaited ? CopyPurpose::kAwaitedRegeneration : CopyPurpose::kRegeneration;
}

}  // namespace rostrum
