#include <fcntl.h>

#include <algorithm>
#include <csignal>
#include <memory>
#include <optional>
#include <thread>
#include <utility>

#include "base/errors.h"
#include "base/file.h"
#include "base/host.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "launch/host_resources.h"
#include "launch/launched_processes.h"
#include "launch/process_record.h"
#include "launch/resolve_endpoint.h"
#include "launch/slurm.h"
#include "launch/startup_monitor.h"
#include "node/node_directory.h"
#include "node/node_log.h"
#include "store/shared_directory.h"

namespace rostrum {
namespace {

// How long a killed predecessor may take to release its arena.
constexpr Duration kPredecessorExitTimeout = std::chrono::seconds(2);
// By default, an NFS client caches the absence of a file for up to 60 s.
constexpr Duration kSpaceVisibilityTimeout = std::chrono::seconds(65);

struct NodeArguments {
  std::string space;
  NodeOptions options{.name = GetHostName()};
  std::vector<std::string> join_addresses;
  bool log_to_space = false;
  bool waits_for_space = false;
  bool is_slurm_task = false;
  bool detach = false;
  bool stop = false;
};

Result<SpaceDirectory> WaitForSpace(const std::string& path) {
  const TimePoint deadline = Clock::now() + kSpaceVisibilityTimeout;
  while (true) {
    // Opening a directory revalidates its cached entries, unless it is mounted with nocto.
    std::filesystem::path prefix;
    for (const std::filesystem::path& component : std::filesystem::path(path))
      std::ignore = OpenFile(prefix /= component, O_RDONLY | O_DIRECTORY);
    Result<SpaceDirectory> space = OpenSpace(path);
    if (space.code() != ErrorCode::kNotFound || Clock::now() >= deadline) return space;
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
}

// Applies the defaults that depend on the host.
Result<NodeOptions> ResolveOptions(const CLI::App& command, const NodeArguments& arguments,
                                   const SpaceDirectory& space) {
  NodeOptions options = arguments.options;
  ROSTRUM_RETURN_IF_ERROR(ValidateContact({options.name, GetHostName(), options.rack}));
  for (const std::string& address : arguments.join_addresses) {
    const Result<std::vector<Endpoint>> endpoints = ResolveEndpoints(address);
    ROSTRUM_RETURN_IF_ERROR(endpoints);
    options.join_endpoints.insert(options.join_endpoints.end(), endpoints->begin(),
                                  endpoints->end());
  }
  const Result<std::filesystem::path> data_directory = PrepareDataDirectory(options.data_directory);
  ROSTRUM_RETURN_IF_ERROR(data_directory);
  options.data_directory = *data_directory;
  if (command.count("--ram") == 0) options.ram_bytes = GetDefaultRamBytes();
  if (options.spill_directory.empty()) options.spill_directory = space.settings().spill_directory;
  const auto spill_root = PrepareSpillDirectory(options.spill_directory, *data_directory);
  ROSTRUM_RETURN_IF_ERROR(spill_root);
  if (command.count("--disk") == 0)
    options.disk_bytes = GetDefaultDiskBytes(space.GetNodeDirectory(*spill_root, options.name));
  return options;
}

// The record tells `rostrum up` and `rostrum down` on other hosts whether the node has exited.
Status RunRecordedNode(const SpaceDirectory& space, NodeOptions options, bool is_slurm_task) {
  ProcessRecord record =
      MakeProcessRecord(options.name, space.GetNodeDirectory(options.data_directory, options.name));
  if (!options.spill_directory.empty())
    record.shared_directory = space.GetNodeDirectory(options.spill_directory, options.name);
  if (!options.join_endpoints.empty()) record.min_member_count = 2;
  const Result<ProcessRecord> previous = ReadProcessRecord(space.path(), options.name);
  if (previous.ok())
    record.min_member_count = std::max(record.min_member_count, previous->min_member_count);
  options.write_process_record = [path = space.path(), record] {
    return WriteProcessRecord(path, record);
  };
  std::optional<NodeContact> member;  // The process that has the node's name in the last map.
  options.report_final_map = [&](const ClusterMap& map) {
    const NodeEntry* local_entry = map.FindNode(MakeNodeId(record.name));
    if (local_entry == nullptr) return;
    member = local_entry->contact;
    record.min_member_count =
        std::ranges::count_if(map.nodes, [](const auto& node) { return !node.second.was_drained; });
    // A drain can finish after its command has timed out.
    if (local_entry->was_drained) std::ignore = space.MarkNodeRemoved(record.name);
  };
  ROSTRUM_RETURN_IF_ERROR(WriteProcessRecord(space.path(), record));
  if (is_slurm_task) {
    fmt::print("{}", kTaskStartedLine);
    std::fflush(stdout);
  }
  Status status = RunNode(space, options);
  LockUntilExit(space.path());
  record.pid = 0;
  record.error = status.message();
  // By now, the name or the space directory can belong to another process.
  const Result<ProcessRecord> current = ReadProcessRecord(space.path(), options.name);
  if (!current.ok() || current->pid != getpid() || current->start_stamp != record.start_stamp)
    return status;
  // A process that was refused as a duplicate has replaced the records of the running one.
  const bool has_replaced_member = status.code() == ErrorCode::kAlreadyExists && member &&
                                   previous.ok() && previous->host == member->host &&
                                   std::cmp_equal(previous->pid, member->pid);
  std::ignore = WriteProcessRecord(space.path(), has_replaced_member ? *previous : record);
  if (has_replaced_member) std::ignore = space.WriteContact(*member);
  return status;
}

Status RunInForeground(const CLI::App& command, const NodeArguments& arguments,
                       const SpaceDirectory& space) {
  const Result<NodeOptions> options = ResolveOptions(command, arguments, space);
  ROSTRUM_RETURN_IF_ERROR(options);
  const std::string& name = options->name;
  if (!PollUntil([&] { return !IsRunningLocally(space.path(), name); }, kPredecessorExitTimeout)) {
    if (arguments.is_slurm_task) return {};  // It was too slow to answer `rostrum up`.
    return MakeError(ErrorCode::kAlreadyExists, "node {:?} is already running on this host", name);
  }
  Result<FileDescriptor> lock = LockNodeDirectory(space, options->data_directory, name);
  ROSTRUM_RETURN_IF_ERROR(lock);
  std::ignore =
      lock->Release();  // A hung disk operation can outlast RunNode, so only the exit unlocks.
  if (!options->spill_directory.empty()) {
    lock = LockSharedDirectory(space.GetNodeDirectory(options->spill_directory, name),
                               kPredecessorExitTimeout);
    ROSTRUM_RETURN_IF_ERROR(lock);
    std::ignore = lock->Release();
  }
  if (arguments.log_to_space)
    ROSTRUM_RETURN_IF_ERROR(OpenNodeLogFile(GetLogPath(space.path(), name)));
  return RunRecordedNode(space, *options, arguments.is_slurm_task);
}

Status StartDaemon(const CLI::App& command, const std::string& name, const SpaceDirectory& space) {
  if (IsRunningLocally(space.path(), name)) return {};
  OptionValues values = GetGivenValues(command);
  values.erase("--detach");
  values["--log-to-space"] = "true";
  std::vector<std::string> arguments = FormatOptionValues(values);
  arguments.insert(arguments.begin(), {GetExecutablePath(), "node"});

  const std::string previous_socket_name = ReadSocketName(space, name);
  LaunchedProcesses processes(space.path(), /*is_daemon=*/true);
  ROSTRUM_RETURN_IF_ERROR(processes.Spawn(name, std::move(arguments)));
  PollUntil(
      [&] {
        return !processes.CheckRunning(name).ok() ||
               ReadSocketName(space, name) != previous_socket_name;
      },
      kNoTimeout);
  ROSTRUM_RETURN_IF_ERROR(processes.CheckRunning(name));
  processes.DetachAll();
  return {};
}

Status StopDaemon(const std::string& name, const SpaceDirectory& space) {
  const Result<ProcessRecord> record = ReadProcessRecord(space.path(), name);
  ROSTRUM_RETURN_IF_ERROR(record);
  record->SendSignal(SIGTERM);
  record->SendSignal(SIGCONT);
  PollUntil([&] { return !record->IsRunningLocally(); }, kNoTimeout);
  if (space.HasShutdownRecord(name)) return {};
  const Result<ProcessRecord> last_record = ReadProcessRecord(space.path(), name);
  const bool has_error = last_record.ok() && !last_record->error.empty();
  return MakeError(
      ErrorCode::kUnavailable, "the replicas of node {:?} are not confirmed as saved: {}", name,
      has_error ? last_record->error
                : "it has crashed, or runs on another host or in another PID namespace");
}

}  // namespace

void AddNodeCommand(CLI::App& app) {
  const auto arguments = std::make_shared<NodeArguments>();
  CLI::App& command = *app.add_subcommand("node", "Run one node in the foreground (step 2 of up)");
  command.option_defaults()->take_last();
  AddSpaceOption(command, arguments->space);
  command.add_option("--name", arguments->options.name,
                     "Unique node name (default: the host name)");
  command.add_option("--rack", arguments->options.rack, "Rack label");
  AddSharedNodeOptions(command, arguments->options);
  AddSpillDirectoryOption(command, arguments->options.spill_directory);
  command
      .add_option("--join", arguments->join_addresses,
                  "Nodes to contact if the space directory is not shared")
      ->type_name("HOST:PORT,...")
      ->delimiter(',')
      ->take_all();
  command
      .add_option("--nodes-per-host", arguments->options.nodes_per_host,
                  "Nodes that share this one's memory limit (default: 1)")
      ->check(CLI::PositiveNumber);
  command.add_flag("--log-to-space", arguments->log_to_space,
                   "Log to a file of bounded size in the space directory");
  command.add_flag("--wait-for-space", arguments->waits_for_space,
                   "Wait up to 65 s until this host sees the space directory");
  CLI::Option* detach = command.add_flag("--detach", arguments->detach,
                                         "Run as a daemon, and return once it listens");
  CLI::Option* stop =
      command.add_flag("--stop", arguments->stop, "Stop the node, which runs on this host")
          ->excludes(detach);
  command
      .add_flag("--slurm-task", arguments->is_slurm_task,
                "Report the start to `rostrum up --slurm`")
      ->excludes(detach, stop);
  SetAction(command, [&command, arguments]() -> Status {
    const Result<SpaceDirectory> space =
        arguments->waits_for_space ? WaitForSpace(arguments->space) : OpenSpace(arguments->space);
    ROSTRUM_RETURN_IF_ERROR(space);
    ROSTRUM_RETURN_IF_ERROR(space->CheckIsPrivate());
    if (arguments->detach) return StartDaemon(command, arguments->options.name, *space);
    if (arguments->stop) return StopDaemon(arguments->options.name, *space);
    return RunInForeground(command, *arguments, *space);
  });
}

}  // namespace rostrum
