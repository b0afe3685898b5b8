#pragma once

namespace rostrum::client {

// Marks the time that a thread spends in a client call. A copy marks nothing. Meanwhile,
// pthread_cancel takes effect only in CheckThreadCancellation.
class CallScope {
 public:
  CallScope() = default;
  CallScope(const CallScope& /*other*/) noexcept {}
  CallScope& operator=(const CallScope&) = delete;
  ~CallScope();

  void Enter();

 private:
  bool has_entered_ = false;
};

// A cancellation point of pthread_cancel, unless the thread is in more than one CallScope. Code
// that must not be unwound therefore enters a second one.
void CheckThreadCancellation();

// True if this thread has called exit from within a client call, as a signal handler may. That call
// never returns and can hold any mutex, so destructors and exit handlers must lock none.
bool IsExitingDuringCall();

}  // namespace rostrum::client
