#include "base/future.h"
#include "store_fixture.h"

namespace rostrum {
namespace {

// The store is one of three equal nodes.
class DurableCapacityTest : public StoreFixture {
 protected:
  DurableCapacityTest() {
    options_.disk_bytes = 4 * kMiB;
    RestartStore();
    store_->SetDurableStreams({"stream"});
    store_->SetUsableShares({.durable_bytes = ComputeUsableShare({1, 1, 1}, 1, 1)});
  }

  // Stores objects, and syncs `batch_size` at a time, until the store refuses one.
  ObjectList FillDisk(uint64_t size, CopyPurpose purpose, size_t batch_size) {
    ObjectList objects;
    for (bool is_full = false; !is_full;) {
      std::vector<Task<Status>> syncs;
      while (!is_full && syncs.size() < batch_size) {
        const Result<ObjectDescriptor> object = PutObject(size, "stream/0", purpose);
        is_full = !object.ok();
        if (is_full) break;
        objects.push_back(*object);
        syncs.push_back(store_->SyncCopy(FindCopy(*object)));
      }
      for (const Status& status : loop_.RunTask(RunAll(loop_, std::move(syncs))))
        EXPECT_TRUE(status.ok()) << status.message();
    }
    return objects;
  }

  Task<> MakeMergeTask(const ObjectList& objects) {
    std::vector<ObjectId> ids;
    for (const ObjectDescriptor& object : objects) ids.push_back(object.id);
    return store_->MergeBlocks(std::move(ids),
                               std::bind_front(&DurableCapacityTest::CountSpaceRequest, this));
  }

  Task<std::shared_ptr<void>> CountSpaceRequest(uint64_t /*byte_count*/) {
    ++space_request_count_;
    co_return nullptr;
  }

  void MergeBlocks(const ObjectList& objects) {
    TaskGroup merging;
    merging.Spawn(MakeMergeTask(objects));
    ASSERT_TRUE(
        loop_.RunUntil([&] { return merging.GetTaskCount() == 0; }, std::chrono::minutes(1)));
  }

  // Adds repairs to `objects` one at a time, and merges blocks after each refusal as a node does.
  void RepairUntilRefused(uint64_t size, ObjectList& objects) {
    for (ObjectList added; !(added = FillDisk(size, CopyPurpose::kRepair, 1)).empty();) {
      objects.insert(objects.end(), added.begin(), added.end());
      MergeBlocks(objects);
    }
  }

  // Returns objects that are each in a block of their own, and only on the disk.
  ObjectList StoreUnderfilledBlocks() {
    const ObjectList objects = FillDisk(kKiB, CopyPurpose::kPut, /*batch_size=*/1);
    RecoverAfterPowerLoss();
    return objects;
  }

  void RecoverAfterPowerLoss() {
    store_.reset();
    disk_.LosePower(loop_);
    RestartStore();
    loop_.RunTask(store_->TakeRecoveredCopies());
  }

  uint64_t GetUsedBytes() const { return store_->GetUsage().disk_used_bytes; }

  uint64_t space_request_count_ = 0;
};

// After a failure, each survivor needs a replica of every version.
TEST_F(DurableCapacityTest, ObjectsThatWerePutInBatchesAreRepairedOneAtATime) {
  for (const uint64_t size : {uint64_t{300}, 6 * kKiB, 16 * kKiB, 33 * kKiB, 64 * kKiB}) {
    const ObjectList puts = FillDisk(size, CopyPurpose::kPut, /*batch_size=*/16);
    RemoveObjects(puts);
    ObjectList repairs;
    RepairUntilRefused(size, repairs);
    EXPECT_GE(repairs.size(), puts.size() * 3 / 2) << "size " << size;
    ExpectIntact(repairs);
    RemoveObjects(repairs);
  }
}

// Merging needs the same reserve as the next stage.
TEST_F(DurableCapacityTest, RepairsThatWaitForAWriteCountAgainstTheDisk) {
  disk_.conditions.is_hung = true;
  std::vector<Future<Status>> syncs;
  TaskGroup tasks;
  for (uint64_t number = 1;; ++number) {
    const ObjectDescriptor object = MakeTestObject(number, 16 * kKiB);
    if (!loop_.RunTask(StoreTestObject(loop_, *store_, object, CopyPurpose::kRepair)).ok()) break;
    tasks.Spawn(ResolveFuture(store_->SyncCopy(FindCopy(object)), syncs.emplace_back(loop_)));
  }
  disk_.conditions.is_hung = false;
  loop_.RunFor(std::chrono::seconds(1));
  ASSERT_GT(syncs.size(), options_.disk_bytes * 3 / 4 / (16 * kKiB));
  for (const Future<Status>& sync : syncs) ASSERT_TRUE(sync.GetValue().ok());
}

// PackCompactor leaves a block until over half of it is dead.
TEST_F(DurableCapacityTest, MergingFreesTheRetiredPartOfABlock) {
  ObjectList kept;
  for (const ObjectDescriptor& object : FillDisk(16 * kKiB, CopyPurpose::kPut, 64)) {
    if (object.id.counter % 2 == 0) {
      kept.push_back(object);
    } else {
      store_->RemoveCopy(object.id);
    }
  }
  loop_.RunFor(std::chrono::seconds(10));
  ASSERT_GT(GetUsedBytes(), kept.size() * 16 * kKiB * 3 / 2);
  for (int pass = 0; pass < 8; ++pass) MergeBlocks(kept);
  EXPECT_LT(GetUsedBytes(), kept.size() * 16 * kKiB * 5 / 4);
  ExpectIntact(kept);
}

TEST_F(DurableCapacityTest, FullBlocksAreNotWrittenAgain) {
  const ObjectList objects = StoreUnderfilledBlocks();
  for (int pass = 0; pass < 8; ++pass) MergeBlocks(objects);
  EXPECT_LT(GetUsedBytes(), 2 * objects.size() * kKiB);
  disk_.write_count = space_request_count_ = 0;
  MergeBlocks(objects);
  EXPECT_EQ(disk_.write_count, 0);
  EXPECT_EQ(space_request_count_, 0);
}

TEST_F(DurableCapacityTest, MergedCopiesSurviveAPowerLossAtAnyStage) {
  const ObjectList objects = StoreUnderfilledBlocks();
  const SimulatedDisk::FileMap files = disk_.files;
  for (Duration delay{}; delay < std::chrono::milliseconds(20);
       delay += std::chrono::microseconds(500)) {
    disk_.write_count = 0;
    TaskGroup merging;
    merging.Spawn(MakeMergeTask(objects));
    ASSERT_TRUE(loop_.RunUntil([&] { return disk_.write_count > 0; }, std::chrono::seconds(10)));
    loop_.RunFor(delay);
    merging.CancelAll();
    RecoverAfterPowerLoss();
    ASSERT_NO_FATAL_FAILURE(ExpectIntact(objects));
    store_.reset();
    disk_ = SimulatedDisk();
    disk_.files = files;
    RecoverAfterPowerLoss();
  }
}

TEST_F(DurableCapacityTest, FailedSyncLeavesTheCopiesInTheirOldBlocks) {
  const ObjectList objects = StoreUnderfilledBlocks();
  disk_.conditions.fails_syncs = true;
  disk_.write_count = 0;
  MergeBlocks(objects);
  EXPECT_GT(disk_.write_count, 0);
  for (const ObjectDescriptor& object : objects) ASSERT_TRUE(store_->IsOnDisk(*FindCopy(object)));
  loop_.RunFor(std::chrono::seconds(1));
  disk_.conditions.fails_syncs = false;
  RecoverAfterPowerLoss();
  ExpectIntact(objects);
}

TEST_F(DurableCapacityTest, DamagedBytesInRamDoNotReplaceAnIntactBlock) {
  const ObjectList objects = FillDisk(kKiB, CopyPurpose::kPut, /*batch_size=*/1);
  FindCopy(objects[10])->PinMemory()->GetChunk(0)[0] ^= std::byte{1};
  const uint64_t used_bytes = GetUsedBytes();
  MergeBlocks(objects);
  EXPECT_LT(GetUsedBytes(), used_bytes);
  RecoverAfterPowerLoss();
  ExpectIntact(objects);
}

}  // namespace
}  // namespace rostrum
