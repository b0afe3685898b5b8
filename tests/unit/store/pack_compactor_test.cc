#include "store_fixture.h"

namespace rostrum {
namespace {

constexpr uint64_t kObjectBytes = 4000;

class PackCompactorTest : public StoreFixture {
 protected:
  // Returns the objects that remain.
  ObjectList KeepEveryTwentieth(const ObjectList& objects) {
    ObjectList kept;
    ObjectList removed;
    for (size_t index = 0; index < objects.size(); ++index) {
      (index % 20 == 0 ? kept : removed).push_back(objects[index]);
    }
    RemoveObjects(removed);
    return kept;
  }

  ObjectList PutSyncedObjects() {
    const ObjectList objects = PutObjects(kObjectBytes, 4000);
    std::vector<Task<Status>> syncs;
    for (const auto& object : objects) syncs.push_back(store_->SyncCopy(FindCopy(object)));
    loop_.RunTask(RunAll(loop_, std::move(syncs)));
    return objects;
  }
};

TEST_F(PackCompactorTest, SparseBlocksOfAFullDiskAreFreed) {
  const ObjectList kept = KeepEveryTwentieth(PutObjects(kObjectBytes));
  loop_.RunFor(std::chrono::seconds(10));
  EXPECT_LT(store_->GetUsage().disk_used_bytes, 3 * kept.size() * kObjectBytes);
  ExpectIntact(kept);
}

TEST_F(PackCompactorTest, SyncedCopiesSurviveAPowerLossAtAnyStage) {
  for (const uint64_t write_count : {1, 2, 3, 5, 8, 13, 1000}) {
    const ObjectList kept = KeepEveryTwentieth(PutSyncedObjects());
    disk_.write_count = 0;
    loop_.RunUntil([&] { return disk_.write_count == write_count; }, std::chrono::seconds(10));
    EXPECT_GT(disk_.write_count, 0);
    store_.reset();
    disk_.LosePower(loop_);
    RestartStore();
    ObjectList recovered;
    for (const auto& copy : loop_.RunTask(store_->TakeRecoveredCopies())) {
      recovered.push_back(copy->GetDescriptor());
    }
    ExpectIntact(kept);
    RemoveObjects(recovered);
  }
}

TEST_F(PackCompactorTest, SparseBlocksOfAFlushAboveTheDiskLimitAreFreed) {
  options_.disk_bytes = 256 * kKiB;
  RestartStore();
  const ObjectList objects = PutObjects(kObjectBytes, 1000);
  store_->SetDiskLimitEnforced(false);
  std::vector<Task<Status>> syncs;
  for (const auto& object : objects) syncs.push_back(store_->FlushCopy(FindCopy(object)));
  loop_.RunTask(RunAll(loop_, std::move(syncs)));
  RestartStore();
  ASSERT_EQ(loop_.RunTask(store_->TakeRecoveredCopies()).size(), 1000);
  const ObjectList kept = KeepEveryTwentieth(objects);
  loop_.RunFor(std::chrono::seconds(20));
  EXPECT_LT(store_->GetUsage().disk_used_bytes, 3 * kept.size() * kObjectBytes);
  store_.reset();
  disk_.LosePower(loop_);
  RestartStore();
  loop_.RunTask(store_->TakeRecoveredCopies());
  ExpectIntact(kept);
}

TEST_F(PackCompactorTest, SparseFilesAreFreedWithoutHolePunching) {
  constexpr uint64_t kBlockBytes = 200'000;
  disk_.conditions.supports_holes = false;
  const ObjectList kept = KeepEveryTwentieth(PutObjects(kBlockBytes));
  loop_.RunFor(std::chrono::seconds(30));
  EXPECT_LT(disk_.GetAllocatedBytes(), 3 * kept.size() * kBlockBytes);
  EXPECT_EQ(store_->GetUsage().disk_used_bytes, disk_.GetAllocatedBytes());
  ExpectIntact(kept);
}

TEST_F(PackCompactorTest, HolesTakeNoCapacityAfterARestart) {
  const ObjectList objects = PutObjects(200'000);
  for (const ObjectDescriptor& object : objects) std::ignore = SyncObject(object);
  KeepEveryTwentieth(objects);
  RestartStore();
  EXPECT_EQ(store_->GetUsage().disk_used_bytes, disk_.GetAllocatedBytes());
  ObjectList recovered;
  for (const auto& copy : loop_.RunTask(store_->TakeRecoveredCopies()))
    recovered.push_back(copy->GetDescriptor());
  loop_.RunFor(std::chrono::seconds(10));
  EXPECT_GE(store_->GetUsage().disk_used_bytes, disk_.GetAllocatedBytes());
  RemoveObjects(recovered);
  EXPECT_EQ(store_->GetUsage().disk_used_bytes, 0);
}

}  // namespace
}  // namespace rostrum
