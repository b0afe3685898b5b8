#include "client/memory/idle_cleanup.h"

#include <pthread.h>

#include <thread>

#include "base/tuning.h"
#include "client/background_thread.h"

namespace rostrum::client {
namespace {

// A forked child has a higher one than its parent.
std::atomic<uint64_t> process_generation = 1;
[[maybe_unused]] const int kGenerationHandlerResult =
    pthread_atfork(nullptr, nullptr, [] { ++process_generation; });

}  // namespace

void IdleCleanup::ScheduleCleanup() {
  static const Duration kIdleTime = std::chrono::milliseconds(
      std::min<uint64_t>(GetTuningValue("ROSTRUM_IDLE_MEMORY_MILLISECONDS", 1000), UINT32_MAX));
  due_time_ = Clock::now() + kIdleTime;
  if (thread_generation_.exchange(process_generation) == process_generation) return;
  const Status status = StartBackgroundThread(
      "rostrum-memory", [cleanup = weak_from_this()] { RunWhenDue(cleanup); });
  if (!status.ok()) thread_generation_ = 0;  // The next call tries again.
}

bool IdleCleanup::IsCleanupScheduled() const { return thread_generation_ == process_generation; }

void IdleCleanup::RunWhenDue(const std::weak_ptr<IdleCleanup>& weak_cleanup) {
  while (std::shared_ptr<IdleCleanup> cleanup = weak_cleanup.lock()) {
    const TimePoint due_time = cleanup->due_time_;
    if (Clock::now() >= due_time) {
      cleanup->thread_generation_ = 0;
      cleanup->CleanUp();
      return;
    }
    cleanup.reset();
    std::this_thread::sleep_until(due_time);
  }
}

}  // namespace rostrum::client
