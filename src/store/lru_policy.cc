#include "store/eviction_policy.h"

namespace rostrum {

Duration EstimateByRecency(const CopyState& copy, TimePoint now) { return now - copy.access_time; }

}  // namespace rostrum
