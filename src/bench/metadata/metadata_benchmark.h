#pragma once

#include "console/command.h"

namespace rostrum {

// Adds `metadata` to the `bench` command.
void AddMetadataCommand(CLI::App& bench);

}  // namespace rostrum
