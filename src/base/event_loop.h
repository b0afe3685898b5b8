#pragma once

#include <boost/intrusive/list.hpp>
#include <coroutine>
#include <cstdint>
#include <functional>

#include "base/clock.h"

namespace rostrum {

enum class TimerId : uint64_t {};

// The only source of time, scheduling and randomness for protocol logic, so that the simulator can
// run that logic deterministically. Callbacks run one at a time. Only Post and PostOrRun are
// thread-safe.
class EventLoop {
 public:
  using Callback = std::function<void()>;

  // A suspended coroutine, in at most one list. Destroying it removes it from that list.
  struct Resumption : boost::intrusive::list_base_hook<
                          boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    std::coroutine_handle<> coroutine;
    uint64_t sequence = 0;  // 0 until it is posted.
  };
  using ResumptionList =
      boost::intrusive::list<Resumption, boost::intrusive::constant_time_size<false>>;

  virtual ~EventLoop() = default;

  virtual TimePoint GetTime() const = 0;
  // Time since the Unix epoch. It can jump, so no safety property may depend on it.
  virtual Duration GetWallTime() const = 0;
  virtual uint64_t GenerateRandom() = 0;

  // Runs `callback` after the current callback and those posted earlier.
  virtual void Post(Callback callback) = 0;
  // Like Post, but if the loop is asleep, the calling thread may run `callback` and the callbacks
  // that follow from it, which saves a wakeup. The caller must hold no lock that they could take.
  virtual void PostOrRun(Callback callback) { Post(std::move(callback)); }
  // Like Post, but without an allocation. Destroying `resumption` cancels it.
  void PostResumption(Resumption& resumption);

  virtual TimerId StartTimer(TimePoint deadline, Callback callback) = 0;
  // The timer's callback does not run after this call. Ignores a timer that has already expired.
  virtual void CancelTimer(TimerId timer) = 0;

  TimePoint MakeDeadline(Duration timeout) const { return AddTimeout(GetTime(), timeout); }
  Duration GetTimeUntil(TimePoint deadline) const { return GetRemainingTime(GetTime(), deadline); }
  bool HasPassed(TimePoint deadline) const { return GetTime() >= deadline; }

 private:
  ResumptionList resumptions_;
  uint64_t last_resumption_sequence_ = 0;
};

}  // namespace rostrum
