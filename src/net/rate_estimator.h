#pragma once

#include <cmath>
#include <optional>

#include "base/clock.h"

namespace rostrum {

// The rate at which a link or path completes work while it has any. Only busy time
// counts, so an idle period neither lowers the estimate nor needs a timer, and a stall lowers it.
// The weight of a sample falls by a factor of e for each `averaging_time` of later busy time.
class RateEstimator {
 public:
  explicit RateEstimator(Duration averaging_time) : averaging_seconds_(ToSeconds(averaging_time)) {}

  // Records `amount` (bytes or items) and the busy time since the previous call. Either may be
  // zero.
  void RecordSample(double amount, Duration duration) {
    AddBusyTime(duration);
    AddAmount(amount);
  }

  // Returns the amount per second, or no value before any busy time.
  std::optional<double> GetRate() const {
    if (weighted_seconds_ <= 0) return std::nullopt;
    return weighted_amount_ / weighted_seconds_;
  }

 private:
  void AddBusyTime(Duration duration) {
    const double seconds = ToSeconds(duration);
    const double decay = std::exp(-seconds / averaging_seconds_);
    weighted_amount_ *= decay;
    weighted_seconds_ = weighted_seconds_ * decay + averaging_seconds_ * (1 - decay);
    seconds_since_amount_ += seconds;
  }

  // The amount is spread over the busy time since the previous one, so that a steady rate is
  // estimated exactly however rare the samples are.
  void AddAmount(double amount) {
    const double age = seconds_since_amount_ / averaging_seconds_;
    weighted_amount_ += age > 0 ? amount * -std::expm1(-age) / age : amount;
    seconds_since_amount_ = 0;
  }

  double averaging_seconds_;
  double weighted_amount_ = 0;
  double weighted_seconds_ = 0;
  double seconds_since_amount_ = 0;
};

}  // namespace rostrum
