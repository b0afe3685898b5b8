#include "base/notifier.h"

namespace rostrum {

Notifier::Waiter::~Waiter() { CancelTimer(); }

void Notifier::Waiter::await_suspend(std::coroutine_handle<> caller) {
  coroutine = caller;
  notifier_.waiters_.push_back(*this);
  if (deadline_ == kNoDeadline) return;
  timer_ = loop_.StartTimer(deadline_, [this] {
    timer_.reset();
    unlink();
    coroutine.resume();
  });
}

void Notifier::Waiter::CancelTimer() {
  if (timer_) loop_.CancelTimer(*timer_);
  timer_.reset();
}

void Notifier::NotifyAll() {
  while (!waiters_.empty()) {
    waiters_.front().CancelTimer();
    loop_.PostResumption(waiters_.front());
  }
}

Task<> Sleep(EventLoop& loop, Duration duration) {
  Notifier never_notified(loop);
  co_await never_notified.Wait(loop.MakeDeadline(duration));
}

}  // namespace rostrum
