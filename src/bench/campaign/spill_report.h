#pragma once

#include <optional>
#include <vector>

#include "bench/campaign/campaign_config.h"
#include "bench/report.h"

namespace rostrum {

// Bytes per second of one disk.
struct DiskRates {
  double write = 0;
  double read = 0;
  bool is_shared = false;  // The rates are those of all nodes together.
};

// Adds the effect of the stall on puts, the disk rates and the write amplification.
void ReportSpill(const CampaignConfig& config, const std::vector<HistoryRecord>& records,
                 const std::optional<DiskRates>& reference_rates, Report& report);

}  // namespace rostrum
