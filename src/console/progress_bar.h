#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/clock.h"

namespace rostrum {

// Shows the progress of a transfer on one line of standard error, if that is a terminal. Draws
// nothing for a transfer that ends quickly, and erases the line in the destructor.
class ProgressBar {
 public:
  explicit ProgressBar(std::string_view label);
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  void SetProgress(uint64_t completed_bytes, uint64_t total_bytes);

 private:
  std::string label_;
  TimePoint start_time_ = Clock::now();
  TimePoint next_draw_time_;
  bool is_visible_ = false;
};

}  // namespace rostrum
