#pragma once

#include <thread>

#include "base/bytes.h"

namespace rostrum {

// When a job runs out of memory, the kernel kills the process with the largest resident set, and
// the arena would make that the node on every host (I12). The returned thread removes the pages of
// `shared_memory` from this process's page tables while memory is short. They keep their contents,
// and the next access maps them again.
std::jthread StartOomGuard(MutableByteView shared_memory);

}  // namespace rostrum
