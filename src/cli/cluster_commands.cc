
#include <memory>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/status_report.h"
#include "client/admin_client.h"
#include "launch/launched_processes.h"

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
