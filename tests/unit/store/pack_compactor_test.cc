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

}  // namespace
}  // namespace rostrum
