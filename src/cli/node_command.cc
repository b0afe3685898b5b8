#include <unistd.h>

#include <csignal>
#include <memory>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "base/host.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "launch/host_resources.h"
#include "launch/launched_processes.h"
#include "launch/process_record.h"
#include "launch/resolve_endpoint.h"
#include "launch/slurm.h"
#include "node/node_log.h"

namespace rostrum {
namespace {

// How long a killed predecessor may take to release its arena.
constexpr Duration kPredecessorExitTimeout = std::chrono::seconds(2);

struct NodeArguments {
  std::string space;
  NodeOptions options{.name = GetHostName()};
  std::vector<std::string> join_addresses;
  bool log_to_space = false;
  bool is_slurm_task = false;
  bool detach = false;
  bool stop = false;
};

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
  if (command.count("--disk") == 0) {
    options.disk_bytes = GetDefaultDiskBytes(space.GetNodeDirectory(*data_directory, options.name));
  }
  return options;
}

Status RunInForeground(const CLI::App& command, const NodeArguments& arguments,
                       const SpaceDirectory& space) {
  const Result<NodeOptions> options = ResolveOptions(command, arguments, space);
  ROSTRUM_RETURN_IF_ERROR(options);
  const std::string& name = options->name;
  if (!PollUntil([&] { return !IsRunningLocally(space.path(), name); }, kPredecessorExitTimeout)) {
    return MakeError(ErrorCode::kAlreadyExists, "node {:?} is already running on this host", name);
  }
  if (arguments.log_to_space)
    ROSTRUM_RETURN_IF_ERROR(OpenNodeLogFile(GetLogPath(space.path(), name)));

  const std::filesystem::path directory = space.GetNodeDirectory(options->data_directory, name);
  ROSTRUM_RETURN_IF_ERROR(WriteProcessRecord(space.path(), name, getpid(), directory));
  Status status = RunNode(space, *options);
  // Tells `rostrum down` on another host that this node has exited.
  if (IsRunningLocally(space.path(), name))
    std::ignore = WriteProcessRecord(space.path(), name, 0, directory);
  return status;
}

// srun merges the standard error of all tasks, and `up` reports it.
Status RunAsSlurmTask(const CLI::App& command, NodeArguments arguments,
                      const SpaceDirectory& space) {
  const Host host = GetSlurmTaskHost();
  arguments.options.name = host.name;
  arguments.options.rack = host.rack;
  const FileDescriptor srun_error_output(dup(STDERR_FILENO));
  const Status status = RunInForeground(command, arguments, space);
  if (status.ok()) return {};
  dup2(srun_error_output.get(), STDERR_FILENO);
  return MakeError(status.code(), "{}: {}", host.name, status.message());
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
        return !processes.CheckAllRunning().ok() ||
               ReadSocketName(space, name) != previous_socket_name;
      },
      kNoTimeout);
  ROSTRUM_RETURN_IF_ERROR(processes.CheckAllRunning());
  processes.DetachAll();
  return {};
}

Status StopDaemon(const std::string& name, const SpaceDirectory& space) {
  const Result<ProcessRecord> record = ReadProcessRecord(space.path(), name);
  ROSTRUM_RETURN_IF_ERROR(record);
  record->SendSignal(SIGTERM);
  record->SendSignal(SIGCONT);
  PollUntil([&] { return !record->IsRunningLocally(); }, kNoTimeout);
  return {};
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
  command
      .add_option("--join", arguments->join_addresses,
                  "Nodes to contact if the space directory is not shared")
      ->type_name("HOST:PORT,...")
      ->delimiter(',')
      ->take_all();
  command.add_flag("--log-to-space", arguments->log_to_space,
                   "Log to a file of bounded size in the space directory");
  CLI::Option* detach = command.add_flag("--detach", arguments->detach,
                                         "Run as a daemon, and return once it listens");
  CLI::Option* stop =
      command.add_flag("--stop", arguments->stop, "Stop the node, which runs on this host")
          ->excludes(detach);
  command.add_flag("--slurm-task", arguments->is_slurm_task, "Take the name and rack from Slurm")
      ->excludes(detach, stop);
  SetAction(command, [&command, arguments]() -> Status {
    const Result<SpaceDirectory> space = OpenSpace(arguments->space);
    ROSTRUM_RETURN_IF_ERROR(space);
    if (arguments->detach) return StartDaemon(command, arguments->options.name, *space);
    if (arguments->stop) return StopDaemon(arguments->options.name, *space);
    if (arguments->is_slurm_task) return RunAsSlurmTask(command, *arguments, *space);
    return RunInForeground(command, *arguments, *space);
  });
}

}  // namespace rostrum
