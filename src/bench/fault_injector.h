#pragma once

#include <string>
#include <vector>

#include "bench/bench_space.h"
#include "bench/rank_processes.h"
#include "bench/status_sampler.h"

namespace rostrum {

// Fails a node or a rack of a local space together with its ranks, and resumes those elsewhere.
class FaultInjector {
 public:
  // `fault` is silent- or kill-, and node or rack. A silent failure is SIGSTOP, so peers see no
  // connection reset. It hits `victim`, or every node in the rack of `victim`.
  FaultInjector(const std::string& fault, const std::vector<NodeContact>& nodes,
                const NodeContact& victim);

  Status InjectFault(LocalSpace& space, RankProcesses& ranks, StatusSampler& sampler,
                     HistoryWriter& history);
  // Starts each failed rank again on the surviving node with the fewest ranks.
  Status ResumeRanks(RankProcesses& ranks);

 private:
  std::string fault_;
  std::vector<std::string> failed_nodes_;
  std::vector<std::string> surviving_nodes_;
  std::vector<RankSpec> failed_ranks_;
};

}  // namespace rostrum
