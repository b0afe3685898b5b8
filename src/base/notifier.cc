#include "base/notifier.h"

namespace rostrum {

Notifier::Waiter::~Waiter() {
  CancelTimer();
  if (posted_caller_) *posted_caller_ = nullptr;
}

void Notifier::Waiter::await_suspend(std::coroutine_handle<> caller) {
  caller_ = caller;
  notifier_.waiters_.push_back(*this);
  if (deadline_ == kNoDeadline) return;
  timer_ = loop_.StartTimer(deadline_, [this] {
    timer_.reset();
    unlink();
    caller_.resume();
  });
}

void Notifier::Waiter::PostResumption() {
  unlink();
  CancelTimer();
  posted_caller_ = std::make_shared<std::coroutine_handle<>>(caller_);
  loop_.Post([caller = posted_caller_] {
    if (*caller) caller->resume();
  });
}

void Notifier::Waiter::CancelTimer() {
  if (timer_) loop_.CancelTimer(*timer_);
  timer_.reset();
}

void Notifier::NotifyAll() {
  while (!waiters_.empty()) waiters_.front().PostResumption();
}

Task<> Sleep(EventLoop& loop, Duration duration) {
  Notifier never_notified(loop);
  co_await never_notified.Wait(loop.MakeDeadline(duration));
}

}  // namespace rostrum
