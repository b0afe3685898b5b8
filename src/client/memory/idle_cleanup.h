// Returns cached memory to the system once the process has stopped using it.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "base/clock.h"

namespace rostrum::client {

// It takes no lock, so it works in any destructor and across a fork. It has a thread only while a
// cleanup is due. A shared_ptr must own it.
class IdleCleanup : public std::enable_shared_from_this<IdleCleanup> {
 public:
  virtual ~IdleCleanup() = default;

  // Has a background thread call CleanUp when ROSTRUM_IDLE_MEMORY_MILLISECONDS have passed without
  // another call of this method.
  void ScheduleCleanup();
  bool IsCleanupScheduled() const;

 private:
  static void RunWhenDue(const std::weak_ptr<IdleCleanup>& weak_cleanup);
  virtual void CleanUp() = 0;

  std::atomic<TimePoint> due_time_{};
  std::atomic<uint64_t> thread_generation_ = 0;  // Of the process in which the thread runs, or 0.
};

// Returns the process's instance, which is never destroyed, because its thread can outlive main.
template <typename Cleanup>
Cleanup& GetProcessCleanup() {
  static const auto* const kInstance = new std::shared_ptr(std::make_shared<Cleanup>());
  return **kInstance;
}

}  // namespace rostrum::client
