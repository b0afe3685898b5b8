// Facts about the machine that this process runs on.
#pragma once

#include <sched.h>
#include <sys/utsname.h>

#include <algorithm>
#include <cstdint>
#include <string>

#include "base/cgroup.h"

namespace rostrum {

inline std::string GetHostName() {
  utsname system{};
  uname(&system);
  return system.nodename;
}

// Counts the cores in the calling thread's affinity mask.
inline uint32_t GetAffinityCoreCount() {
  cpu_set_t cores{};
  // The call fails only if the machine has more than CPU_SETSIZE cores.
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

// The same, but at most the CPU quota that this process's cgroups had at the first call.
inline uint32_t GetUsableCoreCount() {
  static const uint32_t kQuota = FindCpuQuota().value_or(UINT32_MAX);
  return std::min(GetAffinityCoreCount(), kQuota);
}

}  // namespace rostrum
