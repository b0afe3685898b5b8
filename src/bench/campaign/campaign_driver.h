#pragma once

#include <cstdint>
#include <limits>
#include <string>

#include "bench/bench_space.h"
#include "bench/campaign/campaign_config.h"
#include "bench/campaign/campaign_report.h"
#include "bench/campaign/shared_directory.h"
#include "bench/rank_processes.h"

namespace rostrum {

struct CampaignOptions {
  CampaignConfig config;
  BenchSpaceOptions space;
  // If it is set, objects go through it, and the space only synchronizes the ranks.
  SharedDirectoryOptions shared_directory;
  // Selects the ranks that this process starts. An empty `role` selects every rank. The process
  // that starts simulation rank 0 coordinates the run.
  std::string role;
  uint32_t first_rank = 0;
  uint32_t rank_count = std::numeric_limits<uint32_t>::max();
  std::string node;  // The node of all these ranks. If it is empty, they spread over this host's.
  Duration progress_timeout = std::chrono::seconds(120);
  bool print_json = false;

  // Optional hooks for benchmarks that are built on the campaign.
  std::function<Status(BenchSpace&)> before_run;
  // `nodes` are those that no fault has hit.
  std::function<Status(BenchSpace&, const std::vector<NodeContact>& nodes)> after_run;
};

// Runs the selected ranks to their end. If that is every rank, also prints the report.
Status RunCampaign(CampaignOptions options, const ReportExtension& extend_report = nullptr);

}  // namespace rostrum
