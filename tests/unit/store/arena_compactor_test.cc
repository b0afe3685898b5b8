#include <random>

#include "store_fixture.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

// The parameter is the largest size of the small objects.
class ArenaCompactorTest : public StoreFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr uint64_t kRamBytes = 64 * kMiB;

  // Leaves a random sixteenth of the small objects that have filled most of the arena.
  ObjectList AgeArena(uint64_t byte_count,
                      const std::function<void(const ObjectList&)>& before_removal = {}) {
    options_.ram_bytes = kRamBytes;
    options_.disk_bytes = 4 * kRamBytes;
    RestartStore();
    ObjectList survivors;
    ObjectList removed_objects;
    for (uint64_t total = 0; total < byte_count;) {
      const ObjectDescriptor object = *PutObject(random_() % GetParam());
      (random_() % 16 == 0 ? survivors : removed_objects).push_back(object);
      total += object.size;
    }
    if (before_removal) before_removal(survivors);
    RemoveObjects(removed_objects);
    return survivors;
  }

  std::minstd_rand random_;
};

INSTANTIATE_TEST_SUITE_P(Sizes, ArenaCompactorTest, testing::Values(8 * kKiB, 128 * kKiB, kMiB));

TEST_P(ArenaCompactorTest, LargeObjectFitsInOneExtentBesideTheSurvivors) {
  const ObjectList survivors = AgeArena(kRamBytes * 7 / 8);
  const auto memory = FindCopy(*PutObject(kRamBytes * 3 / 4))->PinMemory();
  ASSERT_NE(memory, nullptr);
  EXPECT_EQ(memory->GetExtents().size(), 1);
  for (const ObjectDescriptor& object : survivors) ASSERT_TRUE(IsInMemory(object));
  ExpectIntact(survivors);
}

TEST_P(ArenaCompactorTest, ViewKeepsItsBytesWhileTheArenaIsCompactedAndRefilled) {
  ObjectDescriptor viewed_object;
  std::shared_ptr<ArenaBuffer> view;
  const ObjectList survivors = AgeArena(kRamBytes * 7 / 8, [&](const ObjectList& objects) {
    viewed_object = objects.back();
    view = FindCopy(viewed_object)->PinMemory();
  });
  PutObjects(2 * kMiB, 40);
  const Bytes contents = MakeTestContents(viewed_object);
  const ByteView chunk = view->GetChunk(0);
  EXPECT_TRUE(std::ranges::equal(chunk, ByteView(contents).first(chunk.size())));
  ExpectIntact(survivors);
}

TEST_P(ArenaCompactorTest, PartitionedArenaKeepsLargeObjectsApart) {
  options_.use_partitioned_arena = true;
  const ObjectList survivors = AgeArena(kRamBytes / 2);
  const auto memory = FindCopy(*PutObject(kRamBytes * 3 / 4))->PinMemory();
  ASSERT_NE(memory, nullptr);
  EXPECT_EQ(memory->GetExtents().size(), 1);
  ExpectIntact(survivors);
}

}  // namespace
}  // namespace rostrum
