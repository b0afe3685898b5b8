#include "bench/fault_injector.h"

#include <algorithm>
#include <csignal>

#include "base/errors.h"
#include "bench/run_summary.h"
#include "console/text.h"

namespace rostrum {

FaultInjector::FaultInjector(const std::string& fault, const std::vector<NodeContact>& nodes,
                             const NodeContact& victim)
    : fault_(fault) {
  for (const NodeContact& node : nodes) {
    const bool fails =
        fault.ends_with("rack") ? node.rack == victim.rack : node.name == victim.name;
    (fails ? failed_nodes_ : surviving_nodes_).push_back(node.name);
  }
}

Status FaultInjector::InjectFault(LocalSpace& space, RankProcesses& ranks, StatusSampler& sampler,
                                  HistoryWriter& history) {
  if (surviving_nodes_.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "--fault {} would leave no node", fault_);
  }
  const int signal_number = fault_.starts_with("silent") ? SIGSTOP : SIGKILL;
  const std::vector<std::string> shard_leaders = sampler.GetLatestSample().shard_leaders;
  sampler.OnNodesFailed(failed_nodes_, surviving_nodes_.front());
  FaultDetails details{.time = GetWallTime(), .nodes = failed_nodes_};
  for (const std::string& node : failed_nodes_) {
    // The ranks stop first, or they would fail over to another node.
    const auto is_on_node = [&](const RankSpec& rank) { return rank.node == node; };
    for (RankSpec& rank : ranks.FailRanks(is_on_node, signal_number)) {
      details.processes.insert(rank.GetProcessName());
      failed_ranks_.push_back(std::move(rank));
    }
    space.FindProcess(node)->SendSignal(signal_number);
    details.led_shard_count += std::ranges::count(shard_leaders, node);
  }
  history.RecordNote({.operation = "fault", .kind = fault_, .details = details});
  fmt::print(stderr, "Fault {}: {} (ranks: {}, shards led: {})\n", fault_,
             SummarizeList(failed_nodes_), failed_ranks_.size(), details.led_shard_count);
  return {};
}

Status FaultInjector::ResumeRanks(RankProcesses& ranks) {
  for (RankSpec& rank : std::exchange(failed_ranks_, {})) {
    ++rank.attempt;
    rank.node = std::ranges::min(surviving_nodes_, {},
                                 [&](const std::string& node) { return ranks.CountRanksOn(node); });
    ROSTRUM_RETURN_IF_ERROR(ranks.SpawnRank(rank));
  }
  return {};
}

}  // namespace rostrum
