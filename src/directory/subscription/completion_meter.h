#pragma once

#include <cmath>
#include <optional>

#include "base/clock.h"

namespace rostrum {

// The busy time that a member needs for each unit of work that it completes. Unlike RateEstimator,
// it forgets by elapsed time: a fast member has little busy time, and would remember one stall for
// hours. Work that never completes adds no sample.
class CompletionMeter {
 public:
  explicit CompletionMeter(Duration averaging_time) : averaging_time_(averaging_time) {}

  void SetBusy(bool is_busy, TimePoint now) {
    if (busy_start_time_) pending_time_ += now - *busy_start_time_;
    busy_start_time_ = is_busy ? std::optional(now) : std::nullopt;
  }

  void RecordSample(double amount, Duration busy_time, TimePoint now) {
    const double decay = std::exp(-ToSeconds(now - sample_time_) / ToSeconds(averaging_time_));
    amount_ = amount_ * decay + amount;
    seconds_ = seconds_ * decay + ToSeconds(busy_time);
    sample_time_ = now;
  }

  void ForgetSamples() { amount_ = seconds_ = 0; }
  void DiscardPendingTime(TimePoint now) {
    pending_time_ = {};
    if (busy_start_time_) busy_start_time_ = now;
  }

  bool IsBusy() const { return busy_start_time_.has_value(); }
  // Returns the busy time since the last completion.
  Duration GetPendingTime(TimePoint now) const {
    return pending_time_ + (now - busy_start_time_.value_or(now));
  }
  // Returns 0 before the first completion.
  double GetSecondsPerUnit() const { return amount_ > 0 ? seconds_ / amount_ : 0; }

 private:
  Duration averaging_time_;
  std::optional<TimePoint> busy_start_time_;
  Duration pending_time_{};
  TimePoint sample_time_;
  double amount_ = 0;
  double seconds_ = 0;
};

}  // namespace rostrum
