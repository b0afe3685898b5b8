#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "launch/slurm.h"
#include "protocol/admin_messages.h"
#include "protocol/member_list.h"
#include "rostrum/client.h"

namespace rostrum {

// The hosts on which the command of one run may start its ranks.
struct StageHosts {
  std::vector<Host> job_hosts;                // Empty outside a Slurm job.
  std::vector<std::string> healthy_hosts;     // They have a node that is ready.
  std::vector<std::string> failed_job_hosts;  // Slurm has not noticed their failure.
  bool has_failures = false;  // $SLURM_NODELIST also keeps the hosts that the job has lost.

  size_t CountUsableHosts() const {
    return job_hosts.empty() ? healthy_hosts.size() : job_hosts.size() - failed_job_hosts.size();
  }
};

// In a Slurm job, those `silent_hosts` count as failed that have no node which is ready.
// `node_names` is the result of ReadNodeNames.
Result<StageHosts> SelectStageHosts(const std::vector<NodeStatus>& nodes,
                                    const NodeNamesByHost& node_names,
                                    const std::vector<std::string>& silent_hosts,
                                    const CallOptions& call);

}  // namespace rostrum
