#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/errors.h"
#include "rostrum/types.h"

namespace rostrum {

// The timers and thresholds of LinkMonitor. See journal/degraded-nodes.md.
struct LinkTunables {
  // Shares of what the helpers' links carry. A link is degraded below the first, and below the
  // second if it also loses packets. It recovers above the second.
  double degraded_rate_share = 0.25;
  double healthy_rate_share = 0.5;
  Duration ping_timeout = std::chrono::milliseconds(150);  // TCP retransmits after 200 ms.
  uint32_t ping_count = 24;
  // One flow of replies cannot demonstrate more.
  double max_reference_bytes_per_second = 1e9;

  Duration poll_interval = std::chrono::milliseconds(50);  // Ten times as long on an idle link.
  // A test starts after the link has been busy at a low rate for this long. A sender is often
  // limited by its receivers.
  Duration late_receive_time = std::chrono::milliseconds(150);
  Duration late_send_time = std::chrono::seconds(1);
  // After this many passed rate tests, those two times grow by `test_delay`, because a congested
  // network has short slow periods all the time (journal/cost-of-self-tests.md).
  uint32_t prompt_test_count = 3;
  Duration test_delay = std::chrono::seconds(3);
  Duration screening_time = std::chrono::milliseconds(100);
  Duration measurement_time = std::chrono::milliseconds(200);
  // Each stage of a test takes one token. A node saves up to `max_token_count`.
  Duration token_interval = std::chrono::seconds(5);
  uint32_t max_token_count = 8;

  Duration retest_interval = std::chrono::seconds(2);
  uint32_t recovery_test_count = 3;
  Duration helper_refresh_interval = std::chrono::seconds(2);
  Duration evidence_lifetime = std::chrono::seconds(60);  // Of traffic and of reference rates.

  Status Validate() const {
    const Duration min_duration =
        std::min({ping_timeout, poll_interval, late_receive_time, late_send_time, screening_time,
                  measurement_time, token_interval, retest_interval, helper_refresh_interval,
                  evidence_lifetime, test_delay});
    if (min_duration > Duration::zero() && degraded_rate_share > 0 &&
        degraded_rate_share <= healthy_rate_share && healthy_rate_share < 1 &&
        max_reference_bytes_per_second > 0 && max_token_count >= 2 && recovery_test_count > 0 &&
        ping_count > 0) {
      return {};
    }
    return {ErrorCode::kInvalidArgument,
            "LinkTunables needs positive values, max_token_count >= 2, and degraded_rate_share <= "
            "healthy_rate_share < 1"};
  }
};

}  // namespace rostrum
