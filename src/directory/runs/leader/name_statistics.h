// Sums what the shards report about the names of a run.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/run_messages.h"

namespace rostrum {

PendingSteps SumPendingSteps(const std::vector<SyncRunRecordReply>& replies);

// Returns the new RunDefinition::observed_name_count of `run`, which never falls.
uint64_t CountExcessNames(const RunDefinition& run, const std::vector<SyncRunRecordReply>& replies);

}  // namespace rostrum
