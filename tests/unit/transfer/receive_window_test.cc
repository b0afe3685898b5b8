#include "transfer/receive_window.h"

#include <gtest/gtest.h>

namespace rostrum {
namespace {

using std::chrono::milliseconds;

class ReceiveWindowTest : public testing::Test {
 protected:
  ReceiveWindowTest() { window_.AddStream(); }

  // Runs one background stream for 3 s, and returns the rate of its last chunk.
  double ReceiveOverLink(double link_rate) {
    double rate = 0;
    for (const TimePoint end_time = now_ + milliseconds(3000); now_ < end_time;) {
      window_.RecordBackgroundRequest(now_);
      rate = std::min(link_rate, GetWindowBytes() / ToSeconds(path_.min_round_trip_time));
      now_ += std::chrono::round<Duration>(std::chrono::duration<double>(kMiB / rate));
      window_.RecordChunk(kMiB, now_);
    }
    return rate;
  }

  double GetWindowBytes() const {
    return static_cast<double>(window_.ComputeStreamWindow(path_, now_));
  }

  ReceiveWindow window_;
  TcpPath path_{.min_round_trip_time = milliseconds(2), .segment_size = 8948};
  TimePoint now_;
};

TEST_F(ReceiveWindowTest, DoesNotLimitTheForegroundAlone) {
  window_.RecordChunk(kMiB, now_);
  EXPECT_FALSE(window_.HasLimitedStreams());
  ReceiveOverLink(25e6);
  now_ += ReceiveWindow::kBackgroundIdleTimeout;
  EXPECT_EQ(window_.ComputeStreamWindow(path_, now_), ReceiveWindow::kUnlimitedBytes);
}

TEST_F(ReceiveWindowTest, BoundsTheQueueOfASlowLink) {
  constexpr double kLinkRate = 25e6;
  EXPECT_EQ(ReceiveOverLink(kLinkRate), kLinkRate);
  const double lone_stream_bytes = GetWindowBytes();
  EXPECT_LT(lone_stream_bytes / kLinkRate, 0.016);
  window_.AddStream();
  EXPECT_NEAR(GetWindowBytes(), lone_stream_bytes / 2, 1);
}

TEST_F(ReceiveWindowTest, FillsAFastLinkWithALongRoundTrip) {
  constexpr double kLinkRate = 12e9;
  path_.min_round_trip_time = milliseconds(10);
  EXPECT_EQ(ReceiveOverLink(kLinkRate), kLinkRate);
}

}  // namespace
}  // namespace rostrum
