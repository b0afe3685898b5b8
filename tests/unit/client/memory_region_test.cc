#include "client/memory/memory_region.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace rostrum::client {
namespace {

TEST(PrivateMemoryTest, ReusesARegionOnlyAfterItsLastOwnerHasReleasedIt) {
  constexpr uint64_t kSize = 2 * kHugePageBytes;
  MemoryRegion first = *AllocatePrivateMemory(kSize - 1);
  std::ranges::fill(first.bytes, std::byte{1});
  MemoryRegion alias = std::exchange(first, {});

  const MemoryRegion second = *AllocatePrivateMemory(kSize);
  std::ranges::fill(second.bytes, std::byte{2});
  EXPECT_EQ(std::ranges::count(alias.bytes, std::byte{1}), kSize - 1);

  alias = {};
  const MemoryRegion reused = *AllocatePrivateMemory(kSize);
  EXPECT_EQ(reused.bytes.size(), kSize);
  EXPECT_EQ(reused.bytes.front(), std::byte{1});
  EXPECT_EQ(AllocatePrivateMemory(kSize)->bytes.front(), std::byte{0});
}

TEST(PrivateMemoryTest, DoesNotReuseARegionOfAnotherSize) {
  for (const uint64_t page_count : {3, 4, 1}) {
    const MemoryRegion region = *AllocatePrivateMemory(page_count * kHugePageBytes);
    EXPECT_EQ(region.bytes.front(), std::byte{0});
    std::ranges::fill(region.bytes, std::byte{1});
  }
}

}  // namespace
}  // namespace rostrum::client
