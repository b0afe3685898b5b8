#include "node/memory_reserve.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <csignal>
#include <new>
#include <thread>

#include "base/bytes.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// Under strict overcommit, another process can take what this one releases and does not use.
constexpr uint64_t kPieceBytes = kMiB;
constexpr uint64_t kMaxReserveBytes = 128 * kMiB;

struct Reserve {
  std::byte* start = nullptr;
  std::atomic<int64_t> piece_count = 0;
  std::atomic<bool> is_in_use = false;
};

Reserve& GetReserve() {
  static Reserve reserve;
  return reserve;
}

// Runs on any thread, and must not allocate.
void HandleFailedAllocation() {
  constexpr auto kRetryInterval = 10ms;
  constexpr auto kShortageTimeout = 1s;
  constexpr auto kAbortTimeout = 2min;
  thread_local Clock::time_point first_failure_time;
  thread_local Clock::time_point retry_time;
  const Clock::time_point now = Clock::now();
  if (now > retry_time + kShortageTimeout) first_failure_time = now;

  Reserve& reserve = GetReserve();
  if (now > first_failure_time + kShortageTimeout && !reserve.is_in_use.exchange(true))
    kill(getpid(), SIGTERM);
  if (const int64_t index = reserve.is_in_use ? --reserve.piece_count : -1; index >= 0) {
    munmap(reserve.start + index * kPieceBytes, kPieceBytes);
  } else if (now < first_failure_time + kAbortTimeout) {
    std::this_thread::sleep_for(kRetryInterval);
  } else {
    std::set_new_handler(nullptr);
  }
  retry_time = Clock::now();
}

}  // namespace

void InstallMemoryReserve() {
  uint64_t size = kMaxReserveBytes;
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA}) {
    if (rlimit limit{}; getrlimit(resource, &limit) == 0)
      size = std::min<uint64_t>(size, limit.rlim_cur / 16);
  }
  for (size = AlignDown(size, kPieceBytes); size > 0; size = AlignDown(size / 2, kPieceBytes)) {
    void* start = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (start == MAP_FAILED) continue;
    GetReserve().start = static_cast<std::byte*>(start);
    GetReserve().piece_count = static_cast<int64_t>(size / kPieceBytes);
    break;
  }
  std::set_new_handler(HandleFailedAllocation);
}

bool IsOutOfMemory() { return GetReserve().is_in_use; }

}  // namespace rostrum
