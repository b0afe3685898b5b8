#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "bench/bench_space.h"
#include "bench/status_sample.h"

namespace rostrum {

// Records a StatusSample about once a second on its own thread, and a last one on destruction.
class StatusSampler {
 public:
  StatusSampler(const BenchSpace& space, HistoryWriter& history);

  // Samples through `surviving_node`, and ten times a second until protection is restored.
  void OnNodesFailed(std::vector<std::string> failed_nodes, std::string surviving_node);
  bool IsAwaitingRepair() const;
  StatusSample GetLatestSample() const;

 private:
  void SampleUntilStopped(const std::stop_token& stop);
  StatusSample SummarizeStatus(const SpaceStatus& status);

  const BenchSpace& space_;
  HistoryWriter& history_;
  std::map<std::string, NodeUsage> last_usage_;

  mutable std::mutex mutex_;
  std::condition_variable_any stopped_;
  std::vector<std::string> failed_nodes_;
  std::string node_;
  StatusSample latest_sample_;
  std::jthread thread_;
};

}  // namespace rostrum
