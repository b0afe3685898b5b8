#pragma once

#include <memory>

#include "base/clock.h"
#include "store/store.h"

namespace rostrum {

// Brings committed versions into the local Store. Concurrent callers share one transfer.
class ObjectFetcher {
 public:
  // Returns the complete local copy, whose checksum matches `record`. An existing copy keeps its
  // purpose. Fails with kBackpressure if the store has no capacity by `admission_deadline`, and
  // with kUnavailable once every holder in `record` has failed.
  Task<Result<std::shared_ptr<Copy>>> Fetch(VersionRecord record, CopyPurpose purpose,
                                            TimePoint admission_deadline);
};

}  // namespace rostrum
