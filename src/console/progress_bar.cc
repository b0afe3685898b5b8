#include "console/progress_bar.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "base/units.h"
#include "console/text.h"

namespace rostrum {
namespace {

constexpr Duration kDrawInterval = std::chrono::milliseconds(100);
constexpr int kBarWidth = 20;

}  // namespace

ProgressBar::ProgressBar(std::string_view label)
    : label_(EscapeText(label)),
      next_draw_time_(isatty(STDERR_FILENO) == 1 ? start_time_ + kDrawInterval : kNoDeadline) {}

ProgressBar::~ProgressBar() {
  if (is_visible_) std::fputs("\r\x1b[K", stderr);
}

void ProgressBar::SetProgress(uint64_t completed_bytes, uint64_t total_bytes) {
  const TimePoint now = Clock::now();
  if (now < next_draw_time_ || total_bytes == 0) return;
  next_draw_time_ = now + kDrawInterval;
  is_visible_ = true;
  const auto completed = static_cast<double>(completed_bytes);
  const double fraction = std::min(completed / static_cast<double>(total_bytes), 1.0);
  // Line wrapping is off during the write, so that a narrow terminal truncates the label.
  fmt::print(stderr, "\r\x1b[?7l{:3.0f}% [{:<{}}] {} of {}, {}/s  {}\x1b[K\x1b[?7h", 100 * fraction,
             std::string(static_cast<size_t>(fraction * kBarWidth), '#'), kBarWidth,
             FormatSize(completed_bytes), FormatSize(total_bytes),
             FormatSize(static_cast<uint64_t>(completed / ToSeconds(now - start_time_))), label_);
}

}  // namespace rostrum
