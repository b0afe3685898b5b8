#include <fmt/ranges.h>
#include <poll.h>

#include <algorithm>
#include <chrono>
#include <memory>
#include <set>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/host.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "client/admin_client.h"
#include "launch/process_record.h"
#include "net/blocking_connect.h"
#include "net/socket.h"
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
  for (const LostRaftGroup& lost : plan.lost_groups) {
    fmt::print("Lost: {}; missing voters: {}; {}\n", DescribeRaftGroup(lost.group),
               GetNodeNames(space, lost.missing_voters),
               lost.entry_count == 0 ? "no log survives"
                                     : fmt::format("node {:?} has the newest log, of {} entries",
                                                   lost.bootstrap_voter, lost.entry_count));
  }
  if (plan.may_undo_stream_changes) {
    fmt::print(
        "No group is intact, so the latest changes of stream settings may be undone; check them "
        "with `rostrum stream show` before the stages continue. If the space directory may lack "
        "them too, the streams retire nothing until you release them, as `rostrum status` "
        "explains\n");
  }
}

// True if the port of `contact` accepts a connection, and no other program answers it.
bool IsListening(const SpaceDirectory& space, const NodeContact& contact) {
  const Duration timeout = space.settings().GetSuspicionTimeout();
  const Result<FileDescriptor> socket = StartTcpConnection(contact.endpoint, /*source_address=*/"");
  if (!socket.ok()) return false;
  pollfd events{.fd = socket->get(), .events = POLLOUT};
  poll(&events, 1, static_cast<int>(timeout / std::chrono::milliseconds(1)));
  if (events.revents != POLLOUT) return false;
  const TimePoint deadline = Clock::now() + timeout;
  return ConnectTcp(contact, Plane::kSession, space.token(), deadline).ok() ||
         Clock::now() >= deadline;
}

// True if the node `name`, which has not answered, has a process that is starting or paused.
bool HasProcess(const SpaceDirectory& space, const std::string& name) {
  constexpr std::chrono::minutes kMaxStartDuration(5);
  const Result<ProcessRecord> record = ReadProcessRecord(space.path(), name);
  if (!record.ok() || record->pid == 0) return false;
  if (record->IsRunningLocally()) return true;
  if (record->host == GetHostName()) return false;
  // A crash on another host leaves the record unchanged.
  const Result<NodeContact> contact = space.ReadContact(name);
  if (contact.ok() && std::cmp_equal(contact->pid, record->pid))
    return IsListening(space, *contact);
  // A process writes its contact file once it has loaded its logs.
  std::error_code error;
  const auto start_time = std::filesystem::last_write_time(
      space.path() / kProcessRecordDirectory / EscapeLabel(name), error);
  return !error && std::filesystem::file_time_type::clock::now() < start_time + kMaxStartDuration;
}

// Returns a plan in which no missing voter has a process. Such a voter may have the newest log,
// which it would discard after the recovery.
Result<RecoveryPlan> AwaitCompletePlan(const SpaceDirectory& space, AdminClient& admin,
                                       Duration timeout) {
  const TimePoint deadline = Clock::now() + std::min(timeout, 8 * space.settings().failure_timeout);
  while (true) {
    Result<RecoveryPlan> plan = admin.Call(session::PlanRecoveryRequest{timeout});
    ROSTRUM_RETURN_IF_ERROR(plan);
    std::set<NodeId> silent_voters;
    for (const LostRaftGroup& lost : plan->lost_groups) {
      for (const NodeId voter : lost.missing_voters) {
        if (!plan->inspected_nodes.contains(voter)) silent_voters.insert(voter);
      }
    }
    std::vector<std::string> names =
        GetNodeNames(space, {silent_voters.begin(), silent_voters.end()});
    std::erase_if(names, [&](const std::string& name) { return !HasProcess(space, name); });
    if (names.empty()) return plan;
    if (Clock::now() >= deadline) {
      return MakeError(ErrorCode::kUnavailable,
                       "nothing was changed. The voters {} have processes that do not answer; wait "
                       "until they have started, or kill them",
                       names);
    }
    std::this_thread::sleep_for(space.settings().GetSuspicionTimeout());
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

  const Result<RecoveryPlan> plan = AwaitCompletePlan(*space, **admin, timeout);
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
  std::set<RaftGroupId> accepted_groups;
  for (const LostRaftGroup& lost : plan->lost_groups) accepted_groups.insert(lost.group);
  const auto groups =
      (*admin)->Call(session::RecoverRequest{*generation, timeout, accepted_groups});
  ROSTRUM_RETURN_IF_ERROR(groups);
  for (const LostRaftGroup& lost : *groups)
    fmt::print("Recovered: {}\n", DescribeRaftGroup(lost.group));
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
