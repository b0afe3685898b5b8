#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <string_view>
#include <tuple>

#include "base/file_descriptor.h"

namespace rostrum {

// Makes the kernel's OOM killer choose this process before a node, whose arena counts as its own
// memory. It needs no privilege, and is async-signal-safe.
inline void MaximizeOomScore() {
  constexpr std::string_view kMaxAdjustment = "1000";
  const FileDescriptor file(open("/proc/self/oom_score_adj", O_WRONLY | O_CLOEXEC));
  std::ignore = write(file.get(), kMaxAdjustment.data(), kMaxAdjustment.size());
}

}  // namespace rostrum
