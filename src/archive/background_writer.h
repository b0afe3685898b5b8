#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <mutex>
#include <utility>

#include "base/clock.h"
#include "base/file.h"

namespace rostrum {

// Writes to a network filesystem between the puts and gets that use the same link, which the
// LinkScheduler cannot do for the kernel's traffic. Thread-safe. See journal/checkpoints.md.
class BackgroundWriter {
 public:
  // Each thread has at most this much in flight when a put or get begins.
  static constexpr uint64_t kSliceBytes = kMiB;

  // It waits for at most `initial_wait_budget` longer than it writes. The default is below
  // WorkTunables::min_overdue_time, so that no other worker repeats its batch.
  explicit BackgroundWriter(std::function<bool()> is_link_busy,
                            Duration initial_wait_budget = std::chrono::seconds(1))
      : is_link_busy_(std::move(is_link_busy)), wait_budget_(initial_wait_budget) {}

  // Has the effect of WriteAt.
  Status WriteData(const FileDescriptor& file, uint64_t offset, ByteView data);

 private:
  void WaitForIdleLink();

  const std::function<bool()> is_link_busy_;
  std::mutex mutex_;
  Duration wait_budget_;
  TimePoint last_wait_end_time_ = Clock::now();
};

}  // namespace rostrum
