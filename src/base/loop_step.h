// Detects violations of I13: a step of an event loop that blocks or computes for long.
#pragma once

#include <cstdint>
#include <string_view>

#include "rostrum/types.h"

namespace rostrum {

// Marks the calling thread as running one callback of an event loop. The destructor logs a step
// that slept in the kernel or used the CPU for too long. Time without a core does not count. If
// ROSTRUM_MAX_STEP_MILLISECONDS is set, a longer step aborts the process.
class LoopStep {
 public:
  enum class Checks : uint8_t {
    kLenient,  // Logs filesystem calls, and steps over 100 ms.
    kStrict,   // Aborts at a filesystem call, and logs steps over 10 ms.
  };

  // `loop_name` must outlive the step.
  LoopStep(std::string_view loop_name, Checks checks);
  LoopStep(const LoopStep&) = delete;
  LoopStep& operator=(const LoopStep&) = delete;
  ~LoopStep();

  // Call it before an `operation` that can wait for a device or a peer.
  static void CheckMayBlock(std::string_view operation);

 private:
  std::string_view loop_name_;
  Checks checks_;
  const LoopStep* outer_step_;  // See EventLoop::PostOrRun. Only the outermost step is timed.
};

}  // namespace rostrum
