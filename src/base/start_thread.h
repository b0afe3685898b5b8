#pragma once

#include <system_error>
#include <thread>
#include <utility>

#include "base/errors.h"
#include "base/shortage.h"

namespace rostrum {

// Fails with kUnavailable at a limit on threads or address space.
template <typename Function>
Result<std::thread> StartThread(Function function) {
  try {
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
