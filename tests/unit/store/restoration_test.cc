// The replicas of a full node must not take more disk space on the node that replaces it.
#include <array>

#include "store/disk_space.h"
#include "store/spill_format.h"
#include "store_fixture.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kRestoredObjectBytes = 200'000;

class RestorationTest : public StoreFixture {
 protected:
  using CopyResult = Result<std::shared_ptr<Copy>>;

  ObjectDescriptor MakeObject() { return MakeTestObject(++object_count_, kRestoredObjectBytes); }

  // Starts twice as many restorations as the arena holds.
  template <typename Restore>
  void StartRestorations(const Restore& restore) {
    for (uint64_t index = 0; index < 2 * options_.ram_bytes / kRestoredObjectBytes; ++index)
      tasks_.Spawn(ResolveFuture(restore(MakeObject()), results_.emplace_back(loop_)));
  }

  Task<CopyResult> CreateEmptyCopy(ObjectDescriptor object) {
    return store_->CreateCopy(std::move(object), CopyPurpose::kRepair, loop_.GetTime());
  }

  std::vector<Future<CopyResult>> results_;
  TaskGroup tasks_;
};

TEST_F(RestorationTest, StalledSourcesCauseNoFilePerObject) {
  StartRestorations([&](ObjectDescriptor object) { return CreateEmptyCopy(std::move(object)); });
  loop_.RunFor(3s);
  EXPECT_EQ(store_->GetUsage().disk_used_bytes, 0);
}

TEST_F(RestorationTest, HungDiskCausesNoFilePerObject) {
  StartRestorations([&](ObjectDescriptor object) {
    return StoreTestObject(loop_, *store_, std::move(object), CopyPurpose::kRepair);
  });
  ASSERT_TRUE(loop_.RunUntil([&] { return disk_.write_count > 0; }, 1s));
  disk_.conditions.is_hung = true;
  loop_.RunFor(500ms);
  EXPECT_EQ(loop_.RunTask(CreateEmptyCopy(MakeObject())).code(), ErrorCode::kBackpressure);

  disk_.conditions.is_hung = false;
  loop_.RunFor(3s);
  EXPECT_TRUE(PutObject(kRestoredObjectBytes, "stream/0", CopyPurpose::kRepair).ok());
}

TEST_F(RestorationTest, PendingMovesCauseNoFilePerObject) {
  disk_.conditions.min_delay = disk_.conditions.max_delay = 900ms;
  for (uint64_t index = 0; index < options_.ram_bytes / kRestoredObjectBytes; ++index) {
    ASSERT_TRUE(
        loop_.RunTask(StoreTestObject(loop_, *store_, MakeObject(), CopyPurpose::kRepair)).ok());
  }
  loop_.RunFor(1200ms);  // Only idle replicas move.
  size_t move_count = 0;
  while (store_->BeginMove([](const Copy& /*copy*/) { return true; })) ++move_count;
  ASSERT_GT(move_count, 0);

  StartRestorations([&](ObjectDescriptor object) { return CreateEmptyCopy(std::move(object)); });
  loop_.RunFor(2s);
  for (const auto& [id, file] : disk_.files) EXPECT_TRUE(id.is_pack) << id.number;
}

TEST_F(RestorationTest, TailOfAPackFileIsFreedAlthoughItsCreationIsSlow) {
  const auto handle = std::make_shared<LoopHandle>(loop_);
  SimulatedDisk disk;
  DiskQueue queue(handle, disk.Open(loop_));
  DiskSpace space(handle, queue, 8 * kMiB, [] {});
  space.AddExistingFiles({}, {.byte_count = kGiB});

  disk.conditions.min_delay = disk.conditions.max_delay = 500ms;
  const auto first_blocks = space.AllocatePackBlocks(std::array{kSectorBytes});
  loop_.RunFor(1ms);
  disk.conditions = {};
  const auto second_blocks = space.AllocatePackBlocks(std::array{7 * kMiB});
  loop_.RunFor(1s);
  EXPECT_EQ(space.used_bytes(), kSectorBytes + 7 * kMiB);
  handle->Close();
}

}  // namespace
}  // namespace rostrum
