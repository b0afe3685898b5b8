// An origin identifies one incarnation of a name. Its high bits name the shard that issued it, and
// its low bits are a counter that increases within that shard. The counter is at least the time of
// the name's first put, in milliseconds since 1970, so that other spaces do not repeat it.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace rostrum {

inline constexpr int kOriginCounterBitCount = 44;

constexpr uint64_t MakeOrigin(RaftGroupId shard, uint64_t counter) {
  return ((uint64_t{ToInteger(shard)} + 1) << kOriginCounterBitCount) + counter;
}

// Returns 0 for an origin of releases 0.1 and 0.2. A client can pass any origin, so the number of
// results is bounded.
constexpr uint64_t GetOriginIssuer(uint64_t origin) {
  return (origin >> kOriginCounterBitCount) % 512;
}

constexpr uint64_t GetOriginCounter(uint64_t origin) {
  return origin % (uint64_t{1} << kOriginCounterBitCount);
}

}  // namespace rostrum
