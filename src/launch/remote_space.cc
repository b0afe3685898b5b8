#include "launch/remote_space.h"

#include <algorithm>
#include <set>

#include "base/clock.h"
#include "client/admin_client.h"
#include "console/text.h"
#include "launch/launched_processes.h"
#include "launch/process_record.h"
#include "launch/slurm.h"
#include "launch/ssh.h"

namespace rostrum {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(3);
constexpr size_t kMaxReportedErrors = 5;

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

std::set<std::string> ListRunningNodes(const SpaceDirectory& space) {
  std::set<std::string> names;
  const auto admin = AdminClient::Connect({.space = space.path()}, {kProbeTimeout});
  if (!admin.ok()) return names;
  const Result<SpaceStatus> status = (*admin)->Call(session::StatusRequest{kProbeTimeout});
  if (!status.ok()) return names;
  for (const NodeStatus& node : status->nodes) {
    if (node.entry.state != NodeState::kDead && !node.is_suspect)
      names.insert(node.entry.contact.name);
  }
  return names;
}

class RemoteLaunch {
 public:
  RemoteLaunch(const SpaceDirectory& space, const RemoteSpaceOptions& options,
               std::vector<Host> hosts_to_start)
      : space_(space), options_(options), hosts_(std::move(hosts_to_start)) {
    for (const Host& host : hosts_)
      previous_socket_names_.push_back(ReadSocketName(space_, host.name));
  }

  Result<SpaceStatus> StartWithSrun(const CallOptions& call) {
    std::vector<std::string> command = MakeSrunCommand(hosts_);
    std::ranges::copy(MakeNodeCommand({"--slurm-task"}), std::back_inserter(command));
    // An earlier `up` may still have a step running.
    const std::string name = fmt::format("srun-{}", getpid());
    ROSTRUM_RETURN_IF_ERROR(processes_.Spawn(name, command, /*failure_marker=*/": task"));
    ROSTRUM_RETURN_IF_ERROR(
        WriteProcessRecord(space_.path(), name, processes_.FindProcess(name)->pid(), ""));
    return WaitUntilReady(call);
  }

  Result<SpaceStatus> StartWithSsh(const CallOptions& call) {
    const TimePoint deadline = AddTimeout(Clock::now(), call.timeout);
    const Status start_status = RunOnHosts(hosts_, "--detach", call);
    Result<SpaceStatus> status =
        start_status.ok()
            ? WaitUntilReady({GetRemainingTime(Clock::now(), deadline), call.is_interrupted})
            : start_status;
    if (!status.ok()) std::ignore = RunOnHosts(ListHostsWithNewProcess(), "--stop", {});
    return status;
  }

 private:
  std::vector<std::string> MakeNodeCommand(const std::vector<std::string>& arguments) const {
    std::vector<std::string> command = {GetExecutablePath(), "node",
                                        "--space=" + space_.path().string(), "--log-to-space"};
    command.insert(command.end(), options_.node_arguments.begin(), options_.node_arguments.end());
    command.insert(command.end(), arguments.begin(), arguments.end());
    return command;
  }

  Status RunOnHosts(const std::vector<Host>& hosts, const std::string& flag,
                    const CallOptions& call) const {
    std::vector<RemoteCommand> commands;
    for (const Host& host : hosts) {
      commands.push_back(
          {host.name, MakeNodeCommand({"--name", host.name, "--rack", host.rack, flag})});
    }
    const std::vector<Status> statuses = RunRemoteCommands(options_.ssh_command, commands, call);
    std::vector<std::string> failed_names;
    std::string errors;
    for (size_t index = 0; index < hosts.size(); ++index) {
      if (statuses[index].ok()) continue;
      failed_names.push_back(hosts[index].name);
      if (failed_names.size() <= kMaxReportedErrors) errors += "\n" + statuses[index].message();
    }
    if (failed_names.empty()) return {};
    return MakeError(ErrorCode::kUnavailable, "{} failed to start{}", SummarizeList(failed_names),
                     errors);
  }

  Result<SpaceStatus> WaitUntilReady(const CallOptions& call) {
    const TimePoint deadline = AddTimeout(Clock::now(), call.timeout);
    Result<SpaceStatus> status = processes_.WaitUntilReady(options_.hosts.size(), call);
    if (status.ok()) processes_.DetachAll();
    if (status.ok() || GetRemainingTime(Clock::now(), deadline) > kProbeTimeout) return status;
    std::vector<std::string> silent_names;
    for (size_t index = 0; index < hosts_.size(); ++index) {
      if (ReadSocketName(space_, hosts_[index].name) == previous_socket_names_[index])
        silent_names.push_back(hosts_[index].name);
    }
    if (silent_names.empty()) return status;
    return MakeError(status.code(), "{} failed to start before the timeout\n{}",
                     SummarizeList(silent_names), status.status().message());
  }

  // Omits a node that was already running but did not answer the probe.
  std::vector<Host> ListHostsWithNewProcess() const {
    std::vector<Host> hosts = hosts_;
    std::erase_if(hosts, [this](const Host& host) {
      const Result<ProcessRecord> record = ReadProcessRecord(space_.path(), host.name);
      return !record.ok() || std::ranges::count(previous_records_, *record) > 0;
    });
    return hosts;
  }

  const SpaceDirectory& space_;
  const RemoteSpaceOptions& options_;
  const std::vector<Host> hosts_;
  const std::vector<ProcessRecord> previous_records_ = ListProcessRecords(space_.path());
  std::vector<std::string> previous_socket_names_;
  LaunchedProcesses processes_{space_.path(), /*is_daemon=*/true};
};

}  // namespace

Result<SpaceStatus> StartRemoteSpace(const SpaceDirectory& space, const RemoteSpaceOptions& options,
                                     const CallOptions& call) {
  std::vector<Host> hosts = options.hosts;
  const Result<std::vector<std::string>> previous_names = space.ListNodeNames();
  ROSTRUM_RETURN_IF_ERROR(previous_names);
  if (!previous_names->empty()) {
    const std::set<std::string> running_names = ListRunningNodes(space);
    if (running_names.empty())
      ROSTRUM_RETURN_IF_ERROR(CheckHostsHoldSpace(space, *previous_names, hosts));
    std::erase_if(hosts, [&](const Host& host) { return running_names.contains(host.name); });
  }
  if (hosts.empty()) return InitializeSpace(space.path(), options.hosts.size(), call);
  RemoteLaunch launch(space, options, std::move(hosts));
  return options.ssh_command.empty() ? launch.StartWithSrun(call) : launch.StartWithSsh(call);
}

}  // namespace rostrum
