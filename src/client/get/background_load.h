#pragma once

#include <functional>
#include <memory>

#include "client/call_context.h"

namespace rostrum::client {

// Loads one object on a thread of its own, so that its owner can serve others while the object's
// holder is silent. Destroying it cancels the load.
class BackgroundLoad {
 public:
  // It must own the state that it uses.
  using Function = std::function<Result<Object>(CallContext&)>;

  explicit BackgroundLoad(Function function);
  BackgroundLoad(const BackgroundLoad&) = delete;
  BackgroundLoad& operator=(const BackgroundLoad&) = delete;
  ~BackgroundLoad();

  // Waits while bytes arrive, also beyond the deadline of `call`. Returns whether the load has
  // ended.
  Result<bool> WaitWhileProgressing(CallContext& call);
  // Makes WaitWhileProgressing return at once until the first bytes have arrived.
  void AssumeStalled() { stall_time_ = {}; }
  // When the load began, or WaitWhileProgressing last found that bytes had arrived.
  TimePoint progress_time() const { return progress_time_; }
  // Requires that the load has ended, and may be called once.
  Result<Object> TakeResult();

 private:
  struct State;

  std::shared_ptr<State> state_;
  uint64_t copied_bytes_ = 0;
  TimePoint progress_time_ = Clock::now();
  TimePoint stall_time_ = progress_time_ + kCheckInterval;
};

}  // namespace rostrum::client
