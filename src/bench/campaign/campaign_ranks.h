// The three stages of the campaign. `context.spec.configuration` is a CampaignConfig.
#pragma once

#include "bench/rank_processes.h"

namespace rostrum {

// Puts a snapshot at each due time, whether or not consumers keep up, and reads the latest model.
Status RunSimulationRank(RankContext& context);
// Receives snapshots as a group member, puts a reduced object for each, then acknowledges it.
Status RunAnalysisRank(RankContext& context);
// Pulls and acknowledges its share of the reduced objects. Rank 0 puts a model after each period.
Status RunTrainingRank(RankContext& context);

}  // namespace rostrum
