#pragma once

#include <cstdint>
#include <filesystem>

#include "bench/campaign/campaign_driver.h"

namespace rostrum {

// `bench spill`: a campaign with a long stall, on nodes whose disks and memory are limited.
struct SpillOptions {
  SpillOptions();

  CampaignOptions campaign;
  uint64_t disk_bytes_per_second = 40'000'000;  // For each node. 0 is unlimited.
  uint64_t memory_overhead_bytes = 128 * kMiB;  // A node's limit beyond its arena. 0 is unlimited.
  // If not empty, the nodes spill to a subdirectory of it, and share the sum of their disk rates.
  std::filesystem::path spill_directory;
  bool runs_fio = false;
};

Status RunSpillBenchmark(SpillOptions options);

}  // namespace rostrum
