#include "client/call_scope.h"

#include <cstdint>

namespace rostrum::client {
namespace {

thread_local uint32_t call_depth = 0;
thread_local bool is_exiting_during_call = false;

// exit destroys the calling thread's objects before it runs any handler or static destructor.
struct ExitDetector {
  ~ExitDetector() { is_exiting_during_call = call_depth > 0; }
};

}  // namespace

void CallScope::Enter() {
  thread_local ExitDetector exit_detector;
  has_entered_ = true;
  ++call_depth;
}

CallScope::~CallScope() {
  if (has_entered_) --call_depth;
}

bool IsExitingDuringCall() { return is_exiting_during_call; }

}  // namespace rostrum::client
