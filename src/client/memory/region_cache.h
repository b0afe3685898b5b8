#pragma once

#include <list>
#include <memory>

#include "base/clock.h"
#include "client/memory/memory_region.h"

namespace rostrum::client {

// Keeps released private regions, because faulting in and zeroing new pages takes longer than the
// copy into them. It keeps only the last one, until the caller has released several at once and
// then needed new ones, as a loop of GetMany does. Not thread-safe.
class RegionCache {
 public:
  struct Entry {
    std::unique_ptr<MemoryRegion> region;
    TimePoint release_time;
  };
  using Entries = std::list<Entry>;

  static constexpr Duration kMaxAge = std::chrono::seconds(1);

  // `max_bytes` bounds the regions besides the last one.
  explicit RegionCache(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  // These move regions to `evicted`, so that the caller can unmap them without a lock.

  // Returns a region with `size` bytes or up to a quarter more, or null.
  std::unique_ptr<MemoryRegion> TakeRegion(uint64_t size, Entries& evicted);
  // Takes the entries of `released`.
  void AddRegions(Entries& released, Entries& evicted);
  void Clear(Entries& evicted);

 private:
  uint64_t EvictOldestRegion(Entries& evicted);  // Returns its size.

  const uint64_t max_bytes_;
  Entries entries_;  // Oldest first.
  uint64_t byte_count_ = 0;
  uint64_t limit_bytes_ = 0;      // Of the regions besides the last one.
  uint64_t displaced_bytes_ = 0;  // Evicted by `limit_bytes_`, and not missed yet.
};

}  // namespace rostrum::client
