#pragma once

#include "console/command.h"

namespace rostrum {

// Adds `campaign`, `handoff`, `spill`, `repair` and `merge` to the `bench` command.
void AddCampaignCommands(CLI::App& bench);

}  // namespace rostrum
