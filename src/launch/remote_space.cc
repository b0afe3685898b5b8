#include "launch/remote_space.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <map>
#include <set>

#include "base/clock.h"
#include "base/parallel.h"
#include "client/admin_client.h"
#include "console/command.h"
#include "console/text.h"
#include "launch/node_names.h"
#include "launch/process.h"
#include "launch/process_record.h"
#include "launch/slurm.h"
#include "launch/startup_monitor.h"
#include "protocol/json_file.h"

namespace rostrum {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(3);
constexpr Duration kRelaunchInterval = std::chrono::seconds(5);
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

// Estimates SelectMembers for a space that has no member list, because an earlier release has
// stopped it: the latest nodes to start or exit.
std::vector<std::string> ListMovableNames(const SpaceDirectory& space,
                                          const std::vector<std::string>& names,
                                          size_t host_count) {
  std::multimap<std::filesystem::file_time_type, std::string, std::greater<>> names_by_time;
  size_t saved_count = 0;
  for (const std::string& name : names) {
    std::error_code error;
    const std::filesystem::path path = space.path() / kProcessRecordDirectory / EscapeLabel(name);
    names_by_time.emplace(std::filesystem::last_write_time(path, error), name);
    if (space.HasShutdownRecord(name)) ++saved_count;
  }
  std::vector<std::string> movable_names;
  for (const auto& [time, name] : names_by_time) movable_names.push_back(name);
  // After a crash every host keeps its node instead, because it may have that node's last logs.
  if (space.IsMarkedStopped() || 2 * saved_count >= std::min(names.size(), host_count) + 1) {
    movable_names.resize(std::min(names.size(), host_count));
    std::ranges::sort(movable_names);  // Neighbors in one rack then tend to stay neighbors.
  }
  return movable_names;
}

struct RunningNodes {
  std::set<std::string> names;
  bool has_controller = false;  // Otherwise they may only have missed the stop of the others.
  bool has_process = false;     // Also one that has not joined.
};

// Only a reply counts, because the map of a node that has outlived the others still lists them.
RunningNodes ListRunningNodes(const SpaceDirectory& space) {
  const auto admin = AdminClient::Connect({.space = space.path()}, {kProbeTimeout});
  if (!admin.ok()) return {};
  const Result<SpaceStatus> status = (*admin)->Call(session::StatusRequest{kProbeTimeout});
  if (!status.ok()) return {.has_process = true};
  RunningNodes running{.has_controller = !status->controller.leader.empty(), .has_process = true};
  for (const NodeStatus& node : status->nodes) {
    if (node.is_ready) running.names.insert(node.entry.contact.name);
  }
  return running;
}

// Returns the nodes of a stopped space that should get a host. A failed `up` may have moved them in
// `assignment`. Unless one still runs, this returns them to the hosts that may have their last
// logs.
std::vector<std::string> PlanResume(const SpaceDirectory& space, const std::vector<Host>& hosts,
                                    const std::vector<std::string>& names, bool has_process,
                                    NodeNamesByHost& assignment) {
  Result<MemberList> members = ReadMemberList(space);
  if (!members.ok()) {
    std::vector<std::string> movable_names = ListMovableNames(space, names, hosts.size());
    // Keeps the hosts of the last run, in case this command fails.
    if (members.code() == ErrorCode::kNotFound) {
      std::ignore =
          WriteMemberList(space, MemberList{.live_names = movable_names, .node_names = assignment});
    }
    return movable_names;
  }
  NodeNamesByHost last_assignment;
  for (const Host& host : hosts) last_assignment.insert(members->node_names.extract(host.name));
  if (!has_process) UpdateNodeNames(assignment, last_assignment);
  std::set<std::string> unlisted_names(names.begin(), names.end());
  for (std::vector<std::string>* list : {&members->live_names, &members->dead_names}) {
    std::erase_if(*list, std::bind_front(&SpaceDirectory::IsNodeRemoved, &space));
    for (const std::string& name : *list) unlisted_names.erase(name);
  }
  // These have never joined, or only just before a crash.
  std::ranges::copy(unlisted_names, std::back_inserter(members->dead_names));
  return SelectMembers(*members, hosts, assignment);
}

// `up` omits a removed node. A host that only has the name of one needs a node with another name.
void ReplaceRemovedNames(const SpaceDirectory& space, const NodeNamesByHost& previous,
                         std::set<std::string> used_names, NodeNamesByHost& names) {
  for (const auto& [host, name] : names) used_names.insert(name);
  for (auto& [host, name] : names) {
    if (previous.contains(host) || !space.IsNodeRemoved(name)) continue;
    const Result<ProcessRecord> record = ReadProcessRecord(space.path(), name);
    if (!record.ok() || record->host == host || record->host.starts_with(host + ".")) continue;
    for (int suffix = 2; !used_names.insert(name).second || space.IsNodeRemoved(name); ++suffix)
      name = fmt::format("{}-{}", host, suffix);
  }
}

// With spill_dir the data is on no host, so a stopped space resumes on others.
Result<NodeNamesByHost> ChooseNodeNames(const SpaceDirectory& space, const std::vector<Host>& hosts,
                                        const std::vector<std::string>& previous_names,
                                        const RunningNodes& running) {
  if (space.settings().spill_directory.empty()) {
    if (!previous_names.empty() && running.names.empty())
      ROSTRUM_RETURN_IF_ERROR(CheckHostsHoldSpace(space, previous_names, hosts));
    return AssignNodeNames(hosts, {}, {}, {});
  }
  Result<NodeNamesByHost> previous = ReadNodeNames(space);
  ROSTRUM_RETURN_IF_ERROR(previous);
  const bool is_stopped = !previous_names.empty() && !running.has_controller;
  std::vector<std::string> movable_names;
  if (is_stopped)
    movable_names = PlanResume(space, hosts, previous_names, running.has_process, *previous);
  NodeNamesByHost names = AssignNodeNames(hosts, previous_names, *previous, movable_names);
  ReplaceRemovedNames(space, *previous, {previous_names.begin(), previous_names.end()}, names);
  std::set<std::string> placed_names = running.names;
  for (const auto& [host, name] : names) placed_names.insert(name);
  std::vector<std::string> omitted_names;
  std::ranges::set_difference(previous_names, placed_names, std::back_inserter(omitted_names));
  if (is_stopped && !omitted_names.empty()) {
    PrintError(fmt::format(
        "warning: no host is left for these nodes, so their replicas stay unavailable: {}; add "
        "hosts, or `rostrum node-remove` those that were replaced",
        SummarizeList(omitted_names)));
  }
  UpdateNodeNames(*previous, names);  // A host that this command omits may still run its node.
  ROSTRUM_RETURN_IF_ERROR(WriteJsonFile(space.path() / kNodeNamesFile, *previous));
  return names;
}

class RemoteLaunch {
 public:
  RemoteLaunch(const SpaceDirectory& space, const RemoteSpaceOptions& options,
               const NodeNamesByHost& names)
      : space_(space), options_(options), names_(names) {
    for (const ProcessRecord& record : ListProcessRecords(space.path()))
      previous_records_[record.name] = record;
  }

  Result<SpaceStatus> StartNodes(std::vector<Host> hosts, StartupMonitor& monitor) const {
    for (const Host& host : hosts) monitor.AddNode(names_.at(host.name));
    const std::vector<Status> statuses =
        RunOnHosts(hosts, UsesSlurm() ? "--slurm-task" : "--detach", monitor.GetLaunchOptions());
    std::vector<Host> relaunch_hosts;
    for (size_t index = 0; index < hosts.size(); ++index) {
      if (!statuses[index].ok()) {
        monitor.RecordFailure(names_.at(hosts[index].name), statuses[index]);
      } else if (!UsesSlurm()) {
        relaunch_hosts.push_back(hosts[index]);
      }
    }
    TimePoint relaunch_time = Clock::now() + kRelaunchInterval;
    const auto check_exit = [&](const std::string& name) {
      if (Clock::now() >= relaunch_time) {
        RelaunchNodes(relaunch_hosts, monitor.GetLaunchOptions());
        relaunch_time = Clock::now() + kRelaunchInterval;
      }
      return CheckExit(name);
    };
    return monitor.WaitUntilReady(check_exit, [&] {
      std::erase_if(hosts, [this](const Host& host) {
        const Result<ProcessRecord> record = ReadProcessRecord(space_.path(), names_.at(host.name));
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
        {{"--space", space_.path()}, {"--name", names_.at(host.name)}, {"--rack", host.rack}});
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

  // A launch does nothing while the previous process is flushing, and SIGKILL leaves that one's
  // record unchanged. Removes the hosts that have another record by now.
  void RelaunchNodes(std::vector<Host>& hosts, const CallOptions& call) const {
    std::erase_if(hosts, [this](const Host& host) {
      const Result<ProcessRecord> record = ReadProcessRecord(space_.path(), names_.at(host.name));
      return !record.ok() || record->pid == 0 || IsNew(*record);
    });
    if (!hosts.empty()) RunOnHosts(hosts, "--detach", call);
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
  const NodeNamesByHost& names_;
  std::map<std::string, ProcessRecord> previous_records_;
};

}  // namespace

Result<SpaceStatus> StartRemoteSpace(const SpaceDirectory& space, const RemoteSpaceOptions& options,
                                     const CallOptions& call) {
  const Result<std::vector<std::string>> previous_names = space.ListNodeNames();
  ROSTRUM_RETURN_IF_ERROR(previous_names);
  const RunningNodes running = previous_names->empty() ? RunningNodes() : ListRunningNodes(space);
  const Result<NodeNamesByHost> node_names =
      ChooseNodeNames(space, options.hosts, *previous_names, running);
  ROSTRUM_RETURN_IF_ERROR(node_names);
  std::set<std::string> names;
  std::vector<Host> hosts;
  for (const Host& host : options.hosts) {
    const std::string& name = node_names->at(host.name);
    if (space.IsNodeRemoved(name)) continue;
    names.insert(name);
    if (!running.names.contains(name)) hosts.push_back(host);
  }
  StartupMonitor monitor(
      space, names, LimitMinNodeCount(options.min_node_count, options.hosts.size(), names.size()),
      call);
  for (const std::string& name : names) {
    if (running.names.contains(name)) monitor.AddRunningNode(name);
  }
  return RemoteLaunch(space, options, *node_names).StartNodes(std::move(hosts), monitor);
}

}  // namespace rostrum
