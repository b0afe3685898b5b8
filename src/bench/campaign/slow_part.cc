#include "bench/campaign/slow_part.h"

#include <csignal>

#include "base/clock.h"
#include "base/errors.h"
#include "bench/periodic_thread.h"
#include "bench/run_summary.h"

namespace rostrum {
namespace {

constexpr uint32_t kLossPercent = 15;
constexpr uint32_t kSmallPacketBytes = 1500;
constexpr Duration kThrottlePeriod = std::chrono::milliseconds(100);  // As in a cgroup's cpu.max.

Status ImpairNetwork(const CampaignConfig& config, uint32_t host, uint32_t leader_host,
                     const ShapedNetwork& network) {
  if (config.fault == "slow-link") {
    const double rate = static_cast<double>(config.network.link_rate) / config.slowdown;
    return network.SetLinkRate({host}, static_cast<uint64_t>(rate));
  }
  if (config.fault == "lossy-link") return network.DropPackets(host, kLossPercent, 0);
  if (config.fault == "small-packets") return network.DropPackets(host, 100, kSmallPacketBytes);
  ROSTRUM_RETURN_IF_ERROR(network.BlockTraffic({host}, {leader_host}));
  return network.BlockTraffic({leader_host}, {host});
}

}  // namespace

Status SlowPart::Inject(const CampaignConfig& config, const std::string& node,
                        const std::string& leader, BenchSpace& space, RankProcesses& ranks,
                        HistoryWriter& history) {
  FaultDetails details{.time = GetWallTime(), .nodes = {node}};
  if (config.HasNetworkFault()) {
    ROSTRUM_RETURN_IF_ERROR(
        ImpairNetwork(config, GetNodeIndex(node), GetNodeIndex(leader), *space.network()));
    if (config.fault == "small-packets") {
      // The node leaves the space, so its analysis ranks keep running but cannot finish.
      const auto is_victim = [&](const RankSpec& rank) {
        return rank.role == kAnalysisRole && rank.node == node;
      };
      for (const RankSpec& rank : ranks.FailRanks(is_victim, SIGCONT))
        details.processes.insert(rank.GetProcessName());
      failed_rank_count_ = details.processes.size();
    }
  } else if (config.fault == "throttled-node") {
    const Duration pause = FromSeconds(ToSeconds(kThrottlePeriod) * (1 - 1 / config.slowdown));
    throttle_ = StartPeriodicThread(kThrottlePeriod,
                                    [pause, process = space.local_space()->FindProcess(node)] {
                                      process->SendSignal(SIGSTOP);
                                      std::this_thread::sleep_for(pause);
                                      process->SendSignal(SIGCONT);
                                    });
  } else if (config.fault == "frozen-member" || config.fault == "kill-member") {
    const auto is_victim = [](const RankSpec& rank) {
      return rank.role == kAnalysisRole && rank.index == 0;
    };
    const int signal_number = config.fault == "kill-member" ? SIGKILL : SIGSTOP;
    for (const RankSpec& rank : ranks.FailRanks(is_victim, signal_number))
      details.processes.insert(rank.GetProcessName());
    failed_rank_count_ = details.processes.size();
  }  // A member that is slow, or leaves, follows the configuration.
  history.RecordNote({.operation = "slow_part", .kind = config.fault, .details = details});
  fmt::print(stderr, "Fault {}: {}\n", config.fault, node);
  return {};
}

}  // namespace rostrum
