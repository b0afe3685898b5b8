#include "transfer/peer_activity.h"

#include <gtest/gtest.h>

namespace rostrum {
namespace {

using namespace std::chrono_literals;

TEST(PeerActivityTest, OnlyAPrematureTimeoutLengthensTheNextOnes) {
  const std::atomic<TimePoint> last_contention_time{};
  PeerActivity peer(400ms, last_contention_time);
  const TimePoint start_time(1h);
  peer.RecordReceipt(start_time + 100ms);
  EXPECT_EQ(peer.GetSilenceDeadline(start_time), start_time + 500ms);
  peer.RecordTimeout(start_time + 500ms);
  EXPECT_EQ(peer.GetSilenceDeadline(start_time + 1s), start_time + 1400ms);
  peer.RecordReceipt(start_time + 1s);
  EXPECT_EQ(peer.GetSilenceDeadline(start_time + 1s), start_time + 4200ms);
  EXPECT_EQ(peer.GetSilenceDeadline(start_time + 40s), start_time + 40400ms);
}

TEST(PeerActivityTest, AContendedLinkLengthensTheTimeoutUpToALimit) {
  const TimePoint start_time(1h);
  std::atomic<TimePoint> last_contention_time = start_time - 1s;
  const PeerActivity peer(400ms, last_contention_time);
  EXPECT_EQ(peer.GetSilenceDeadline(start_time), start_time + 400ms);
  last_contention_time = start_time + 1s;
  EXPECT_EQ(peer.GetSilenceDeadline(start_time), start_time + 1400ms);
  last_contention_time = start_time + 9s;
  EXPECT_EQ(peer.GetSilenceDeadline(start_time), start_time + 3200ms);
}

}  // namespace
}  // namespace rostrum
