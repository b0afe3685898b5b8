#pragma once

#include "console/command.h"

namespace rostrum {

// Adds `bench` and its subcommands to `app`.
void AddBenchCommands(CLI::App& app);

}  // namespace rostrum
