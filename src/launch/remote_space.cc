#include "launch/remote_space.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/clock.h"
#include "base/parallel.h"
#include "client/admin_client.h"
#include "console/command.h"
#include "console/text.h"
#include "launch/process.h"
#include "launch/process_record.h"
#include "launch/slurm.h"
#include "launch/startup_monitor.h"

namespace rostrum {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(3);
constexpr size_t kMaxConcurrentLaunches = 64;

// A space keeps its data and its directory on the disks of the hosts on which it ran.
Status CheckHostsHoldSpace(const SpaceDirectory& space,
                           const std::vector<std::string>& previous_names,
                           const std::vector<Host>& hosts) {
  const auto has_run = [&](const Host& host) {
    return std::ranges::binary_search(previous_names, host.name);
  };
  if (std::ranges::any_of(hosts, has_run)) return {};
  return MakeError(
      ErrorCode::kAlreadyExists,
      "space {:?} has its data on other nodes ({}); use a new space directory, and move "
      "streams with `rostrum export` and `rostrum import`",
      space.path().string(), SummarizeList(previous_names));
}

// Only a reply counts, because the map of a node that has outlived the others still lists them.
std::set<std::string> ListRunningNodes(const SpaceDirectory& space) {
  std::set<std::string> names;
  const auto admin = AdminClient::Connect({.space = space.path()}, {kProbeTimeout});
  if (!admin.ok()) return names;
  const Result<SpaceStatus> status = (*admin)->Call(session::StatusRequest{kProbeTimeout});
  if (!status.ok()) return names;
  for (const NodeStatus& node : status->nodes) {
    if (node.is_ready) names.insert(node.entry.contact.name);
  }
  return names;
}

class RemoteLaunch {
 public:
  RemoteLaunch(const SpaceDirectory& space, const RemoteSpaceOptions& options)
      : space_(space), options_(options) {
    for (const ProcessRecord& record : ListProcessRecords(space.path()))
      previous_records_[record.name] = record;
  }

  Result<SpaceStatus> StartNodes(std::vector<Host> hosts, StartupMonitor& monitor) const {
    for (const Host& host : hosts) monitor.AddNode(host.name);
    const std::vector<Status> statuses =
        RunOnHosts(hosts, UsesSlurm() ? "--slurm-task" : "--detach", monitor.GetLaunchOptions());
    for (size_t index = 0; index < hosts.size(); ++index) {
      if (!statuses[index].ok()) monitor.RecordFailure(hosts[index].name, statuses[index]);
    }
    return monitor.WaitUntilReady(std::bind_front(&RemoteLaunch::CheckExit, this), [&] {
      std::erase_if(hosts, [this](const Host& host) {
        const Result<ProcessRecord> record = ReadProcessRecord(space_.path(), host.name);
        return !record.ok() || !IsNew(*record);
      });
      RunOnHosts(hosts, "--stop", {});
    });
  }

 private:
  bool UsesSlurm() const { return !options_.launcher; }

  Status RunOnHost(const Host& host, const std::string& flag, const CallOptions& call) const {
    if (call.timeout == Duration::zero() || (call.is_interrupted && call.is_interrupted()))
      return {ErrorCode::kCancelled, "not contacted before the timeout"};
    std::vector<std::string> command = FormatOptionValues(
        {{"--space", space_.path()}, {"--name", host.name}, {"--rack", host.rack}});
    command.insert(command.begin(),
                   {GetExecutablePath(), "node", flag, "--log-to-space", "--wait-for-space"});
    command.insert(command.end(), options_.node_arguments.begin(), options_.node_arguments.end());
    if (!options_.launcher) return StartSlurmTask(host, command, call);
    return RunProgram({.arguments = options_.launcher->BuildCommand(host.name, command)}, call)
        .status();
  }

  std::vector<Status> RunOnHosts(const std::vector<Host>& hosts, const std::string& flag,
                                 const CallOptions& call) const {
    const TimePoint deadline = AddTimeout(Clock::now(), call.timeout);
    std::vector<Status> statuses(hosts.size());
    RunInParallel(hosts.size(), kMaxConcurrentLaunches, [&](size_t index) {
      statuses[index] = RunOnHost(hosts[index], flag,
                                  {GetRemainingTime(Clock::now(), deadline), call.is_interrupted});
    });
    return statuses;
  }

  // False for the record of a process that started before this launch.
  bool IsNew(const ProcessRecord& record) const {
    const auto previous = previous_records_.find(record.name);
    return previous == previous_records_.end() ||
           previous->second.start_stamp != record.start_stamp;
  }

  Status CheckExit(const std::string& name) const {
    const Result<ProcessRecord> record = ReadProcessRecord(space_.path(), name);
    if (!record.ok() || record->pid != 0) return {};
    if (!IsNew(*record)) {
      if (previous_records_.at(name).pid == 0) return {};
      return {ErrorCode::kUnavailable,
              "its previous process was still flushing, and has now exited"};
    }
    return {ErrorCode::kUnavailable, record->error.empty() ? "it was stopped" : record->error};
  }

  const SpaceDirectory& space_;
  const RemoteSpaceOptions& options_;
  std::map<std::string, ProcessRecord> previous_records_;
};

}  // namespace

Result<SpaceStatus> StartRemoteSpace(const SpaceDirectory& space, const RemoteSpaceOptions& options,
                                     const CallOptions& call) {
  std::vector<Host> hosts = options.hosts;
  std::erase_if(hosts, [&](const Host& host) { return space.IsNodeRemoved(host.name); });
  std::set<std::string> names;
  for (const Host& host : hosts) names.insert(host.name);
  const Result<std::vector<std::string>> previous_names = space.ListNodeNames();
  ROSTRUM_RETURN_IF_ERROR(previous_names);
  std::set<std::string> running_names;
  if (!previous_names->empty()) {
    running_names = ListRunningNodes(space);
    if (running_names.empty())
      ROSTRUM_RETURN_IF_ERROR(CheckHostsHoldSpace(space, *previous_names, hosts));
  }
  const uint32_t min_node_count =
      LimitMinNodeCount(options.min_node_count, options.hosts.size(), names.size());
  StartupMonitor monitor(space, std::move(names), min_node_count, call);
  for (const Host& host : hosts) {
    if (running_names.contains(host.name)) monitor.AddRunningNode(host.name);
  }
  std::erase_if(hosts, [&](const Host& host) { return running_names.contains(host.name); });
  return RemoteLaunch(space, options).StartNodes(std::move(hosts), monitor);
}

}  // namespace rostrum
