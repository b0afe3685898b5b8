#pragma once

#include <cstdint>

#include "bench/campaign/campaign_driver.h"

namespace rostrum {

// The defaults scale 300 MB snapshots, 10 Gbit/s links and 30 GB per node by 1/500.
struct RepairOptions {
  CampaignOptions campaign{.config = {.benchmark = "repair",
                                      .simulation_ranks = 30,
                                      .analysis_ranks = 10,
                                      .training_ranks = 3,
                                      .snapshot_size = 600'000,
                                      .reduced_size = 6'000,
                                      .model_size = 20'000,
                                      .periods = 9,
                                      .network = {.link_rate = 2'500'000},
                                      .fault = "silent-rack",
                                      .fault_period = 6},
                           .space = {.local = {.node_count = 100, .rack_count = 10}}};
  uint32_t retained_count = 50;  // Snapshots that each node puts before the campaign.
};

// Runs the campaign through its fault, on rate-limited links and with retained data to repair.
Status RunRepairBenchmark(RepairOptions options);

}  // namespace rostrum
