#pragma once

#include <coroutine>
#include <optional>

#include "base/event_loop.h"
#include "base/task.h"

namespace rostrum {

// A condition variable for the coroutines of one EventLoop. Waiters resume in a later callback,
// never inside NotifyAll. If the Notifier is destroyed first, they resume at their deadlines.
class Notifier {
 public:
  class [[nodiscard]] Waiter : public EventLoop::Resumption {
   public:
    Waiter(Notifier& notifier, TimePoint deadline)
        : notifier_(notifier), loop_(notifier.loop_), deadline_(deadline) {}
    Waiter(const Waiter&) = delete;
    Waiter& operator=(const Waiter&) = delete;
    ~Waiter();

    bool await_ready() const { return false; }
    void await_suspend(std::coroutine_handle<> caller);
    bool await_resume() const { return sequence != 0; }

   private:
    friend class Notifier;

    void CancelTimer();

    Notifier& notifier_;
    EventLoop& loop_;
    TimePoint deadline_;
    std::optional<TimerId> timer_;
  };

  explicit Notifier(EventLoop& loop) : loop_(loop) {}

  // `co_await Wait(deadline)` is true after the next NotifyAll, and false at `deadline`.
  Waiter Wait(TimePoint deadline = kNoDeadline) { return {*this, deadline}; }
  void NotifyAll();
  bool HasWaiters() const { return !waiters_.empty(); }

 private:
  EventLoop& loop_;
  boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>> waiters_;
};

// Suspends for `duration`. With a zero duration, lets the loop run its other callbacks.
Task<> Sleep(EventLoop& loop, Duration duration);

}  // namespace rostrum
