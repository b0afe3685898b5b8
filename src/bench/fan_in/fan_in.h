#pragma once

#include "console/command.h"

namespace rostrum {

// Adds `bench fan-in`: many nodes read one object at the same moment.
void AddFanInCommand(CLI::App& bench);

}  // namespace rostrum
