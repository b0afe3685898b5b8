#pragma once

#include <cmath>
#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace rostrum {

// The rate at which a link, path or consumer completes work while it has any. Only busy time
// counts, so an idle period neither lowers the estimate nor needs a timer, and a stall lowers it.
// The weight of a sample falls by a factor of e for each `averaging_time` of later busy time.
class RateEstimator {
 public:
  explicit RateEstimator(Duration averaging_time) : averaging_seconds_(ToSeconds(averaging_time)) {}

  // The time is busy while any operation has begun and not ended.
  void BeginOperation(TimePoint now) {
    AdvanceTo(now);
    ++operation_count_;
  }
  void EndOperation(TimePoint now) {
    AdvanceTo(now);
    --operation_count_;
  }
  // Records `amount` (bytes or items) that running operations have completed.
  void RecordProgress(double amount, TimePoint now) {
    AdvanceTo(now);
    AddAmount(amount);
  }
  // Records an operation that the caller has timed, instead of the three calls above.
  void RecordSample(double amount, Duration duration) {
    AddBusyTime(duration);
    AddAmount(amount);
  }

  // Returns the amount per second, or no value before any busy time.
  std::optional<double> GetRate(TimePoint now) const {
    RateEstimator current = *this;
    current.AdvanceTo(now);
    if (current.weighted_seconds_ <= 0) return std::nullopt;
    return current.weighted_amount_ / current.weighted_seconds_;
  }
  bool IsBusy() const { return operation_count_ > 0; }

 private:
  void AdvanceTo(TimePoint now) {
    if (now <= update_time_) return;
    if (IsBusy()) AddBusyTime(now - update_time_);
    update_time_ = now;
  }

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
  uint32_t operation_count_ = 0;
  TimePoint update_time_;
};

}  // namespace rostrum
