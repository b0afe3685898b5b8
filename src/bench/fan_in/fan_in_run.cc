#include "bench/fan_in/fan_in_run.h"

#include <thread>

namespace rostrum {

bool SleepUntil(TimePoint time, const CallOptions& call) {
  while (!call.is_interrupted()) {
    if (Clock::now() >= time) return true;
    std::this_thread::sleep_until(std::min(time, Clock::now() + std::chrono::milliseconds(200)));
  }
  return false;
}

}  // namespace rostrum
