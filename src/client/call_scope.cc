#include "client/call_scope.h"

#include <pthread.h>

#include <cstdint>

namespace rostrum::client {
namespace {

thread_local uint32_t call_depth = 0;
thread_local int caller_cancel_state = PTHREAD_CANCEL_ENABLE;
thread_local bool is_exiting_during_call = false;

// exit destroys the calling thread's objects before it runs any handler or static destructor.
struct ExitDetector {
  ~ExitDetector() { is_exiting_during_call = call_depth > 0; }
};

}  // namespace

void CallScope::Enter() {
  thread_local ExitDetector exit_detector;
  has_entered_ = true;
  if (++call_depth == 1) pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &caller_cancel_state);
}

CallScope::~CallScope() {
  if (has_entered_ && --call_depth == 0) pthread_setcancelstate(caller_cancel_state, nullptr);
}

void CheckThreadCancellation() {
  if (call_depth != 1) return;
  pthread_setcancelstate(caller_cancel_state, nullptr);
  pthread_testcancel();
  pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
}

bool IsExitingDuringCall() { return is_exiting_during_call; }

}  // namespace rostrum::client
