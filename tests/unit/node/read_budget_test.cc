#include "node/get/read_budget.h"

#include <gmock/gmock.h>

#include "support/simulated_loop.h"

namespace rostrum {
namespace {

class ReadBudgetTest : public testing::Test {
 protected:
  Future<ReadBudget::Lease> StartAcquisition(uint64_t amount, TaskGroup& tasks) {
    Future<ReadBudget::Lease> lease(loop_);
    tasks.Spawn(ResolveFuture(budget_.Acquire(amount), lease));
    loop_.RunFor(std::chrono::milliseconds(1));
    return lease;
  }

  SimulatedLoop loop_;
  ReadBudget budget_{loop_, 10};
  TaskGroup tasks_;
};

TEST_F(ReadBudgetTest, ServesWaitersInOrderAndSkipsCancelledOnes) {
  const ReadBudget::Lease first = loop_.RunTask(budget_.Acquire(6));
  TaskGroup cancelled_tasks;
  EXPECT_FALSE(StartAcquisition(6, cancelled_tasks).IsReady());
  const Future<ReadBudget::Lease> last = StartAcquisition(4, tasks_);
  EXPECT_FALSE(last.IsReady());
  cancelled_tasks.CancelAll();
  EXPECT_TRUE(loop_.RunUntil([&] { return last.IsReady(); }, std::chrono::seconds(1)));
}

TEST_F(ReadBudgetTest, ExpiredLeaseReturnsItsAmountOnce) {
  ReadBudget::Lease expiring_lease = loop_.RunTask(budget_.Acquire(10));
  budget_.ExpireLease(expiring_lease, std::chrono::seconds(1));
  const TimePoint start_time = loop_.GetTime();
  ReadBudget::Lease lease = loop_.RunTask(budget_.Acquire(10));
  EXPECT_EQ(loop_.GetTime() - start_time, std::chrono::seconds(1));
  expiring_lease.reset();
  const Future<ReadBudget::Lease> last = StartAcquisition(1, tasks_);
  EXPECT_FALSE(last.IsReady());
  lease.reset();
  EXPECT_TRUE(loop_.RunUntil([&] { return last.IsReady(); }, std::chrono::seconds(1)));
}

}  // namespace
}  // namespace rostrum
