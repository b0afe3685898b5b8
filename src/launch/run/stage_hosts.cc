#include "launch/run/stage_hosts.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/clock.h"
#include "base/errors.h"
#include "console/text.h"
#include "launch/process.h"
#include "protocol/supervision_messages.h"

namespace rostrum {
namespace {

// An outage of slurmctld must not use up the attempts.
constexpr Duration kSlurmRetryDelay = std::chrono::seconds(5);

// Returns the epoch since which the space has run without a stop.
Epoch FindFirstJoinEpoch(const std::vector<NodeStatus>& nodes) {
  Epoch epoch{UINT64_MAX};
  for (const NodeStatus& node : nodes) {
    if (node.entry.state != NodeState::kDead) epoch = std::min(epoch, node.entry.join_epoch);
  }
  return epoch;
}

// A host of the job has the name that Slurm uses, which need not be its host name.
StageHosts SelectHosts(const std::vector<NodeStatus>& nodes, const NodeNamesByHost& node_names,
                       const std::vector<std::string>& silent_hosts,
                       const std::vector<Host>& job_hosts) {
  std::set<std::string_view> job_names;
  for (const Host& host : job_hosts) job_names.insert(host.name);
  // Slurm uses short host names by default.
  const auto find_job_name = [&](const std::string& host) {
    const std::string short_name = host.substr(0, host.find('.'));
    return !job_names.contains(host) && job_names.contains(short_name) ? short_name : host;
  };
  StageHosts selection{.job_hosts = job_hosts};
  std::map<std::string, bool> health_by_host;
  for (const std::string& host : silent_hosts) {
    if (const std::string name = find_job_name(host); job_names.contains(name))
      health_by_host[name] = false;
  }
  std::map<std::string_view, std::string> assigned_hosts;
  for (const auto& [host, name] : node_names) assigned_hosts[name] = host;
  const Epoch first_join_epoch = FindFirstJoinEpoch(nodes);
  for (const NodeStatus& node : nodes) {
    // `rostrum up` omits these nodes, so their absence says nothing about their hosts.
    if (HasLeftByDrain(node.entry) ||
        (node.entry.was_drained && node.entry.death_epoch < first_join_epoch)) {
      continue;
    }
    const NodeContact& contact = node.entry.contact;
    // A node has the name of its first host, unless a resume has moved it.
    std::string host = assigned_hosts.try_emplace(contact.name, contact.name).first->second;
    if (!job_names.contains(host)) host = find_job_name(contact.host);
    bool& is_healthy = health_by_host[host];
    if (node.is_ready && !std::exchange(is_healthy, true)) selection.healthy_hosts.push_back(host);
  }
  for (const auto& [host, is_healthy] : health_by_host) {
    selection.has_failures |= !is_healthy;
    if (!is_healthy && job_names.contains(host)) selection.failed_job_hosts.push_back(host);
  }
  return selection;
}

// Returns no host outside a job, or in a container without Slurm's commands.
Result<std::vector<Host>> ListJobHosts(const CallOptions& call) {
  const TimePoint deadline = AddTimeout(Clock::now(), call.timeout);
  while (!GetSlurmJobId().empty()) {
    Result<std::vector<Host>> hosts = ListSlurmHosts();
    if (hosts.code() == ErrorCode::kIoError) break;
    if (hosts.ok() || Clock::now() >= deadline || PollUntil(call.is_interrupted, kSlurmRetryDelay))
      return hosts;
    PrintError("warning: retrying after: " + hosts.status().message());
  }
  return std::vector<Host>();
}

}  // namespace

Result<StageHosts> SelectStageHosts(const std::vector<NodeStatus>& nodes,
                                    const NodeNamesByHost& node_names,
                                    const std::vector<std::string>& silent_hosts,
                                    const CallOptions& call) {
  const Result<std::vector<Host>> job_hosts = ListJobHosts(call);
  ROSTRUM_RETURN_IF_ERROR(job_hosts);
  return SelectHosts(nodes, node_names, silent_hosts, *job_hosts);
}

}  // namespace rostrum
