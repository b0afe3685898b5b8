#pragma once

#include "protocol/admin_messages.h"

namespace rostrum {

// Adds a problem for each stream whose versions rely on a recipe that lacks workers (I15).
void AddRecipeProblems(SpaceStatus& status, const SpaceSettings& settings);

}  // namespace rostrum
