#pragma once

#include "console/command.h"

namespace rostrum {

// Adds `campaign`, `handoff`, `spill` and `merge` to the `bench` command.
void AddCampaignCommands(CLI::App& bench);

}  // namespace rostrum
