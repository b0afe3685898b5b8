#pragma once

#include <atomic>
#include <memory>
#include <utility>

#include "base/event_loop.h"

namespace rostrum {

// Lets other threads, and objects that outlive the store, post callbacks that use the store.
class LoopHandle : public std::enable_shared_from_this<LoopHandle> {
 public:
  explicit LoopHandle(EventLoop& loop) : loop_(loop) {}

  EventLoop& loop() const { return loop_; }

  // Thread-safe.
  template <typename Callback>
  void Post(Callback callback) {
    if (is_closed_) return;
    loop_.Post([self = shared_from_this(), callback = std::move(callback)]() mutable {
      if (!self->is_closed_) callback();
    });
  }

  // No callback runs after this call.
  void Close() { is_closed_ = true; }

 private:
  EventLoop& loop_;
  std::atomic<bool> is_closed_ = false;
};

}  // namespace rostrum
