#include "store_fixture.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

// Spill has more than a second of work at the declared limit.
class SpillPacingTest : public StoreFixture {
 protected:
  static constexpr uint64_t kBytesPerSecond = 10'000'000;

  SpillPacingTest() {
    disk_.conditions.write_limit = {.bytes_per_second = kBytesPerSecond};
    options_.ram_bytes = 32 * kMiB;
    RestartStore();
    object_ = *PutObject(24 * kMiB);
  }

  // Returns the bytes that the store writes in `duration`.
  uint64_t MeasureWrites(Duration duration, bool has_commits) {
    const uint64_t initial_bytes = store_->GetUsage().disk_written_bytes;
    for (; duration > Duration::zero(); duration -= 1ms) {
      if (has_commits) store_->DeferSpill(loop_.GetTime());
      loop_.RunFor(1ms);
    }
    return store_->GetUsage().disk_written_bytes - initial_bytes;
  }

  ObjectDescriptor object_;
};

TEST_F(SpillPacingTest, FollowsADeclaredLimitThatChanges) {
  EXPECT_NEAR(MeasureWrites(1s, /*has_commits=*/false), 9.5e6, 1e5);
  disk_.conditions.write_limit = {.bytes_per_second = kBytesPerSecond / 2};
  loop_.RunFor(600ms);
  EXPECT_NEAR(MeasureWrites(1s, /*has_commits=*/false), 4.75e6, 1e5);
}

TEST_F(SpillPacingTest, PausesForABurstOfCommitsAndThenCatchesUp) {
  const uint64_t in_flight_bytes = MeasureWrites(2ms, /*has_commits=*/true);
  EXPECT_EQ(MeasureWrites(18ms, /*has_commits=*/true), 0);
  EXPECT_NEAR(in_flight_bytes + MeasureWrites(80ms, /*has_commits=*/false), 9.5e5, 1e5);
}

TEST_F(SpillPacingTest, ConstantCommitsDoNotLowerTheRate) {
  MeasureWrites(50ms, /*has_commits=*/true);
  EXPECT_NEAR(MeasureWrites(1s, /*has_commits=*/true), 9.5e6, 1e5);
}

TEST_F(SpillPacingTest, WriteThatASyncWaitsForIsNotDeferred) {
  TaskGroup tasks;
  tasks.Spawn(ResolveFuture(store_->SyncCopy(FindCopy(object_)), Future<Status>(loop_)));
  MeasureWrites(2ms, /*has_commits=*/true);
  EXPECT_GT(MeasureWrites(18ms, /*has_commits=*/true), 0);
}

}  // namespace
}  // namespace rostrum
