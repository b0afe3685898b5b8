#include "client/memory/region_cache.h"

#include <algorithm>

namespace rostrum::client {

std::unique_ptr<MemoryRegion> RegionCache::TakeRegion(uint64_t size, Entries& evicted) {
  const auto match = std::find_if(entries_.rbegin(), entries_.rend(), [size](const Entry& entry) {
    return entry.region->bytes.size() >= size && entry.region->bytes.size() <= size + size / 4;
  });
  if (match != entries_.rend()) {
    std::unique_ptr<MemoryRegion> region = std::move(match->region);
    entries_.erase(std::prev(match.base()));
    byte_count_ -= region->bytes.size();
    return region;
  }
  const uint64_t missed_bytes = std::min(displaced_bytes_, size);
  displaced_bytes_ -= missed_bytes;
  limit_bytes_ = std::min(limit_bytes_ + missed_bytes, max_bytes_);
  // The new region replaces as many cached bytes, so the cache does not raise the process's peak.
  for (uint64_t evicted_bytes = 0; evicted_bytes < size && !entries_.empty();)
    evicted_bytes += EvictOldestRegion(evicted);
  return nullptr;
}

void RegionCache::AddRegions(Entries& released, Entries& evicted) {
  for (const Entry& entry : released) byte_count_ += entry.region->bytes.size();
  entries_.splice(entries_.end(), released);
  while (entries_.size() > 1) {
    const Entry& last = entries_.back();
    if (last.release_time - entries_.front().release_time > kMaxAge) {
      EvictOldestRegion(evicted);
    } else if (byte_count_ - last.region->bytes.size() > limit_bytes_) {
      displaced_bytes_ += EvictOldestRegion(evicted);
    } else {
      break;
    }
  }
}

void RegionCache::Clear(Entries& evicted) {
  evicted.splice(evicted.end(), entries_);
  byte_count_ = limit_bytes_ = displaced_bytes_ = 0;
}

uint64_t RegionCache::EvictOldestRegion(Entries& evicted) {
  const uint64_t size = entries_.front().region->bytes.size();
  evicted.splice(evicted.end(), entries_, entries_.begin());
  byte_count_ -= size;
  return size;
}

}  // namespace rostrum::client
