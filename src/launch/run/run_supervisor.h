// `rostrum run`: restarts a stage from its newest complete step until it succeeds.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/space_directory.h"
#include "rostrum/client.h"

namespace rostrum {

struct StageOptions {
  std::string stream;
  // Without a value, each run has `ranks_per_host` names for each of its hosts.
  std::optional<uint64_t> name_count;
  uint32_t ranks_per_host = 1;
  bool accepts_loss = false;   // Otherwise it waits while the loss of a step is not final.
  uint32_t attempt_limit = 5;  // The runs that this process begins.
  std::vector<std::string> command;
};

// Returns the exit code of the stage's last run, which another process may have supervised.
// `call.timeout` limits each wait for the space.
Result<int> SuperviseStage(const SpaceDirectory& space, Client& client, const StageOptions& options,
                           const CallOptions& call);

}  // namespace rostrum
