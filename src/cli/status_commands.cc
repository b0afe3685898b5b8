#include <limits>
#include <memory>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/status_report.h"
#include "cli/status_source.h"

namespace rostrum {
namespace {

constexpr size_t kDefaultRowLimit = 16;

struct StatusArguments {
  ConnectionArguments connection{.call = {kStatusTimeout}};
  bool json = false;
  bool all = false;
};

Status RunStatusCommand(const StatusArguments& arguments) {
  const Result<SpaceStatus> status = StatusSource(arguments.connection).FetchStatus();
  ROSTRUM_RETURN_IF_ERROR(status);
  if (arguments.json) {
    PrintJson(ConvertToJson(*status), 2);
    return {};
  }
  const size_t row_limit = arguments.all ? std::numeric_limits<size_t>::max() : kDefaultRowLimit;
  fmt::print("{}", FormatSummary(*status));
  for (const auto format_section :
       {FormatProblems, FormatStreams, FormatGroups, FormatRecipes, FormatNodes}) {
    fmt::print("{}", format_section(*status, row_limit));
  }
  return {};
}

}  // namespace

void AddStatusCommands(CLI::App& app) {
  const auto arguments = std::make_shared<StatusArguments>();
  CLI::App& command = *app.add_subcommand("status", "Show nodes, tiers, streams, lag and problems");
  AddConnectionOptions(command, arguments->connection);
  command.add_flag("--json", arguments->json, "Print JSON");
  command.add_flag("--all", arguments->all, "List every row, not only the most significant");
  SetAction(command, [arguments] { return RunStatusCommand(*arguments); });
}

}  // namespace rostrum
