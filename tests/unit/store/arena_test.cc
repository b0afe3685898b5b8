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

void ExpectValidExtents(const ObjectDescriptor& object, const std::vector<Extent>& extents) {
  uint64_t total_length = 0;
  for (const Extent& extent : extents) {
    EXPECT_EQ(total_length % object.chunk_size, 0);
    EXPECT_TRUE(object.IsInline() || extent.offset % getpagesize() == 0);
    total_length += extent.length;
  }
  EXPECT_EQ(total_length, Arena::GetFootprint(object));
}

using ArenaAllocatorTest = testing::TestWithParam<bool>;

std::shared_ptr<Arena> CreateArena(uint64_t size, bool use_frames) {
  return std::make_shared<Arena>(size, use_frames ? CreateFrameAllocator : CreateBestFitAllocator);
}

INSTANTIATE_TEST_SUITE_P(UseFrames, ArenaAllocatorTest, testing::Bool());

TEST_P(ArenaAllocatorTest, ReusesAFreedExtentBeforeUntouchedMemory) {
  const auto arena = CreateArena(64 * kMiB, GetParam());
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
  ExpectValidExtents(object, extents);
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

TEST(ArenaTest, FramesHoldALargeObjectInAnyOrder) {
  const auto arena = CreateArena(32 * kMiB, /*use_frames=*/true);
  BufferList buffers;
  while (auto buffer = Allocate(*arena, 2 * kMiB)) buffers.push_back(buffer);
  for (size_t index = 0; index < buffers.size(); index += 2) buffers[index].reset();
  EXPECT_EQ(Allocate(*arena, 16 * kMiB + 1), nullptr);
  EXPECT_EQ(Allocate(*arena, 16 * kMiB)->GetExtents().size(), 8);
}

TEST(ArenaTest, FrameServesOneSizeClassUntilItIsEmpty) {
  const auto arena = CreateArena(2 * kMiB, /*use_frames=*/true);
  BufferList buffers;
  while (auto buffer = Allocate(*arena, 1000)) buffers.push_back(buffer);
  EXPECT_EQ(buffers.size(), 2048);
  buffers.resize(1);
  EXPECT_NE(Allocate(*arena, 900), nullptr);
  EXPECT_EQ(Allocate(*arena, 2000), nullptr);
  buffers.clear();
  EXPECT_NE(Allocate(*arena, 2000), nullptr);
}

TEST_P(ArenaAllocatorTest, RandomAllocationsNeverOverlapAndLeakNothing) {
  // With either size, some of the allocations fail.
  const auto arena = CreateArena((GetParam() ? 96 : 16) * kMiB, GetParam());
  std::mt19937_64 random(1);
  BufferList buffers(200);
  for (int step = 0; step < 5000; ++step) {
    const uint64_t size = random() % (uint64_t{1} << (random() % 23));
    const auto new_buffer = Allocate(*arena, size);
    if (new_buffer) ExpectValidExtents(MakeTestObject(1, size), new_buffer->GetExtents());
    buffers[random() % buffers.size()] = new_buffer;
    std::vector<Extent> extents;
    for (const auto& buffer : buffers) {
      if (buffer) std::ranges::copy(buffer->GetExtents(), std::back_inserter(extents));
    }
    std::ranges::sort(extents, {}, &Extent::offset);
    const auto overlaps = [](Extent left, Extent right) { return left.GetEnd() > right.offset; };
    ASSERT_EQ(std::ranges::adjacent_find(extents, overlaps), extents.end());
  }
  buffers.clear();
  EXPECT_EQ(arena->GetFreeBytes(), arena->GetCapacity());
  EXPECT_NE(Allocate(*arena, arena->GetCapacity()), nullptr);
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
