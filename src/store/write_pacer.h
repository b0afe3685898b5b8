#pragma once

#include <cstdint>
#include <limits>
#include <optional>

#include "base/event_loop.h"
#include "store/cgroup_limits.h"

namespace rostrum {

// Rates are bytes per second.
inline constexpr double kUnlimitedRate = std::numeric_limits<double>::infinity();

// Finds the write rate that keeps a rate-limited disk just below saturation. Once a cgroup or a
// cloud volume has used up its budget, every request waits for the next period, a sync of the
// consensus log included, however short the queue is. A limit that is not declared has to be
// measured, which saturates the disk. See journal/spill-pacing.md.
class WritePacer {
 public:
  explicit WritePacer(EventLoop& loop) : loop_(loop) {}

  // Call it when a write finishes.
  void RecordWrite(uint64_t byte_count, TimePoint start_time);
  // Call it periodically while writing.
  void RecordDeclaredLimit(std::optional<WriteLimit> limit);

  // Returns the rate for a writer that needs `demanded_rate`. It is higher during a measurement.
  double ChooseRate(double demanded_rate) const;
  // Returns a size that is a small part of what a rate limiter grants in one period.
  uint64_t ChooseWriteSize(double demanded_rate) const;

 private:
  // A series of slow writes, each of which started soon after the one before it finished.
  struct Measurement {
    TimePoint start_time;
    TimePoint end_time;
    uint64_t byte_count = 0;
    int period_count = 0;
  };

  struct LimitSample {
    TimePoint time;
    uint64_t written_bytes = 0;      // WriteLimit::written_bytes at `time`.
    uint64_t own_written_bytes = 0;  // Since `time`.
  };

  void SetCeiling(double measured_rate);

  EventLoop& loop_;
  std::optional<LimitSample> limit_sample_;
  double declared_ceiling_ = kUnlimitedRate;
  std::optional<Measurement> measurement_;
  double ceiling_ = kUnlimitedRate;
  Duration ceiling_lifetime_{};
  TimePoint ceiling_expiry_time_;
};

}  // namespace rostrum
