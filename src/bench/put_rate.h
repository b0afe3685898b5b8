#pragma once

#include "console/command.h"

namespace rostrum {

// Adds `bench put-rate`: small puts from many clients, beside synced files on the same disk.
void AddPutRateCommand(CLI::App& bench);

}  // namespace rostrum
