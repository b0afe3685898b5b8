// What Rostrum knows about Slurm. srun(1) documents the options and variables.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "launch/hostfile.h"
#include "rostrum/client.h"

namespace rostrum {

// A task of StartSlurmTask prints this line to continue without its srun.
inline constexpr std::string_view kTaskStartedLine = "rostrum: the task has started\n";

// Returns $SLURM_JOB_ID, which is empty outside an allocation.
std::string GetSlurmJobId();

// Returns the hosts that the current job still has, in all its components, without their racks.
Result<std::vector<Host>> ListSlurmHosts();

// Fails if the step of a node would keep the job's other steps from starting.
Status CheckStepsCanOverlap();

// The names of the hosts under each leaf switch.
using LeafSwitches = std::map<std::string, std::vector<std::string>>;
// Returns the leaves of topology/tree or the base blocks of topology/block, if the site has any.
Result<LeafSwitches> ListLeafSwitches();
// Hosts that share any switch get one rack, with the name of the first of its switches.
void AssignRacks(const LeafSwitches& switches, std::vector<Host>& hosts);

// Runs `arguments` on `host` as a job step of its own, and returns once the task has exited or
// printed kTaskStartedLine. No srun remains, because an srun kills its step with SIGKILL when it is
// signalled or loses a connection (I12).
Status StartSlurmTask(const Host& host, const std::vector<std::string>& arguments,
                      const CallOptions& call);

// Kills the steps of the current job whose names satisfy `is_selected`.
Status CancelSlurmSteps(const std::function<bool(const std::string&)>& is_selected,
                        const CallOptions& call);

}  // namespace rostrum
