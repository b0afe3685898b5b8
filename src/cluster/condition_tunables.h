#pragma once

#include <chrono>
#include <cstdint>

#include "base/errors.h"
#include "rostrum/types.h"

namespace rostrum {

// The thresholds of ConditionMonitor. They describe schedulers and links, so they do not follow
// `failure_timeout`.
struct ConditionTunables {
  Duration min_stall_time =
      std::chrono::milliseconds(12);  // A timer that is this late was stalled.
  Duration sample_interval = std::chrono::milliseconds(4);
  Duration measurement_time = std::chrono::milliseconds(300);
  uint8_t degraded_stall_percent = 35;
  uint8_t recovered_stall_percent = 15;
  uint8_t min_stall_ratio = 6;  // Between a degraded node and most of its neighbors.
  Duration retest_interval = std::chrono::seconds(2);
  uint32_t recovery_test_count = 3;

  Duration congested_round_trip_time = std::chrono::milliseconds(150);
  Duration congestion_hold_time = std::chrono::seconds(20);  // It spans the pause between bursts.

  Status Validate() const {
    if (sample_interval > Duration::zero() && sample_interval < min_stall_time &&
        2 * min_stall_time < measurement_time && recovered_stall_percent > 0 &&
        recovered_stall_percent <= degraded_stall_percent && degraded_stall_percent <= 100 &&
        min_stall_ratio > 1 && retest_interval > Duration::zero() && recovery_test_count > 0 &&
        congested_round_trip_time > Duration::zero()) {
      return {};
    }
    return {ErrorCode::kInvalidArgument,
            "ConditionTunables needs positive values, sample_interval < min_stall_time < "
            "measurement_time / 2, recovered_stall_percent <= degraded_stall_percent <= 100, and "
            "min_stall_ratio > 1"};
  }
};

}  // namespace rostrum
