#include <unistd.h>

#include <memory>

#include "base/host.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/status_report.h"
#include "client/admin_client.h"
#include "launch/host_resources.h"
#include "launch/launched_processes.h"
#include "launch/process_record.h"
#include "launch/resolve_endpoint.h"

namespace rostrum {
namespace {

void AddCreateCommand(CLI::App& app) {
  struct Arguments {
    std::string space;
    SpaceSettings settings;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand("create", "Create a space directory (step 1 of up)");
  AddSpaceOption(command, arguments->space);
  AddSettingsOptions(command, arguments->settings);
  SetAction(command, [arguments]() -> Status {
    const Result<std::filesystem::path> path = ResolveSpacePath(arguments->space);
    ROSTRUM_RETURN_IF_ERROR(path);
    return SpaceDirectory::Create(*path, arguments->settings).status();
  });
}

struct NodeArguments {
  std::string space;
  NodeOptions options{.name = GetHostName()};
  std::vector<std::string> join_addresses;
};

Status RunNodeCommand(const CLI::App& command, const NodeArguments& arguments) {
  const Result<SpaceDirectory> space = OpenSpace(arguments.space);
  ROSTRUM_RETURN_IF_ERROR(space);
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
  const std::filesystem::path directory = space->GetNodeDirectory(*data_directory, options.name);
  if (command.count("--ram") == 0) options.ram_bytes = GetDefaultRamBytes();
  if (command.count("--disk") == 0) options.disk_bytes = GetDefaultDiskBytes(directory);

  const Result<ProcessRecord> previous = ReadProcessRecord(space->path(), options.name);
  if (previous.ok() &&
      !PollUntil([&] { return !previous->IsRunningLocally(); }, std::chrono::seconds(2))) {
    return MakeError(ErrorCode::kAlreadyExists, "node {:?} is already running as pid {}",
                     options.name, previous->pid);
  }
  ROSTRUM_RETURN_IF_ERROR(WriteProcessRecord(space->path(), options.name, getpid(), directory));
  Status status = RunNode(*space, options);
  // Tells `rostrum down` on another host that this node has exited, unless the space is deleted.
  if (SpaceDirectory::Open(space->path()).ok()) {
    std::ignore = WriteProcessRecord(space->path(), options.name, 0, directory);
  }
  return status;
}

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
  SetAction(command, [&command, arguments] { return RunNodeCommand(command, *arguments); });
}

void AddInitCommand(CLI::App& app) {
  struct Arguments {
    std::string space;
    uint32_t node_count = 0;
    Duration timeout = kStartTimeout;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      *app.add_subcommand("init", "Wait for the nodes and form the directory (step 3 of up)");
  AddSpaceOption(command, arguments->space);
  command.add_option("--expect-nodes", arguments->node_count, "Number of nodes to wait for")
      ->required()
      ->check(CLI::Range(1U, kMaxLaunchedNodes));
  AddDurationOption(command, "--timeout", arguments->timeout, "Time limit");
  SetAction(command, [arguments]() -> Status {
    const Result<SpaceDirectory> space = OpenSpace(arguments->space);
    ROSTRUM_RETURN_IF_ERROR(space);
    const Result<SpaceStatus> status =
        InitializeSpace(space->path(), arguments->node_count, {arguments->timeout});
    if (status.ok()) fmt::print("Ready: {}\n", DescribeProtection(*status));
    return status.status();
  });
}

void AddDrainCommand(CLI::App& app) {
  struct Arguments {
    ConnectionArguments connection{.call = {std::chrono::hours(1)}};
    std::string node_name;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      *app.add_subcommand("drain", "Move a node's replicas and votes elsewhere, then stop it");
  command.add_option("NODE", arguments->node_name, "Node to drain")->required();
  AddConnectionOptions(command, arguments->connection);
  SetAction(command, [arguments]() -> Status {
    const Duration timeout = arguments->connection.call.timeout;
    const auto admin =
        AdminClient::Connect(arguments->connection.connect, {std::min(timeout, kDefaultTimeout)});
    ROSTRUM_RETURN_IF_ERROR(admin);
    return (*admin)->Call(session::DrainRequest{arguments->node_name, timeout}).status();
  });
}

}  // namespace

void AddClusterCommands(CLI::App& app) {
  AddCreateCommand(app);
  AddNodeCommand(app);
  AddInitCommand(app);
  AddDrainCommand(app);
}

}  // namespace rostrum
