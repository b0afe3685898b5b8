#pragma once

#include <cstdint>
#include <functional>

#include "base/clock.h"

namespace rostrum {

enum class TimerId : uint64_t {};

// The only source of time, scheduling and randomness for protocol logic, so that the simulator can
// run that logic deterministically. Callbacks run one at a time. Only Post is thread-safe.
class EventLoop {
 public:
  using Callback = std::function<void()>;

  virtual ~EventLoop() = default;

  virtual TimePoint GetTime() const = 0;
  // Time since the Unix epoch. It can jump, so no safety property may depend on it.
  virtual Duration GetWallTime() const = 0;
  virtual uint64_t GenerateRandom() = 0;

  // Runs `callback` after the current callback and those posted earlier.
  virtual void Post(Callback callback) = 0;

  virtual TimerId StartTimer(TimePoint deadline, Callback callback) = 0;
  // The timer's callback does not run after this call. Ignores a timer that has already expired.
  virtual void CancelTimer(TimerId timer) = 0;

  TimePoint MakeDeadline(Duration timeout) const { return AddTimeout(GetTime(), timeout); }
  Duration GetTimeUntil(TimePoint deadline) const { return GetRemainingTime(GetTime(), deadline); }
  bool HasPassed(TimePoint deadline) const { return GetTime() >= deadline; }
};

}  // namespace rostrum
