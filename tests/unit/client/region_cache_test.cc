#include "client/memory/region_cache.h"

#include <gtest/gtest.h>

namespace rostrum::client {
namespace {

class RegionCacheTest : public testing::Test {
 protected:
  // Allocates `region_count` regions, releases them together, and returns how many were new.
  size_t RunBatch(size_t region_count, uint64_t size = 100) {
    RegionCache::Entries entries;
    size_t miss_count = 0;
    while (entries.size() < region_count) {
      std::unique_ptr<MemoryRegion> region = cache_.TakeRegion(size, evicted_);
      if (!region) {
        region = std::make_unique<MemoryRegion>(MemoryRegion{MutableByteView(buffer_).first(size)});
        ++miss_count;
      }
      entries.push_back({std::move(region), now_});
    }
    created_count_ += miss_count;
    cache_.AddRegions(entries, evicted_);
    return miss_count;
  }

  size_t CountCachedRegions() const { return created_count_ - evicted_.size(); }

  Bytes buffer_ = Bytes(1000);
  RegionCache cache_{/*max_bytes=*/1000};
  RegionCache::Entries evicted_;
  TimePoint now_;
  size_t created_count_ = 0;
};

TEST_F(RegionCacheTest, KeepsAWholeBatchOnlyAfterItWasMissed) {
  EXPECT_EQ(RunBatch(8), 8);
  EXPECT_EQ(CountCachedRegions(), 1);
  EXPECT_EQ(RunBatch(8), 7);
  EXPECT_EQ(RunBatch(8), 0);

  cache_.Clear(evicted_);
  EXPECT_EQ(RunBatch(8), 8);
  EXPECT_EQ(CountCachedRegions(), 1);
}

TEST_F(RegionCacheTest, KeepsOneRegionOfALoopWithChangingSizes) {
  for (const uint64_t size : {100, 200, 400, 100, 800, 200}) {
    EXPECT_EQ(RunBatch(1, size), 1);
    EXPECT_EQ(CountCachedRegions(), 1);
  }
}

TEST_F(RegionCacheTest, BoundsTheBytesAndTheAgeOfItsRegions) {
  for (int count = 0; count < 5; ++count) RunBatch(30);
  EXPECT_EQ(CountCachedRegions(), 11);
  now_ += 2 * RegionCache::kMaxAge;
  EXPECT_EQ(RunBatch(1), 0);
  EXPECT_EQ(CountCachedRegions(), 1);
}

}  // namespace
}  // namespace rostrum::client
