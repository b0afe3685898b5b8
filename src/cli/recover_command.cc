#include <fmt/ranges.h>

#include <algorithm>
#include <chrono>
#include <memory>
#include <string>
#include <vector>

#include "cli/commands.h"
#include "cli/options.h"
#include "client/admin_client.h"
#include "protocol/cluster_map.h"
#include "protocol/recovery_plan.h"
#include "protocol/space_directory.h"

namespace rostrum {
namespace {

struct Arguments {
  ConnectionArguments connection{.call = {std::chrono::minutes(10)}};
  bool accepts_loss = false;
  bool discards_unknown_copies = false;
};

// After a crash of every node there is no map, and the logs have only the ids of the voters.
std::vector<std::string> GetNodeNames(const SpaceDirectory& space,
                                      const std::vector<NodeId>& nodes) {
  const Result<std::vector<std::string>> listing = space.ListNodeNames();
  const std::vector<std::string> known_names = listing.ok() ? *listing : std::vector<std::string>();
  std::vector<std::string> names;
  for (const NodeId node : nodes) {
    const auto name = std::ranges::find(known_names, node, MakeNodeId);
    names.push_back(name == known_names.end() ? fmt::format("{:#x}", ToInteger(node)) : *name);
  }
  std::ranges::sort(names);
  return names;
}

void PrintPlan(const SpaceDirectory& space, const RecoveryPlan& plan) {
  for (const LostGroup& lost : plan.lost_groups) {
    fmt::print("Lost: {}; missing voters: {}; {}\n", DescribeGroup(lost.group),
               GetNodeNames(space, lost.missing_voters),
               lost.entry_count == 0 ? "no log survives"
                                     : fmt::format("node {:?} has the newest log, of {} entries",
                                                   lost.founder, lost.entry_count));
  }
}

Status RunRecover(const Arguments& arguments) {
  const Result<SpaceDirectory> space = OpenSpace(arguments.connection.connect.space);
  ROSTRUM_RETURN_IF_ERROR(space);
  const Duration timeout = arguments.connection.call.timeout;
  const auto admin =
      AdminClient::Connect(arguments.connection.connect, {std::min(timeout, kDefaultTimeout)});
  ROSTRUM_RETURN_IF_ERROR(admin);
  if (arguments.discards_unknown_copies) {
    return (*admin)->Call(session::DiscardUnknownCopiesRequest{timeout}).status();
  }

  const Result<RecoveryPlan> plan = (*admin)->Call(session::PlanRecoveryRequest{timeout});
  ROSTRUM_RETURN_IF_ERROR(plan);
  if (plan->lost_groups.empty()) {
    fmt::print("Nothing to recover: every group has enough running voters\n");
    return {};
  }
  PrintPlan(*space, *plan);
  if (!arguments.accepts_loss) {
    return {ErrorCode::kLost,
            "nothing was changed. Start the missing voters if you can, which loses nothing. "
            "Otherwise make sure that they are stopped, and pass --accept-loss"};
  }
  const auto generation = space->ReserveRecoveryGeneration(plan->last_generation);
  ROSTRUM_RETURN_IF_ERROR(generation);
  const auto groups = (*admin)->Call(session::RecoverRequest{*generation, timeout});
  ROSTRUM_RETURN_IF_ERROR(groups);
  for (const LostGroup& lost : *groups) fmt::print("Recovered: {}\n", DescribeGroup(lost.group));
  return {};
}

}  // namespace

void AddRecoverCommand(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand(
      "recover", "Restart the shards or the controller whose majority will not return");
  CLI::Option* accept_loss =
      command.add_flag("--accept-loss", arguments->accepts_loss,
                       "Continue from the surviving logs. The missing voters must be stopped");
  command
      .add_flag("--discard-unknown", arguments->discards_unknown_copies,
                "After a recovery, delete the copies that the surviving logs do not know")
      ->excludes(accept_loss);
  AddConnectionOptions(command, arguments->connection);
  SetAction(command, [arguments] { return RunRecover(*arguments); });
}

}  // namespace rostrum
