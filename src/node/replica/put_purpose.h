#pragma once

#include "protocol/admission_class.h"
#include "store/store.h"

namespace rostrum {

// Returns how a node admits a put's first copy or standby replica.
inline CopyOptions GetCopyOptions(const AdmissionClass& admission) {
  CopyOptions options(admission.is_lagging ? CopyPurpose::kLaggingPut : CopyPurpose::kPut);
  if (admission.is_lagging && !admission.has_consumers) options.purpose = CopyPurpose::kLateStepPut;
  if (admission.is_restored)
    options.purpose = admission.may_exceed_limit ? CopyPurpose::kRepair : CopyPurpose::kRestore;
  if (admission.regeneration) {
    options.purpose = admission.regeneration->is_awaited ? CopyPurpose::kAwaitedRegeneration
                                                         : CopyPurpose::kRegeneration;
  }
  options.missing_replica_count = admission.missing_replica_count;
  options.replaced_bytes = admission.replaced_bytes;
  options.run_reserve_count = admission.run_reserve_count;
  return options;
}

}  // namespace rostrum
