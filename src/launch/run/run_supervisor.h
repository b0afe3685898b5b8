// `rostrum run`: restarts a stage from its newest complete step until it succeeds.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "protocol/space_directory.h"
#include "rostrum/client.h"

namespace rostrum {

struct StageOptions {
  std::string stream;
  uint64_t name_count = 0;
  uint32_t attempt_limit = 5;  // The runs that this process begins.
  std::vector<std::string> command;
};

// Returns the exit code of the stage's last run, which another process may have supervised.
// `call.timeout` limits each wait for the space.
Result<int> SuperviseStage(const SpaceDirectory& space, Client& client, const StageOptions& options,
                           const CallOptions& call);

}  // namespace rostrum
