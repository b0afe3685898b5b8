#pragma once

#include <optional>
#include <string>
#include <thread>

#include "bench/bench_space.h"
#include "bench/campaign/campaign_config.h"
#include "bench/rank_processes.h"

namespace rostrum {

// A fault that impairs one node or group member for the rest of the run, and ends no node.
class SlowPart {
 public:
  // Applies `config.fault` to `node`, or to analysis rank 0, which runs there. `leader` leads a
  // shard.
  Status Inject(const CampaignConfig& config, const std::string& node, const std::string& leader,
                BenchSpace& space, RankProcesses& ranks, HistoryWriter& history);

  uint32_t failed_rank_count() const { return failed_rank_count_; }

 private:
  uint32_t failed_rank_count_ = 0;
  std::jthread throttle_;
};

}  // namespace rostrum
