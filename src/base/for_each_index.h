#pragma once

#include <cstddef>
#include <functional>

#include "base/event_loop.h"
#include "base/task.h"
#include "rostrum/status.h"

namespace rostrum {

using IndexedOperation = std::function<Task<Status>(size_t index)>;

// Starts `operation` for each index below `count` in order, with at most `max_concurrency` running.
// After an error it starts no more, and returns once the running ones have finished.
Task<Status> RunForEachIndex(EventLoop& loop, size_t count, size_t max_concurrency,
                             const IndexedOperation& operation);

}  // namespace rostrum
