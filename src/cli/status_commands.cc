#include <limits>
#include <memory>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/status_report.h"
#include "client/admin_client.h"

namespace rostrum {
namespace {

constexpr size_t kDefaultRowLimit = 16;
// The report describes whatever has not answered by then.
constexpr Duration kStatusTimeout = std::chrono::seconds(10);

struct StatusArguments {
  ConnectionArguments connection{.call = {kStatusTimeout}};
  bool json = false;
  bool all = false;
};

Status RunStatus(const StatusArguments& arguments) {
  const ConnectionArguments& connection = arguments.connection;
  const auto admin = AdminClient::Connect(connection.connect, connection.call);
  ROSTRUM_RETURN_IF_ERROR(admin);
  const Result<SpaceStatus> status =
      (*admin)->Call(session::StatusRequest{connection.call.timeout});
  ROSTRUM_RETURN_IF_ERROR(status);
  if (arguments.json) {
    PrintJson(ConvertToJson(*status), 2);
    return {};
  }
  const size_t row_limit = arguments.all ? std::numeric_limits<size_t>::max() : kDefaultRowLimit;
  fmt::print("{}{}{}{}{}", FormatSummary(*status), FormatProblems(*status, row_limit),
             FormatStreams(*status, row_limit), FormatGroups(*status, row_limit),
             FormatNodes(*status, row_limit));
  return {};
}

}  // namespace

void AddStatusCommands(CLI::App& app) {
  const auto arguments = std::make_shared<StatusArguments>();
  CLI::App& command = *app.add_subcommand("status", "Show nodes, tiers, streams, lag and problems");
  AddConnectionOptions(command, arguments->connection);
  command.add_flag("--json", arguments->json, "Print JSON");
  command.add_flag("--all", arguments->all, "List every row, not only the most significant");
  SetAction(command, [arguments] { return RunStatus(*arguments); });
}

}  // namespace rostrum
