#include "directory/repair/repair_window.h"

#include <gtest/gtest.h>

#include "directory/repair/fixed_repair_window.h"

namespace rostrum {
namespace {

using std::chrono::milliseconds;

// Returns the number of concurrent transfers on a link that they share equally.
template <typename Window>
int MeasureConcurrency(uint64_t size, Duration latency, Duration time_per_object) {
  Window window;
  int count = 0;
  for (int round = 0; round < 1000; ++round, --count) {
    for (; !window.IsFull(); ++count) window.StartTransfer(size);
    window.FinishTransfer(size, latency + count * time_per_object);
  }
  return count + 1;
}

TEST(RepairWindowTest, AdaptiveWindowQueuesAboutItsTargetTime) {
  EXPECT_NEAR(MeasureConcurrency<AdaptiveRepairWindow>(kMiB, {}, milliseconds(1)), 100, 2);
  EXPECT_EQ(MeasureConcurrency<AdaptiveRepairWindow>(kMiB, {}, milliseconds(400)), 3);
  EXPECT_EQ(MeasureConcurrency<AdaptiveRepairWindow>(16, milliseconds(500), {}), 64);
}

TEST(RepairWindowTest, WideningDoublesOnlyAFullWindow) {
  AdaptiveRepairWindow window;
  const auto fill_window = [&] {
    int count = 0;
    for (; !window.IsFull(); ++count) window.StartTransfer(kGiB);
    return count;
  };
  window.Widen();
  EXPECT_EQ(fill_window(), 3);
  window.Widen();
  window.Widen();
  EXPECT_EQ(fill_window(), 3);
}

TEST(RepairWindowTest, FixedWindowIgnoresTheLinkRate) {
  EXPECT_EQ(MeasureConcurrency<FixedRepairWindow>(kMiB, {}, milliseconds(400)), 16);
  EXPECT_EQ(MeasureConcurrency<FixedRepairWindow>(kGiB, {}, milliseconds(400)), 2);
}

}  // namespace
}  // namespace rostrum
