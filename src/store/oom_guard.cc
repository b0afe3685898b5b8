#include "store/oom_guard.h"

#include <sys/mman.h>

#include <algorithm>
#include <fstream>

#include "base/host.h"
#include "base/polling_thread.h"
#include "store/cgroup_limits.h"

namespace rostrum {
namespace {

using std::chrono::milliseconds;

// In slices, because the call holds a lock that the node's allocations can wait for.
void UnmapPages(MutableByteView memory) {
  constexpr uint64_t kSliceBytes = 32 * kMiB;
  for (uint64_t offset = 0; offset < memory.size(); offset += kSliceBytes)
    madvise(&memory[offset], std::min(kSliceBytes, memory.size() - offset), MADV_DONTNEED);
}

// A client that starts a node passes on its own raised score. Undoing that needs no privilege.
void ResetInheritedOomScore() {
  constexpr const char* kPath = "/proc/self/oom_score_adj";
  if (int score = 0; std::ifstream(kPath) >> score && score > 0) std::ofstream(kPath) << '0';
}

}  // namespace

std::jthread StartOomGuard(MutableByteView shared_memory) {
  ResetInheritedOomScore();
  // A working set this small makes the node no victim, and needs no page faults.
  const uint64_t tolerated_bytes = FindMemoryLimit().byte_count / 256;
  // What the application's page faults can take.
  const uint64_t bytes_per_millisecond = 2 * kMiB * std::min(GetAffinityCoreCount(), 16U);
  return StartPollingThread("oom-guard", [=] {
    const uint64_t headroom = ReadMemoryHeadroom();
    if (headroom < shared_memory.size() &&
        ReadMappedSharedBytes() > std::max(headroom / 2, tolerated_bytes))
      UnmapPages(shared_memory);
    return milliseconds(std::clamp<uint64_t>(headroom / bytes_per_millisecond, 50, 2000));
  });
}

}  // namespace rostrum
