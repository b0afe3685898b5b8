#include <gtest/gtest-spi.h>

#include "base/future.h"
#include "store_fixture.h"

namespace rostrum {
namespace {

// The store is one of three equal nodes.
class DurableCapacityTest : public StoreFixture {
 protected:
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

  // After a failure, each survivor needs a replica of every version.
  bool CanRepairFullSpace(uint64_t size) {
    options_.disk_bytes = 4 * kMiB;
    RestartStore();
    store_->SetDurableStreamFilter([](std::string_view /*stream*/) { return true; });
    store_->SetUsableShares({.durable_bytes = ComputeUsableShare({1, 1, 1}, 1, 1)});
    const ObjectList objects = FillDisk(size, CopyPurpose::kPut, /*batch_size=*/16);
    RemoveObjects(objects);
    return FillDisk(size, CopyPurpose::kRepair, /*batch_size=*/1).size() >= objects.size() * 3 / 2;
  }
};

TEST_F(DurableCapacityTest, ObjectsOfManySectorsAreRepairedOneAtATime) {
  EXPECT_TRUE(CanRepairFullSpace(64 * kKiB));
}

// A known issue: a block of its own takes a header and whole sectors.
TEST_F(DurableCapacityTest, ObjectsOfFewSectorsAreRepairedOneAtATime) {
  const bool is_repaired = CanRepairFullSpace(6 * kKiB);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_repaired), "is_repaired");
}

}  // namespace
}  // namespace rostrum
