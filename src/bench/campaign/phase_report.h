// The tables that show where a campaign's time goes. docs/benchmarks.md explains them.
#pragma once

#include <vector>

#include "bench/campaign/campaign_config.h"
#include "bench/run_summary.h"

namespace rostrum {

void ReportPhases(const CampaignConfig& config, const std::vector<HistoryRecord>& records,
                  const RunSummary& summary, Report& report);

}  // namespace rostrum
