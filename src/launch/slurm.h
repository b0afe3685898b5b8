// What Rostrum knows about Slurm. srun(1) documents the options and variables.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "launch/hostfile.h"

namespace rostrum {

// Returns the hosts that the current job still has, without their racks.
Result<std::vector<Host>> ListSlurmHosts();

// Returns an srun command, without its program, that runs one task on each of `hosts`.
std::vector<std::string> MakeSrunCommand(const std::vector<Host>& hosts);

// Returns the host of the current task.
Host GetSlurmTaskHost();

// Returns the leaf switch from $SLURM_TOPOLOGY_ADDR and $SLURM_TOPOLOGY_ADDR_PATTERN, if any.
std::string ParseSlurmRack(std::string_view address, std::string_view pattern);

}  // namespace rostrum
