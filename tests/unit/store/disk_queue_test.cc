#include "store/disk_queue.h"

#include <gtest/gtest.h>

#include "support/simulated_disk.h"
#include "support/simulated_loop.h"

namespace rostrum {
namespace {

using std::chrono::milliseconds;

struct QueueLoad {
  Duration job_time = milliseconds(5);
  uint64_t read_size = kMiB;
  bool has_writes = true;
  bool has_log_writes = true;
};

// Returns the number of reads and of writes in flight while both queues are long.
std::pair<int, int> CountRunningJobs(const QueueLoad& load) {
  constexpr int kRoundCount = 20;
  SimulatedLoop loop;
  SimulatedDisk disk;
  disk.conditions.min_delay = disk.conditions.max_delay = load.job_time;
  DiskQueue queue(std::make_shared<LoopHandle>(loop), disk.Open(loop));
  queue.EnablePacing([] { return SpillDemand{.rate = kUnlimitedRate}; });
  if (load.has_log_writes) queue.RecordLogWrite(loop.GetTime());
  int read_count = 0;
  int write_count = 0;
  const auto run_job = [](Disk& /*disk*/) { return Status(); };
  for (int index = 0; index < 10 * kRoundCount; ++index) {
    queue.Submit({IoClass::kRead, load.read_size, run_job}, [&](const Status&) { ++read_count; });
    if (load.has_writes)
      queue.Submit({IoClass::kWrite, kMiB, run_job}, [&](const Status&) { ++write_count; });
  }
  loop.RunFor(load.job_time * 5 / 2);
  read_count = write_count = 0;
  loop.RunFor(kRoundCount * load.job_time);
  return {read_count / kRoundCount, write_count / kRoundCount};
}

TEST(DiskQueueTest, ReadsAndWritesShareTwoChunksWhileTheLogIsInUse) {
  EXPECT_EQ(CountRunningJobs({}), std::pair(1, 1));
  EXPECT_EQ(CountRunningJobs({.has_writes = false}), std::pair(2, 0));
}

TEST(DiskQueueTest, StallTimeoutFollowsASlowDiskAndReturns) {
  SimulatedLoop loop;
  SimulatedDisk disk;
  DiskQueue queue(std::make_shared<LoopHandle>(loop), disk.Open(loop));
  const DiskJob job{IoClass::kRead, kMiB, [](Disk& /*disk*/) { return Status(); }};
  disk.conditions.min_delay = disk.conditions.max_delay = 4 * DiskQueue::kStallTimeout;
  EXPECT_EQ(loop.RunTask(queue.Run(job)).code(), ErrorCode::kUnavailable);
  loop.RunFor(4 * DiskQueue::kStallTimeout);
  EXPECT_TRUE(loop.RunTask(queue.Run(job)).ok());

  disk.conditions = {};
  loop.RunFor(std::chrono::minutes(1));
  EXPECT_TRUE(loop.RunTask(queue.Run(job)).ok());
  disk.conditions.is_hung = true;
  const TimePoint start_time = loop.GetTime();
  EXPECT_EQ(loop.RunTask(queue.Run(job)).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(loop.GetTime() - start_time, DiskQueue::kStallTimeout);
}

TEST(DiskQueueTest, SmallReadsKeepTheirConcurrencyBesideSpill) {
  EXPECT_EQ(CountRunningJobs({.read_size = 4 * kKiB}), std::pair(8, 2));
}

TEST(DiskQueueTest, IdleLogOrFastDeviceAllowsMoreJobs) {
  EXPECT_EQ(CountRunningJobs({.has_log_writes = false}), std::pair(4, 2));
  EXPECT_EQ(CountRunningJobs({.job_time = milliseconds(1)}), std::pair(4, 2));
}

}  // namespace
}  // namespace rostrum
