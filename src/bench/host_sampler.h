// Measures what a host's cores spend their time on.
#pragma once

#include <array>
#include <optional>
#include <thread>
#include <vector>

#include "bench/history.h"

namespace rostrum {

// The states of a core, in the order of CpuShares.
inline constexpr std::array kCpuStateNames = {"user", "kernel", "disk_wait", "idle", "stolen"};
using CpuShares = std::array<double, kCpuStateNames.size()>;

// Records a "host" note ten times a second, until the result is destroyed.
std::jthread StartHostSampler(HistoryWriter& history);

// The "host" notes of a run.
class HostSamples {
 public:
  explicit HostSamples(const std::vector<HistoryRecord>& records);

  // Returns the mean over the hosts whose samples enclose the interval, if there are any.
  std::optional<CpuShares> ComputeShares(WallTime start_time, WallTime end_time) const;

 private:
  std::map<std::string, std::map<WallTime, CpuShares>> ticks_by_host_;
};

}  // namespace rostrum
