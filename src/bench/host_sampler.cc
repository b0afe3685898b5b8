#include "bench/host_sampler.h"

#include <fstream>
#include <numeric>

#include "base/host.h"
#include "bench/periodic_thread.h"

namespace rostrum {
namespace {

CpuShares ReadCpuTicks() {
  std::string label;
  std::array<double, 8> fields{};
  std::ifstream file("/proc/stat");
  file >> label;
  for (double& field : fields) file >> field;
  const auto [user, nice, system, idle, iowait, irq, softirq, steal] = fields;
  return {user + nice, system + irq + softirq, iowait, idle, steal};
}

}  // namespace

std::jthread StartHostSampler(HistoryWriter& history) {
  return StartPeriodicThread(std::chrono::milliseconds(100), [&history, host = GetHostName()] {
    history.RecordNote({.operation = "host", .name = host, .details = {{"ticks", ReadCpuTicks()}}});
  });
}

HostSamples::HostSamples(const std::vector<HistoryRecord>& records) {
  for (const HistoryRecord& record : records) {
    if (record.operation == "host")
      ticks_by_host_[record.name][record.return_time] = record.details.at("ticks");
  }
}

std::optional<CpuShares> HostSamples::ComputeShares(WallTime start_time, WallTime end_time) const {
  CpuShares shares{};
  double host_count = 0;
  for (const auto& [host, samples] : ticks_by_host_) {
    const auto after_start = samples.upper_bound(start_time);
    const auto last = samples.lower_bound(end_time);
    if (after_start == samples.begin() || last == samples.end()) continue;
    CpuShares ticks{};
    std::ranges::transform(last->second, std::prev(after_start)->second, ticks.begin(),
                           std::minus());
    const double total = std::reduce(ticks.begin(), ticks.end());
    if (total <= 0) continue;
    for (size_t state = 0; state < ticks.size(); ++state) shares[state] += ticks[state] / total;
    ++host_count;
  }
  if (host_count == 0) return std::nullopt;
  for (double& share : shares) share /= host_count;
  return shares;
}

}  // namespace rostrum
