#pragma once

#include <algorithm>

#include "base/notifier.h"
#include "base/task.h"
#include "cluster/cluster_view.h"

namespace rostrum {

// The calls of one read to several holders. A holder that has a queue refuses a hedge, because
// under overload every request is late, and would otherwise be served twice.
class HedgedCalls {
 public:
  HedgedCalls(EventLoop& loop, ClusterView& view) : loop_(loop), view_(view), call_ended_(loop) {}

  // Returns the result of `send(is_hedge)`, a Task. If `is_repetition`, the call is a hedge while
  // another one is running. A refused hedge is sent again after a growing delay, and at once when
  // it is no longer a hedge.
  template <typename Reply, typename Send>
  Task<Result<Reply>> RunCall(bool is_repetition, Send send) {
    for (Duration delay = view_.settings().GetSuspicionTimeout();;
         delay = std::min(2 * delay, view_.settings().failure_timeout)) {
      const bool is_hedge = is_repetition && running_count_ > 0;
      ++running_count_;
      Result<Reply> reply = co_await send(is_hedge);
      if (--running_count_ == 0) call_ended_.NotifyAll();
      if (!is_hedge || reply.code() != ErrorCode::kBackpressure) co_return reply;
      was_refused_ = true;
      if (running_count_ > 0) co_await call_ended_.Wait(loop_.MakeDeadline(delay));
    }
  }

  // True if a holder is reachable, but busy.
  bool was_refused() const { return was_refused_; }

 private:
  EventLoop& loop_;
  ClusterView& view_;
  size_t running_count_ = 0;
  bool was_refused_ = false;
  Notifier call_ended_;
};

}  // namespace rostrum
