// The limits and timeouts that keep many transfers on one link from collapsing.
#include <gtest/gtest.h>

#include <deque>

#include "support/simulated_loop.h"
#include "transfer/fetch_slots.h"
#include "transfer/overdue_slots.h"
#include "transfer/peer_activity.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

TEST(PeerActivityTest, OnlyAPrematureTimeoutLengthensTheNextOnes) {
  PeerActivity peer(400ms);
  const TimePoint start_time(1h);
  peer.RecordReceipt(start_time + 100ms);
  EXPECT_EQ(peer.GetSilenceDeadline(start_time), start_time + 500ms);
  peer.RecordTimeout(start_time + 500ms);
  EXPECT_EQ(peer.GetSilenceDeadline(start_time + 1s), start_time + 1400ms);
  peer.RecordReceipt(start_time + 1s);
  EXPECT_EQ(peer.GetSilenceDeadline(start_time + 1s), start_time + 4200ms);
  EXPECT_EQ(peer.GetSilenceDeadline(start_time + 40s), start_time + 40400ms);
}

TEST(FetchSlotsTest, AReadWaitsOnlyForSimilarReadsFromItsSource) {
  SimulatedLoop loop;
  FetchSlots slots(loop);
  std::deque<std::shared_ptr<FetchSlots::Request>> requests;
  for (size_t index = 0; index < FetchSlots::kMaxCountPerSource; ++index)
    requests.push_back(slots.RequestSlot(NodeId{1}, 100));
  const auto older = slots.RequestSlot(NodeId{1}, 100);
  const auto newer = slots.RequestSlot(NodeId{1}, 100);
  EXPECT_TRUE(slots.RequestSlot(NodeId{2}, 100)->is_granted.IsReady());
  EXPECT_TRUE(slots.RequestSlot(NodeId{1}, 10)->is_granted.IsReady());
  EXPECT_FALSE(older->is_granted.IsReady());

  requests.pop_front();
  slots.RefuseWaiters(NodeId{1});
  EXPECT_TRUE(older->is_granted.GetValue());
  EXPECT_FALSE(newer->is_granted.GetValue());
}

TEST(FetchSlotsTest, TheFirstReadsFromOtherSourcesHaveFurtherSlots) {
  SimulatedLoop loop;
  FetchSlots slots(loop);
  std::deque<std::shared_ptr<FetchSlots::Request>> requests;
  for (size_t index = 0; index < FetchSlots::kMaxCount; ++index)
    requests.push_back(slots.RequestSlot(NodeId{index / FetchSlots::kMaxCountPerSource}, 100));
  for (size_t index = 0; index <= FetchSlots::kMaxCount; ++index) {
    requests.push_back(slots.RequestSlot(NodeId{1000 + index}, 100));
    EXPECT_EQ(requests.back()->is_granted.IsReady(), index < FetchSlots::kMaxCount);
  }
}

TEST(OverdueSlotsTest, TheOldestStreamsHaveTheSlots) {
  OverdueSlots slots;
  std::deque<std::shared_ptr<const OverdueSlots::Ticket>> tickets;
  while (tickets.size() <= OverdueSlots::kSlotCount) tickets.push_back(slots.TakeTicket());
  EXPECT_FALSE(slots.HasSlot(*tickets.back()));
  tickets.pop_front();
  EXPECT_TRUE(slots.HasSlot(*tickets.back()));
}

}  // namespace
}  // namespace rostrum
