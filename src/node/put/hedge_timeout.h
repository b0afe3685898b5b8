#pragma once

#include <algorithm>

#include "protocol/space_settings.h"

namespace rostrum {

// How long a request may go unanswered before it is also sent to another node. It follows the
// observed reply times, so that a slow network does not double the traffic, and never exceeds the
// time that the failure detector needs.
class HedgeTimeout {
 public:
  explicit HedgeTimeout(const SpaceSettings& settings)
      : max_timeout_(settings.GetSuspicionTimeout()) {}

  Duration GetTimeout() const {
    return std::clamp(kReplyTimeFactor * mean_reply_time_, max_timeout_ / 4, max_timeout_);
  }

  void RecordReplyTime(Duration reply_time) {
    mean_reply_time_ += (std::min(reply_time, max_timeout_) - mean_reply_time_) / kSmoothingFactor;
  }

 private:
  static constexpr int kReplyTimeFactor = 8;
  static constexpr int kSmoothingFactor = 8;

  Duration max_timeout_;
  Duration mean_reply_time_{};
};

}  // namespace rostrum
