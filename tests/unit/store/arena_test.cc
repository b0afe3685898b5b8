#include "store/arena.h"

#include <gmock/gmock.h>

#include <random>

#include "support/test_objects.h"

namespace rostrum {
namespace {

using testing::HasSubstr;
using BufferList = std::vector<std::shared_ptr<ArenaBuffer>>;

std::shared_ptr<ArenaBuffer> Allocate(Arena& arena, uint64_t size) {
  return arena.Allocate(MakeTestObject(1, size));
}

TEST(ArenaTest, ReusesAFreedExtentBeforeUntouchedMemory) {
  const auto arena = std::make_shared<Arena>(64 * kMiB);
  auto first = Allocate(*arena, 4 * kMiB);
  const auto second = Allocate(*arena, 4 * kMiB);
  const uint64_t first_offset = first->GetExtents().front().offset;
  first.reset();
  EXPECT_EQ(Allocate(*arena, 3 * kMiB)->GetExtents().front().offset, first_offset);
}

TEST(ArenaTest, ScattersAnObjectOverFragmentedMemory) {
  const auto arena = std::make_shared<Arena>(16 * kMiB);
  BufferList buffers;
  while (auto buffer = Allocate(*arena, 1'100'000)) buffers.push_back(buffer);
  for (size_t index = 0; index < buffers.size(); index += 2) buffers[index].reset();

  const ObjectDescriptor object = MakeTestObject(1, 8 * kMiB + 1);
  const auto buffer = arena->Allocate(object);
  ASSERT_NE(buffer, nullptr);
  const std::vector<Extent>& extents = buffer->GetExtents();
  ASSERT_GT(extents.size(), 1);
  for (size_t index = 0; index + 1 < extents.size(); ++index) {
    EXPECT_EQ(extents[index].offset % getpagesize(), 0);
    EXPECT_EQ(extents[index].length % object.chunk_size, 0);
  }
}

TEST(ArenaTest, InlineObjectsDoNotFragmentLargeOnes) {
  const auto arena = std::make_shared<Arena>(64 * kMiB);
  BufferList small_buffers;
  BufferList large_buffers;
  for (int round = 0; round < 50; ++round) {
    large_buffers.push_back(Allocate(*arena, kMiB));
    for (int i = 0; i < 100; ++i) small_buffers.push_back(Allocate(*arena, kKiB));
  }
  large_buffers.clear();
  EXPECT_EQ(Allocate(*arena, 58 * kMiB)->GetExtents().size(), 1);
}

TEST(ArenaTest, RandomAllocationsNeverOverlapAndLeakNothing) {
  const auto arena = std::make_shared<Arena>(16 * kMiB);
  std::mt19937_64 random(1);
  BufferList buffers(200);
  for (int step = 0; step < 5000; ++step) {
    const uint64_t size = random() % (uint64_t{1} << (random() % 23));
    buffers[random() % buffers.size()] = Allocate(*arena, size);
    std::vector<Extent> extents;
    for (const auto& buffer : buffers) {
      if (buffer) std::ranges::copy(buffer->GetExtents(), std::back_inserter(extents));
    }
    std::ranges::sort(extents, {}, &Extent::offset);
    const auto overlaps = [](Extent left, Extent right) { return left.GetEnd() > right.offset; };
    ASSERT_EQ(std::ranges::adjacent_find(extents, overlaps), extents.end());
  }
  buffers.clear();
  EXPECT_NE(Allocate(*arena, 16 * kMiB), nullptr);
}

TEST(ArenaTest, SharedArenaIsVisibleThroughItsDescriptorAndCannotShrink) {
  for (const bool use_huge_pages : {false, true}) {
    const auto arena = *Arena::CreateShared(kMinArenaBytes, use_huge_pages);
    const auto buffer = Allocate(*arena, kMiB);
    buffer->GetChunk(2)[0] = std::byte{7};
    std::byte value{};
    const auto offset = static_cast<off_t>(buffer->GetChunkFileOffset(2).value());
    ASSERT_EQ(pread(arena->GetDescriptor(), &value, 1, offset), 1);
    EXPECT_EQ(value, std::byte{7});
    EXPECT_NE(ftruncate(arena->GetDescriptor(), 0), 0);
  }
}

TEST(ArenaTest, RefusesSizesOutsideItsLimits) {
  EXPECT_THAT(Arena::CreateShared(kMiB, true).status().message(), HasSubstr("below the minimum"));
  EXPECT_THAT(Arena::CreateShared(kGiB * kGiB, true).status().message(), HasSubstr("memory limit"));
}

}  // namespace
}  // namespace rostrum
