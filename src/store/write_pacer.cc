#include "store/write_pacer.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/bytes.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

// Longer than a hard disk takes for the bytes in flight, and shorter than a limiter's period.
constexpr Duration kSlowWriteTime = 30ms;
constexpr Duration kMaxGapTime = 70ms;
constexpr int kMeasuredPeriodCount = 4;
constexpr double kUtilization = 0.93;
constexpr double kDeclaredUtilization = 0.95;

}  // namespace

void WritePacer::RecordWrite(uint64_t byte_count, TimePoint start_time) {
  const TimePoint now = loop_.GetTime();
  if (limit_sample_) limit_sample_->own_written_bytes += byte_count;
  if (now < ceiling_expiry_time_) return;
  if (measurement_ && start_time > measurement_->end_time + kMaxGapTime) measurement_.reset();
  if (measurement_) measurement_->byte_count += byte_count;
  // Concurrent writes that wait for the same period count as one slow write.
  const TimePoint wait_start =
      measurement_ ? std::max(start_time, measurement_->end_time) : start_time;
  if (now - wait_start < kSlowWriteTime) return;
  if (!measurement_) {
    measurement_ = {.start_time = now, .end_time = now};
    return;
  }
  measurement_->end_time = now;
  if (++measurement_->period_count < kMeasuredPeriodCount) return;
  SetCeiling(static_cast<double>(measurement_->byte_count) /
             ToSeconds(now - measurement_->start_time));
  measurement_.reset();
}

// The consensus logs and the cgroup's other processes count against the same limit.
void WritePacer::RecordDeclaredLimit(std::optional<WriteLimit> limit) {
  const std::optional<LimitSample> previous = std::exchange(limit_sample_, std::nullopt);
  declared_ceiling_ = kUnlimitedRate;
  if (!limit) return;
  const TimePoint now = loop_.GetTime();
  limit_sample_ = {now, limit->written_bytes};
  declared_ceiling_ = kDeclaredUtilization * static_cast<double>(limit->bytes_per_second);
  if (!previous || previous->time == now) return;
  const uint64_t other_bytes = SubtractSaturating(
      limit->written_bytes, previous->written_bytes + previous->own_written_bytes);
  const double other_rate = static_cast<double>(other_bytes) / ToSeconds(now - previous->time);
  // A writer that saturates the limit by itself must not starve spill.
  declared_ceiling_ -= std::min(other_rate, declared_ceiling_ / 2);
}

// Another process's burst looks like a limit, so a ceiling lasts longer only once it is confirmed.
// The jitter keeps the voters of a group from saturating their disks at the same time.
void WritePacer::SetCeiling(double measured_rate) {
  const double ceiling = kUtilization * measured_rate;
  const bool is_confirmed = std::abs(ceiling - ceiling_) < ceiling / 6;
  ceiling_ = ceiling;
  ceiling_lifetime_ = is_confirmed ? std::min<Duration>(4 * ceiling_lifetime_, 16s) : 1s;
  const Duration jitter(loop_.GenerateRandom() % ceiling_lifetime_.count());
  ceiling_expiry_time_ = loop_.MakeDeadline(ceiling_lifetime_ + jitter);
}

double WritePacer::ChooseRate(double demanded_rate) const {
  if (measurement_ && !loop_.HasPassed(measurement_->end_time + kMaxGapTime)) {
    return declared_ceiling_;
  }
  const double rate = std::min(demanded_rate, declared_ceiling_);
  return loop_.HasPassed(ceiling_expiry_time_) ? rate : std::min(rate, ceiling_);
}

uint64_t WritePacer::ChooseWriteSize(double demanded_rate) const {
  constexpr double kWritesPerSecond = 200;
  // An expired ceiling still applies while it is measured again.
  const bool has_ceiling = !loop_.HasPassed(ceiling_expiry_time_ + 2s);
  const double rate =
      std::min({demanded_rate, declared_ceiling_, has_ceiling ? ceiling_ : kUnlimitedRate});
  return std::bit_floor(
      static_cast<uint64_t>(std::clamp<double>(rate / kWritesPerSecond, 64 * kKiB, 2 * kMiB)));
}

}  // namespace rostrum
