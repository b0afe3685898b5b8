#include "store_fixture.h"

namespace rostrum {
namespace {

using SpillTest = StoreFixture;

class SpillSizeTest : public StoreFixture, public testing::WithParamInterface<uint64_t> {};

TEST_P(SpillSizeTest, FillsBothTiersWritesEachCopyOnceAndFreesEverything) {
  const ObjectList objects = PutObjects(GetParam());
  const NodeUsage usage = store_->GetUsage();
  EXPECT_GT(objects.size() * GetParam(), options_.disk_bytes * 2 / 3);
  EXPECT_LE(disk_.GetAllocatedBytes(), options_.disk_bytes);
  EXPECT_EQ(usage.disk_used_bytes, disk_.GetAllocatedBytes());
  EXPECT_LE(usage.disk_written_bytes, usage.disk_used_bytes);
  ExpectIntact(objects);

  RemoveObjects(objects);
  EXPECT_TRUE(disk_.files.empty());
  EXPECT_EQ(store_->GetUsage().disk_used_bytes, 0);
  EXPECT_EQ(store_->GetUsage().ram_used_bytes, 0);
}

TEST_P(SpillSizeTest, LoadsSpilledCopiesIntoMemory) {
  for (const ObjectDescriptor& object : PutObjects(GetParam(), 16 * kMiB / GetParam())) {
    const auto memory = LoadObject(object);
    ASSERT_TRUE(memory.ok());
    ExpectIntact({object});
  }
  EXPECT_GT(store_->GetUsage().disk_read_bytes, 4 * kMiB);
}

INSTANTIATE_TEST_SUITE_P(Sizes, SpillSizeTest,
                         testing::Values(4 * kKiB, 64 * kKiB, 100'001, 300'001, 2'000'001));

TEST_F(SpillTest, PromptlyRemovedCopiesNeverTouchTheDisk) {
  for (int round = 0; round < 10; ++round) RemoveObjects(PutObjects(kMiB, 4));
  EXPECT_EQ(disk_.write_count, 0);
}

TEST_F(SpillTest, RemovalDuringAPacedSpillFreesTheMemoryAtOnce) {
  const ObjectList objects = PutObjects(2304 * kKiB, 2);  // Below Watermark::kFullRate.
  ASSERT_GT(store_->GetUsage().disk_written_bytes, 0);
  ASSERT_LT(store_->GetUsage().disk_written_bytes, kMiB);

  for (const ObjectDescriptor& object : objects) store_->RemoveCopy(object.id);
  loop_.RunFor(2 * disk_.conditions.max_delay);
  EXPECT_EQ(store_->GetUsage().ram_used_bytes, 0);
  loop_.RunFor(std::chrono::seconds(1));
  EXPECT_TRUE(disk_.files.empty());
  EXPECT_EQ(store_->GetUsage().disk_error, "");
}

TEST_F(SpillTest, SmallCopiesShareWrites) {
  const ObjectList objects = PutObjects(4 * kKiB, 4000);
  EXPECT_LT(disk_.write_count, objects.size() / 16);  // The smallest paced write is 64 KiB.
}

TEST_F(SpillTest, KeepsTheOldestUnconsumedVersionsInMemory) {
  const ObjectList objects = PutObjects(kMiB, 24);
  EXPECT_TRUE(IsInMemory(objects[0]));
  EXPECT_TRUE(IsInMemory(objects[4]));
  EXPECT_FALSE(IsInMemory(objects[20]));
}

TEST_F(SpillTest, LruKeepsTheNewestVersionsInMemory) {
  options_.use_lru_eviction = true;
  RestartStore();
  const ObjectList objects = PutObjects(kMiB, 24);
  EXPECT_FALSE(IsInMemory(objects[0]));
  EXPECT_TRUE(IsInMemory(objects[20]));
  ExpectIntact(objects);
}

TEST_F(SpillTest, FrameAllocatorSpillsAndReloadsObjectsOfEverySize) {
  options_ = {.ram_bytes = 16 * kMiB, .disk_bytes = 64 * kMiB, .use_frame_allocator = true};
  RestartStore();
  ObjectList objects;
  for (const uint64_t size : {1000, 100'000, 2'500'000, 3'500'000}) {
    std::ranges::copy(PutObjects(size, 5), std::back_inserter(objects));
  }
  ASSERT_EQ(objects.size(), 20);
  loop_.RunFor(std::chrono::seconds(5));
  for (const ObjectDescriptor& object : objects) {
    EXPECT_TRUE(LoadObject(object).ok());
    ExpectIntact({object});
    RemoveObjects({object});
  }
  EXPECT_GT(store_->GetUsage().disk_read_bytes, 0);
  EXPECT_EQ(store_->GetUsage().ram_used_bytes, 0);
}

TEST_F(SpillTest, StalledStreamDoesNotPushAPromptOneToDisk) {
  PutObjects(kMiB, 16, "stalled/0");
  RemoveObjects(PutObjects(kMiB, 2, "prompt/0"));
  const uint64_t write_count = disk_.write_count;
  for (int round = 0; round < 10; ++round) RemoveObjects(PutObjects(kMiB, 2, "prompt/0"));
  EXPECT_EQ(disk_.write_count, write_count);
}

TEST_F(SpillTest, ReclaimsPackFilesThatFewCopiesKeepAlive) {
  const ObjectList objects = PutObjects(64 * kKiB);
  ObjectList kept;
  ObjectList removed;
  for (const ObjectDescriptor& object : objects) {
    (object.id.counter % 4 == 0 ? kept : removed).push_back(object);
  }
  RemoveObjects(removed);
  EXPECT_GT(PutObjects(64 * kKiB).size(), removed.size() * 9 / 10);
  EXPECT_LE(disk_.GetAllocatedBytes(), options_.disk_bytes);
  ExpectIntact(kept);
}

TEST_F(SpillTest, StoresOnDiskWhileViewsPinAllMemory) {
  const auto pin = LoadObject(*PutObject(options_.ram_bytes, "view", CopyPurpose::kRead));
  for (const uint64_t size : {0UL, 100UL, kMiB}) {
    const ObjectDescriptor object = *PutObject(size);
    EXPECT_EQ(LoadObject(object).code(), ErrorCode::kBackpressure);
    ExpectIntact({object});
    if (!object.IsInline()) continue;
    EXPECT_EQ(*loop_.RunTask(store_->ReadInlineCopy(FindCopy(object), ReadClass::kAwaited)),
              MakeTestContents(object));
  }
}

TEST_F(SpillTest, ForwardsPutsWhileViewsPinAllReclaimableMemory) {
  std::shared_ptr<ArenaBuffer> pin =
      *LoadObject(*PutObject(options_.ram_bytes, "view", CopyPurpose::kRead));
  const ObjectDescriptor object = MakeTestObject(99, kMiB);
  EXPECT_TRUE(store_->ShouldForward(object));
  pin.reset();
  EXPECT_FALSE(store_->ShouldForward(object));
}

TEST_F(SpillTest, DurablePutsOnAFullDiskDoNotFragmentThePackBlocks) {
  options_ = {.ram_bytes = 640 * kKiB, .disk_bytes = 640 * kKiB};
  RestartStore();
  const ObjectList objects = PutObjects(6 * kKiB);
  const auto get_free_bytes = [&] {
    const NodeUsage usage = store_->GetUsage();
    return options_.ram_bytes + options_.disk_bytes - usage.flush_required_bytes -
           usage.disk_used_bytes;
  };
  const uint64_t initial_free_bytes = get_free_bytes();
  ObjectList outputs;
  for (int round = 0; round < 40; ++round) {
    const Result<ObjectDescriptor> output = PutObject(2 * kKiB, "output/0");
    ASSERT_TRUE(output.ok()) << "round " << round << ": " << output.status().message();
    store_->SetReservedDiskBytes(8 * kKiB);
    for (int attempt = 0; attempt < 64 && store_->GetLoad().available_disk_bytes < 8 * kKiB;
         ++attempt) {
      const ObjectDescriptor& object = objects[loop_.GenerateRandom() % objects.size()];
      const auto is_movable = [](const Copy&) { return true; };
      ASSERT_TRUE(loop_.RunTask(store_->MoveToMemory(FindCopy(object), is_movable)).ok());
      loop_.RunFor(std::chrono::seconds(1));
    }
    ASSERT_TRUE(SyncObject(*output).ok());
    store_->SetReservedDiskBytes(0);
    loop_.RunFor(std::chrono::seconds(1));
    outputs.push_back(*output);
    if (outputs.size() == 2) RemoveObjects(std::exchange(outputs, {}));
  }
  EXPECT_GE(get_free_bytes() + 8 * kKiB, initial_free_bytes);
  ExpectIntact(objects);
}

TEST_F(SpillTest, FlushDoesNotTakeAHighLatencyForARateLimit) {
  options_ = {.ram_bytes = 64 * kMiB, .disk_bytes = 64 * kMiB};
  RestartStore();
  const ObjectList objects = PutObjects(10 * kMiB, 2);
  disk_.conditions = {.min_delay = std::chrono::milliseconds(50),
                      .max_delay = std::chrono::milliseconds(51)};
  store_->SetDiskLimitEnforced(false);
  const TimePoint start_time = loop_.GetTime();
  for (const ObjectDescriptor& object : objects) ASSERT_TRUE(SyncObject(object).ok());
  // Each object needs 5 writes of 2 MiB, or 160 of 64 KiB.
  EXPECT_LT(ToSeconds(loop_.GetTime() - start_time), 2);
}

TEST_F(SpillTest, MoveToMemoryEvictsUnreadPrefetches) {
  const ObjectList objects = PutObjects(kMiB);
  for (const ObjectDescriptor& object : objects)
    std::ignore = LoadObject(object, CopyPurpose::kPrefetch);
  const auto spilled = std::ranges::find_if_not(
      objects, [this](const ObjectDescriptor& object) { return IsInMemory(object); });
  const auto is_movable = [](const Copy& /*copy*/) { return true; };
  EXPECT_TRUE(loop_.RunTask(store_->MoveToMemory(FindCopy(*spilled), is_movable)).ok());
}

TEST_F(SpillTest, SmallPutsDoNotStarveALargeOneOnASlowDisk) {
  disk_.conditions.min_delay = disk_.conditions.max_delay = std::chrono::milliseconds(600);
  ASSERT_EQ(PutObjects(128 * kKiB, 100).size(), 100);
  EXPECT_TRUE(PutObject(3 * kMiB, "model/0").ok());
}

}  // namespace
}  // namespace rostrum
