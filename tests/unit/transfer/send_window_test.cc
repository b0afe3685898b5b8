#include "transfer/send_window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace rostrum {
namespace {

using namespace std::chrono_literals;

struct LinkUse {
  double utilization = 0;
  Duration max_queue_delay{};
};

// Sends for two seconds over a FIFO link, in steps of the shortest poll interval.
LinkUse SimulateLink(uint64_t bytes_per_second, Duration round_trip_time) {
  constexpr Duration kStep = 1ms;
  const uint64_t bytes_per_step = bytes_per_second / (1s / kStep);
  SendWindow window({round_trip_time, 1448}, TimePoint());
  std::deque<uint64_t> pending_acknowledgements(round_trip_time / kStep);
  uint64_t unacknowledged_bytes = 0;
  uint64_t link_queue_bytes = 0;
  LinkUse use;
  for (TimePoint now; now < TimePoint() + 2s; now += kStep) {
    const uint64_t admitted_bytes = window.AdmitBytes(kGiB, unacknowledged_bytes, now);
    unacknowledged_bytes += admitted_bytes;
    link_queue_bytes += admitted_bytes;
    use.max_queue_delay =
        std::max<Duration>(use.max_queue_delay, link_queue_bytes / bytes_per_step * kStep);
    const uint64_t delivered_bytes = std::min(link_queue_bytes, bytes_per_step);
    link_queue_bytes -= delivered_bytes;
    use.utilization +=
        static_cast<double>(delivered_bytes) / static_cast<double>(2 * bytes_per_second);
    pending_acknowledgements.push_back(delivered_bytes);
    unacknowledged_bytes -= pending_acknowledgements.front();
    pending_acknowledgements.pop_front();
  }
  return use;
}

TEST(SendWindowTest, FillsALinkOfAnyRateWithAShortQueue) {
  for (const uint64_t bytes_per_second : {2'500'000UL, 125'000'000UL, 12'500'000'000UL}) {
    for (const Duration round_trip_time : {0ms, 2ms}) {
      const LinkUse use = SimulateLink(bytes_per_second, round_trip_time);
      EXPECT_GT(use.utilization, 0.9) << bytes_per_second;
      EXPECT_LE(use.max_queue_delay, 7ms) << bytes_per_second;
    }
  }
}

TEST(SendWindowTest, BurstOnlyDoublesTheWindowAndAPauseResetsIt) {
  SendWindow window({}, TimePoint());
  const uint64_t min_bytes = window.AdmitBytes(kGiB, 0, TimePoint());
  EXPECT_EQ(window.AdmitBytes(kGiB, min_bytes, TimePoint()), 0);
  for (int count = 0; count < 10; ++count) window.AdmitBytes(kGiB, 0, TimePoint());
  EXPECT_EQ(window.AdmitBytes(kGiB, 0, TimePoint() + SendWindow::kQueueDelay), 2 * min_bytes);
  EXPECT_EQ(window.AdmitBytes(kGiB, 0, TimePoint() + 1s), min_bytes);
}

TEST(SendWindowTest, PollsLessOftenOnlyWhileThePathIsSlow) {
  SendWindow window({}, TimePoint());
  TimePoint now = TimePoint() + 100ms;
  window.AdmitBytes(kGiB, 0, now);
  EXPECT_EQ(window.GetPollInterval(), 4ms);
  for (int count = 0; count < 2; ++count)
    window.AdmitBytes(kGiB, 0, now += window.GetPollInterval());
  EXPECT_EQ(window.GetPollInterval(), 1ms);
}

}  // namespace
}  // namespace rostrum
