#pragma once

#include <algorithm>
#include <chrono>
#include <functional>
#include <thread>

#include "rostrum/c.h"

namespace rostrum::adios2_engine {

class Deadline {
 public:
  // `timeout` is in seconds. If it is negative, the deadline never passes.
  explicit Deadline(double timeout) : timeout_(timeout) {}

  // Returns ROSTRUM_NO_TIMEOUT if the deadline never passes.
  double GetRemainingSeconds() const {
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time_;
    return timeout_ < 0 ? ROSTRUM_NO_TIMEOUT : std::max(timeout_ - elapsed.count(), 0.0);
  }

  // Evaluates `condition` at least once. Returns false if it is still false at the deadline.
  bool WaitUntil(const std::function<bool()>& condition) const {
    constexpr std::chrono::milliseconds kPollInterval{20};
    while (!condition()) {
      if (GetRemainingSeconds() == 0) return false;
      std::this_thread::sleep_for(kPollInterval);
    }
    return true;
  }

 private:
  const double timeout_;
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
};

}  // namespace rostrum::adios2_engine
