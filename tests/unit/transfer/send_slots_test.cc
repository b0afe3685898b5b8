#include "transfer/send_slots.h"

#include <gtest/gtest.h>

#include <vector>

namespace rostrum {
namespace {

size_t CountFreeSlots(SendSlots& slots, bool has_foreground, TimePoint now = {}) {
  std::vector<std::shared_ptr<void>> acquired_slots;
  while (auto slot = slots.TryAcquireSlot(has_foreground, now))
    acquired_slots.push_back(std::move(slot));
  return acquired_slots.size();
}

TEST(SendSlotsTest, LimitGrowsOnAFastLinkAndShrinksOnASlowOne) {
  SendSlots slots;
  for (int i = 0; i < 7; ++i) slots.RecordChunkTime(SendSlots::kTargetChunkTime / 2);
  EXPECT_EQ(CountFreeSlots(slots, /*has_foreground=*/true), 8);
  for (int i = 0; i < 4; ++i) slots.RecordChunkTime(2 * SendSlots::kTargetChunkTime);
  EXPECT_EQ(CountFreeSlots(slots, /*has_foreground=*/true), 1);
  EXPECT_EQ(CountFreeSlots(slots, /*has_foreground=*/false), 2);
}

TEST(SendSlotsTest, StalledReaderDoesNotBlockOthers) {
  SendSlots slots;
  const auto stalled_slot = slots.TryAcquireSlot(/*has_foreground=*/true, TimePoint());
  EXPECT_EQ(CountFreeSlots(slots, /*has_foreground=*/true), 0);
  EXPECT_EQ(CountFreeSlots(slots, /*has_foreground=*/true, TimePoint() + SendSlots::kStallTimeout),
            1);
}

}  // namespace
}  // namespace rostrum
