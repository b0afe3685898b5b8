#include "base/event_loop.h"

namespace rostrum {

void EventLoop::PostResumption(Resumption& resumption) {
  resumption.unlink();
  resumption.sequence = ++last_resumption_sequence_;
  resumptions_.push_back(resumption);
  // std::function stores two trivially copyable words inline.
  Post([this, sequence = resumption.sequence] {
    while (!resumptions_.empty() && resumptions_.front().sequence <= sequence) {
      const std::coroutine_handle<> coroutine = resumptions_.front().coroutine;
      resumptions_.pop_front();
      coroutine.resume();
    }
  });
}

}  // namespace rostrum
