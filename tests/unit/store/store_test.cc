#include "base/checksum.h"
#include "store_fixture.h"

namespace rostrum {
namespace {

using std::chrono::seconds;
using StoreTest = StoreFixture;

TEST_F(StoreTest, StoresObjectsOfEverySizeClass) {
  for (const uint64_t size :
       {0UL, 1UL, kMaxInlineBytes, kMaxInlineBytes + 1, kMiB + 5, 20 * kMiB + 1}) {
    const ObjectDescriptor object = *PutObject(size);
    EXPECT_EQ(FindCopy(object)->GetChecksum(), ComputeChecksum(MakeTestContents(object)));
    EXPECT_EQ(IsInMemory(object), size < options_.ram_bytes);
    ExpectIntact({object});
  }
}

TEST_F(StoreTest, RefusesASecondCopyAndInlineDataOfAnotherSize) {
  const ObjectDescriptor object = *PutObject(10);
  EXPECT_EQ(loop_.RunTask(StoreTestObject(loop_, *store_, object, CopyPurpose::kPut)).code(),
            ErrorCode::kAlreadyExists);
  auto creation = store_->CreateInlineCopy(MakeTestObject(9, 10), Bytes(11), CopyPurpose::kPut, {});
  EXPECT_EQ(loop_.RunTask(std::move(creation)).code(), ErrorCode::kInvalidArgument);
}

TEST_F(StoreTest, ReaderGetsAChunkWhenItIsReadyOrAnErrorOnRemoval) {
  const ObjectDescriptor object = MakeTestObject(1, kMiB);
  const auto copy = *loop_.RunTask(store_->CreateCopy(object, CopyPurpose::kPut, {}));
  std::vector<ErrorCode> results;
  const auto record_result = [&](const auto& result) { results.push_back(result.code()); };
  copy->ReadChunk(0, record_result);
  copy->ReadChunk(1, record_result);
  copy->NotifyOnCompletion(record_result);
  EXPECT_TRUE(results.empty());
  copy->MarkChunkReady(1, 7);
  copy->BeginChunkWrite(1, record_result);
  copy->ReadChunk(object.GetChunkCount(), record_result);
  store_->RemoveCopy(object.id);
  EXPECT_THAT(results, testing::ElementsAre(ErrorCode::kOk, ErrorCode::kAlreadyExists,
                                            ErrorCode::kInvalidArgument, ErrorCode::kNotFound,
                                            ErrorCode::kNotFound));
}

TEST_F(StoreTest, PinnedMemoryIsNotReusedAfterRemoval) {
  const ObjectDescriptor object = *PutObject(200 * kKiB);
  const std::shared_ptr<ArenaBuffer> pin = FindCopy(object)->PinMemory();
  RemoveObjects({object});
  PutObjects(200 * kKiB, 60);
  EXPECT_EQ(CopyBytes(pin->GetChunk(0)), MakeTestContents(object));
}

TEST_F(StoreTest, RemovedCopyOnDiskStaysReadableThroughAReference) {
  const ObjectDescriptor object = *PutObject(10 * kMiB);
  std::shared_ptr<Copy> copy = FindCopy(object);
  RemoveObjects({object});
  EXPECT_TRUE(*loop_.RunTask(ReadAllChunks(loop_, std::move(copy))) == MakeTestContents(object));
  loop_.RunFor(seconds(1));
  EXPECT_TRUE(disk_.files.empty());
}

TEST_F(StoreTest, CacheCopiesAreEvictedOrExpireUnlessTheyAreInUse) {
  const ObjectDescriptor referenced = *PutObject(3 * kMiB, "a", CopyPurpose::kRead);
  std::shared_ptr<Copy> reference = FindCopy(referenced);
  const ObjectDescriptor evicted = *PutObject(3 * kMiB, "a", CopyPurpose::kRead);
  const ObjectDescriptor expired = *PutObject(3 * kMiB, "a", CopyPurpose::kRead);
  EXPECT_EQ(FindCopy(evicted), nullptr);
  loop_.RunFor(seconds(30));
  EXPECT_EQ(FindCopy(expired), nullptr);
  EXPECT_NE(FindCopy(referenced), nullptr);
  reference.reset();
  loop_.RunFor(seconds(30));
  EXPECT_EQ(store_->GetUsage().ram_used_bytes, 0);
  EXPECT_EQ(disk_.write_count, 0);
}

TEST_F(StoreTest, RetainedCacheCopyIsNeverEvicted) {
  const ObjectDescriptor object = *PutObject(kMiB, "a", CopyPurpose::kRead);
  ASSERT_TRUE(store_->RetainCopy(*FindCopy(object), CopyPurpose::kRepair).ok());
  PutObjects(kMiB);
  loop_.RunFor(seconds(60));
  ExpectIntact({object});
}

TEST_F(StoreTest, PrefetchDoesNotEvictAnEarlierPrefetchUntilThatIsRead) {
  const ObjectDescriptor first = *PutObject(5 * kMiB, "a", CopyPurpose::kPrefetch);
  EXPECT_EQ(PutObject(5 * kMiB, "a", CopyPurpose::kPrefetch).code(), ErrorCode::kBackpressure);
  ASSERT_TRUE(LoadObject(first).ok());
  EXPECT_TRUE(PutObject(5 * kMiB, "a", CopyPurpose::kPrefetch).ok());
}

TEST_F(StoreTest, WaitingPutIsAdmittedWhenCapacityReturns) {
  const ObjectList objects = PutObjects(kMiB);
  loop_.StartTimer(loop_.MakeDeadline(seconds(5)), [&] {
    for (size_t index = 0; index < 2; ++index) store_->RemoveCopy(objects[index].id);
  });
  const auto create_copy = [&](Duration timeout) {
    return loop_.RunTask(store_->CreateCopy(MakeTestObject(999, kMiB), CopyPurpose::kPut,
                                            loop_.MakeDeadline(timeout)));
  };
  EXPECT_EQ(create_copy(seconds(2)).code(), ErrorCode::kBackpressure);
  EXPECT_TRUE(create_copy(seconds(10)).ok());
}

TEST_F(StoreTest, FullNodeAdmitsWhatLetsItDrain) {
  EXPECT_GE(PutObjects(kMiB, SIZE_MAX, "input/0").size(), 28);
  EXPECT_TRUE(PutObject(kMiB, "input/0", CopyPurpose::kRepair).ok());
  EXPECT_TRUE(PutObject(kMiB, "input/1", CopyPurpose::kLaggingPut).ok());
  EXPECT_GE(PutObjects(kMiB, SIZE_MAX, "output/0").size(), 1);
  EXPECT_GE(PutObjects(100 * kKiB, SIZE_MAX, "model").size(), 1);
  EXPECT_TRUE(PutObject(kMiB / 2, "input/2", CopyPurpose::kRead).ok());
}

TEST_F(StoreTest, RepairAtTheCopyLimitLeavesCopiesForSeveralRetainedOutputs) {
  using enum CopyPurpose;
  options_.max_copy_count = 128;
  RestartStore();
  for (const CopyPurpose purpose : {kConversion, kRepair}) {
    while (PutObject(100, "input/0", purpose).ok()) {
    }
  }
  EXPECT_TRUE(PutObject(100, "input/0", kAwaitedRegeneration).ok());
  EXPECT_GE(PutObjects(100, SIZE_MAX, "output/0").size(), 8);
  EXPECT_TRUE(PutObject(100, "model").ok());
}

TEST_F(StoreTest, DeclinesDeliveriesToALaggingConsumerOnceTheyWouldOverflow) {
  disk_.conditions = {.min_delay = std::chrono::seconds(1), .max_delay = std::chrono::seconds(1)};
  for (int i = 0; i < 5; ++i) EXPECT_TRUE(PutObject(kMiB, "a/0", CopyPurpose::kDelivery).ok());
  EXPECT_EQ(PutObject(kMiB, "a/0", CopyPurpose::kDelivery).code(), ErrorCode::kBackpressure);
  EXPECT_TRUE(PutObject(kMiB, "a/1", CopyPurpose::kDelivery).ok());
}

class OverflowTest : public StoreFixture {
 protected:
  // Puts `object_count` eighths of the RAM at once, and returns whether moves begin within 3 s.
  bool StartsMoves(int object_count, Duration disk_delay) {
    disk_.conditions = {.min_delay = disk_delay, .max_delay = disk_delay};
    TaskGroup overflow;
    overflow.Spawn(store_->AwaitOverflow());
    for (int i = 0; i < object_count; ++i) EXPECT_TRUE(PutObject(kMiB).ok());
    return loop_.RunUntil([&] { return overflow.GetTaskCount() == 0; }, seconds(3));
  }
};

TEST_F(OverflowTest, ExcessThatTheDiskIsWritingDoesNotMove) {
  EXPECT_FALSE(StartsMoves(6, std::chrono::milliseconds(50)));
}

TEST_F(OverflowTest, ExcessOfAHungDiskMoves) { EXPECT_TRUE(StartsMoves(6, seconds(100))); }

TEST_F(OverflowTest, UrgentExcessMovesWithoutWaitingForTheDisk) {
  EXPECT_TRUE(StartsMoves(7, std::chrono::milliseconds(50)));
}

TEST_F(StoreTest, SpillsEarlyEnoughToKeepTheBurstsOfALaggingConsumer) {
  for (int burst_index = 0; burst_index < 3; ++burst_index) {
    // These copies are incomplete, so they cannot be spilled before the last one is admitted.
    ObjectList objects;
    for (const char* name : {"a/0", "a/1", "a/2"}) {
      objects.push_back(MakeTestObject(++object_count_, kMiB, name));
      const auto copy = loop_.RunTask(
          store_->CreateCopy(objects.back(), CopyPurpose::kDelivery, loop_.GetTime()));
      ASSERT_TRUE(copy.ok()) << copy.status().message();
    }
    RemoveObjects(objects);
    for (const ObjectDescriptor& object : objects)
      ASSERT_TRUE(PutObject(kMiB, object.name, CopyPurpose::kDelivery).ok());
    loop_.RunFor(std::chrono::seconds(5));
  }
}

}  // namespace
}  // namespace rostrum
