#pragma once

#include <vector>

#include "node/session/session_context.h"
#include "node/steps/step_directory.h"
#include "protocol/step_session_messages.h"

namespace rostrum {

session::LocatedVersions LocateVersions(SessionContext& context, std::vector<LookupResult> lookups);

// Describes the result of StepDirectory::LookUpStep, which has versions of `step`.
session::StepReply MakeStepReply(SessionContext& context, int64_t step, StreamSteps lookup);

}  // namespace rostrum
