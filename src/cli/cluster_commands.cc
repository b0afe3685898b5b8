
#include <memory>

#include "base/clock.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/status_report.h"
#include "client/admin_client.h"
#include "launch/process.h"
#include "launch/process_record.h"
#include "launch/startup_monitor.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

constexpr Duration kExitTimeout = std::chrono::seconds(5);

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
    if (status.ok()) PrintReadiness(*status);
    return status.status();
  });
}

// `Request` is session::DrainRequest or session::RemoveNodeRequest.
template <typename Request>
void AddRemovalCommand(CLI::App& app, const std::string& name, const std::string& description) {
  struct Arguments {
    ConnectionArguments connection{.call = {std::chrono::hours(1)}};
    Request request;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand(name, description);
  command.add_option("NODE", arguments->request.node_name, "Node name")->required();
  if constexpr (std::is_same_v<Request, session::DrainRequest>) {
    command.add_flag("--allow-capacity-loss", arguments->request.allows_capacity_loss,
                     "Drain the node even if under a quarter of the usable capacity remains");
  }
  AddConnectionOptions(command, arguments->connection);
  SetAction(command, [arguments]() -> Status {
    Request& request = arguments->request;
    ROSTRUM_RETURN_IF_ERROR(ValidateLabel("node name", request.node_name));
    const TimePoint deadline = AddTimeout(Clock::now(), arguments->connection.call.timeout);
    const Result<SpaceDirectory> space = OpenSpace(arguments->connection.connect.space);
    ROSTRUM_RETURN_IF_ERROR(space);
    const auto read_record = [&] { return ReadProcessRecord(space->path(), request.node_name); };
    const Result<ProcessRecord> previous = read_record();
    // The node that serves the request may itself be drained meanwhile.
    for (ConnectOptions options = arguments->connection.connect;; options.node = {}) {
      request.timeout = GetRemainingTime(Clock::now(), deadline);
      const auto admin =
          AdminClient::Connect(options, {std::min(request.timeout, kDefaultTimeout)});
      ROSTRUM_RETURN_IF_ERROR(admin);
      const Status status = (*admin)->Call(request).status();
      if (status.ok()) break;
      if ((*admin)->IsConnected()) return status;
    }
    // A launcher can start the node again at once, and that process is a member.
    const auto is_restarted = [&] {
      const Result<ProcessRecord> record = read_record();
      return record.ok() && previous.ok() && record->pid != 0 &&
             (record->pid != previous->pid || record->start_stamp != previous->start_stamp);
    };
    if (is_restarted()) return {};
    ROSTRUM_RETURN_IF_ERROR(space->MarkNodeRemoved(request.node_name));
    if constexpr (std::is_same_v<Request, session::DrainRequest>) {
      // An `up` that follows must not find the node still exiting.
      const auto has_exited = [&] {
        const Result<ProcessRecord> record = read_record();
        return (!record.ok() || record->pid == 0) && !IsAnyProcessExiting(space->path());
      };
      PollUntil([&] { return has_exited() || is_restarted(); },
                std::min(GetRemainingTime(Clock::now(), deadline), kExitTimeout));
    }
    return {};
  });
}

}  // namespace

void AddClusterCommands(CLI::App& app) {
  AddCreateCommand(app);
  AddNodeCommand(app);
  AddInitCommand(app);
  AddRemovalCommand<session::DrainRequest>(
      app, "drain", "Move a node's replicas and votes elsewhere, then stop it");
  AddRemovalCommand<session::RemoveNodeRequest>(app, "node-remove",
                                                "Remove a dead node that will not return");
  AddRecoverCommand(app);
}

}  // namespace rostrum
