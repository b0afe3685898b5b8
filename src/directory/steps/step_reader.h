#pragma once

#include <span>

#include "directory/state/shard_state.h"
#include "protocol/step_messages.h"

namespace rostrum {

// See StepKey.
Revision GetStepGeneration(std::span<const Rollback> rollbacks, int64_t step);

// Answers from the applied state, with bounded work. The caller provides the read barrier (I5).
ReadStepsReply ReadSteps(const ShardState& state, const ReadStepsRequest& request);

}  // namespace rostrum
