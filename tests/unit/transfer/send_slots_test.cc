#include "transfer/send_slots.h"

#include <gtest/gtest.h>

#include <vector>

namespace rostrum {
namespace {

size_t CountFreeSlots(SendSlots& slots, TimePoint now = {}) {
  std::vector<std::shared_ptr<void>> acquired_slots;
  while (auto slot = slots.TryAcquireSlot(now, now)) acquired_slots.push_back(std::move(slot));
  return acquired_slots.size();
}

TEST(SendSlotsTest, LimitGrowsOnAFastLinkAndShrinksOnASlowOne) {
  SendSlots slots;
  for (int i = 0; i < 6; ++i) slots.RecordChunkTime(SendSlots::kTargetChunkTime / 2);
  EXPECT_EQ(CountFreeSlots(slots), 8);
  for (int i = 0; i < 4; ++i) slots.RecordChunkTime(2 * SendSlots::kTargetChunkTime);
  EXPECT_EQ(CountFreeSlots(slots), 2);
}

TEST(SendSlotsTest, StalledReaderDoesNotBlockOthers) {
  SendSlots slots;
  const std::vector stalled_slots = {slots.TryAcquireSlot({}, {}), slots.TryAcquireSlot({}, {})};
  EXPECT_EQ(CountFreeSlots(slots), 0);
  EXPECT_EQ(CountFreeSlots(slots, TimePoint() + SendSlots::kStallTimeout), 1);
}

TEST(SendSlotsTest, FreeSlotIsKeptForAnOlderWaiter) {
  SendSlots slots;
  const TimePoint now = TimePoint() + SendSlots::kStallTimeout / 2;
  auto older_waiter = slots.AddWaiter(TimePoint());
  EXPECT_EQ(CountFreeSlots(slots, now), 1);
  EXPECT_EQ(CountFreeSlots(slots, TimePoint()), 2);
  older_waiter.reset();
  EXPECT_EQ(CountFreeSlots(slots, now), 2);
}

}  // namespace
}  // namespace rostrum
