#include "bench/campaign/assignment_limit.h"

#include <algorithm>

#include "base/clock.h"

namespace rostrum {

std::vector<double> ComputeAssignmentLimit(const CampaignConfig& config, uint32_t period) {
  if ((config.network.link_rate == 0 && config.compute_time == Duration::zero()) ||
      config.busy_ranks > 0 || config.size_spread > 0) {
    return {};
  }
  const auto get_transfer_seconds = [&](uint64_t rate) {
    return rate == 0 ? 0 : static_cast<double>(config.snapshot_size) / static_cast<double>(rate);
  };
  const Duration offset = config.GetPeriodOffset(period);
  const std::vector<uint64_t> rates =
      config.network.DrawConsumerRates(config.analysis_ranks, config.network.GetDrawIndex(offset));
  const bool is_impaired = config.HasFault() && period >= config.fault_period;
  const double send_seconds = get_transfer_seconds(config.network.link_rate);
  // A member can take its next snapshot once it has received it and has reduced the previous one.
  std::vector<double> times;
  for (uint32_t member = 0; member < config.analysis_ranks; ++member) {
    double receive_seconds = get_transfer_seconds(rates[member]);
    if (member == 0 && is_impaired && config.RemovesMember()) continue;
    if (member == 0 && is_impaired && config.fault == "slow-link")
      receive_seconds = send_seconds * config.slowdown;
    double idle_time = 0;
    for (uint32_t count = 1; count <= config.simulation_ranks; ++count) {
      times.push_back(std::max({idle_time, count * receive_seconds, send_seconds}));
      idle_time = times.back() + ToSeconds(config.GetComputeTime(member, offset));
    }
  }
  std::ranges::sort(times);
  times.resize(std::min<size_t>(times.size(), config.simulation_ranks));
  return times;
}

}  // namespace rostrum
