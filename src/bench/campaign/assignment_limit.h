// The computed limit of a burst: its hand-off times under the best assignment of snapshots to
// members, with the configured link rates and compute times and no other cost.
#pragma once

#include <cstdint>
#include <vector>

#include "bench/campaign/campaign_config.h"

namespace rostrum {

// Returns a time in seconds for each snapshot of burst `period`. It assumes that each rank has its
// own link and that the previous burst has ended. It is empty if `config` limits no rate, or has
// uneven producers.
std::vector<double> ComputeAssignmentLimit(const CampaignConfig& config, uint32_t period);

}  // namespace rostrum
