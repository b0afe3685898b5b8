#pragma once

#include <sys/mman.h>

#include <system_error>
#include <thread>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"
#include "base/shortage.h"

namespace rostrum {

// Fails with kUnavailable at a limit on threads or address space.
template <typename Function>
Result<std::thread> StartThread(Function function) {
  // For the stack and the allocator's state: jemalloc crashes if it cannot allocate the latter.
  constexpr size_t kRequiredBytes = 12 * kMiB;
  try {
    void* probe =
        mmap(nullptr, kRequiredBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (probe == MAP_FAILED) throw std::system_error(errno, std::generic_category());
    munmap(probe, kRequiredBytes);
    return std::thread(std::move(function));
  } catch (const std::system_error& error) {
    Status status = MakeError(
        ErrorCode::kUnavailable,
        "cannot start a thread ({}); raise `ulimit -u`, `ulimit -v` or the cgroup's pids.max",
        error.what());
    RecordShortage(Resource::kThreads, status.message());
    return status;
  }
}

}  // namespace rostrum
