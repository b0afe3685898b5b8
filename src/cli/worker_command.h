#pragma once

#include "console/command.h"

namespace rostrum {

void AddWorkerCommand(CLI::App& app);

}  // namespace rostrum
