#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/clock.h"
#include "rostrum/status.h"

namespace rostrum {

// The timers and thresholds of balancing. Any valid values keep P3, and cause no repeat.
// journal/group-assigner.md has the measurements behind the defaults.
struct GroupTunables {
  // A member reports a change after this time, or after `report_interval_per_member` for each
  // member, and without a change after `idle_report_interval`.
  Duration min_report_interval = std::chrono::milliseconds(5);
  Duration report_interval_per_member = std::chrono::microseconds(100);
  Duration idle_report_interval = std::chrono::seconds(1);
  Duration averaging_time = std::chrono::seconds(5);  // Of service times and receive rates.
  Duration progress_interval = std::chrono::milliseconds(80);  // While objects are on their way.
  // A receive rate over less than this time is no evidence.
  Duration min_measurement_time = std::chrono::milliseconds(240);
  // A running transfer moves to a member that would receive it this many times sooner.
  double min_transfer_speedup = 1.5;

  // A put leaves its name's owner if that would finish after this multiple of an even split.
  double lateness_factor = 1.2;
  Duration min_gain = std::chrono::milliseconds(50);  // Of a plan, or of moving a large object.
  Duration plan_timeout = std::chrono::milliseconds(200);
  // A queued version can move after half of the median service time, within these bounds. Earlier,
  // a member is idle only because its own versions of the burst have not arrived.
  Duration min_queue_time = std::chrono::milliseconds(40);
  Duration max_queue_time = std::chrono::seconds(1);
  // For this long, a member that was late with a fair share gets no name just to even the loads,
  // and the rates of a member without work are remembered.
  Duration probation_time = std::chrono::seconds(15);

  // A polling member keeps a name whose version it has held for this multiple of its usual time.
  double overdue_factor = 2;
  // A polling member also keeps a name if it has acknowledged nothing for this long.
  Duration max_handover_wait = std::chrono::seconds(60);

  Duration GetReportInterval(uint64_t member_count) const {
    return std::max(min_report_interval,
                    report_interval_per_member * static_cast<int64_t>(member_count));
  }
  Duration GetIdleReportInterval(uint64_t member_count) const {
    return std::max(idle_report_interval, 4 * GetReportInterval(member_count));
  }

  Status Validate() const {
    const Duration min_duration =
        std::min({min_report_interval, report_interval_per_member, idle_report_interval,
                  averaging_time, progress_interval, min_measurement_time, min_gain, plan_timeout,
                  min_queue_time, probation_time, max_handover_wait});
    if (min_duration > Duration::zero() && max_queue_time >= min_queue_time &&
        lateness_factor >= 1 && overdue_factor >= 1 && min_transfer_speedup >= 1) {
      return {};
    }
    return {ErrorCode::kInvalidArgument,
            "GroupTunables needs positive durations, factors of at least 1, and a max_queue_time "
            "of at least min_queue_time"};
  }
};

}  // namespace rostrum
