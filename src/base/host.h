// Facts about the machine that this process runs on.
#pragma once

#include <sched.h>
#include <sys/utsname.h>

#include <cstdint>
#include <string>

namespace rostrum {

inline std::string GetHostName() {
  utsname system{};
  uname(&system);
  return system.nodename;
}

// Counts the cores in the calling thread's affinity mask.
inline uint32_t GetUsableCoreCount() {
  cpu_set_t cores{};
  // The call fails only if the machine has more than CPU_SETSIZE cores.
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

}  // namespace rostrum
