#include "store/address_space.h"

#include <malloc.h>
#include <pthread.h>
#include <sys/resource.h>

#include <algorithm>

#include "base/bytes.h"

namespace rostrum {

void LimitThreadAddressSpace() {
  constexpr uint64_t kStackBytes = kMiB;
  // An arena maps 64 MiB at a time, and twice that while it aligns them.
  constexpr uint64_t kLimitBytesPerArena = kGiB;
  constexpr uint64_t kMaxArenaCount = 8;
  rlimit limit{};
  if (getrlimit(RLIMIT_AS, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return;
  const uint64_t arena_count = std::min(1 + limit.rlim_cur / kLimitBytesPerArena, kMaxArenaCount);
  // NOLINTNEXTLINE(concurrency-mt-unsafe)
  mallopt(M_ARENA_MAX, static_cast<int>(arena_count));
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kStackBytes);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

}  // namespace rostrum
