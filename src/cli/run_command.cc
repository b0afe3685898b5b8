#include <charconv>
#include <csignal>
#include <memory>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "console/interrupt.h"
#include "launch/run/run_supervisor.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

struct RunArguments {
  // begin_run can wait 10 minutes for the worker of a recipe.
  ConnectionArguments connection{.call = {std::chrono::minutes(15), IsInterrupted}};
  StageOptions stage;
  std::string name_count;
  std::optional<uint32_t> ranks_per_host;
};

Status ParseNameCount(RunArguments& arguments) {
  const std::string_view text = arguments.name_count;
  if (text == "auto") {
    arguments.stage.ranks_per_host = arguments.ranks_per_host.value_or(1);
    return {};
  }
  if (arguments.ranks_per_host)
    return {ErrorCode::kInvalidArgument, "--ranks-per-host requires --name-count auto"};
  uint64_t& count = arguments.stage.name_count.emplace();
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  if (error == std::errc() && end == text.end() && count > 0) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "--name-count is {:?}; it must be a positive integer or auto", text);
}

Status RunStage(RunArguments& arguments) {
  ROSTRUM_RETURN_IF_ERROR(ParseNameCount(arguments));
  ROSTRUM_RETURN_IF_ERROR(ValidateStreamName(arguments.stage.stream));
  const Result<SpaceDirectory> space = OpenSpace(arguments.connection.connect.space);
  ROSTRUM_RETURN_IF_ERROR(space);
  // Only this process can end the descendants of the command.
  InstallInterruptHandler(/*ignores_repeats=*/true);
  // A scheduler's warning is meant for the stage. Unlike SIG_IGN, a handler is not inherited.
  for (const int signal_number : {SIGUSR1, SIGUSR2}) std::signal(signal_number, [](int) {});
  Result<Client> client = Client::Connect(arguments.connection.connect, arguments.connection.call);
  ROSTRUM_RETURN_IF_ERROR(client);
  const Result<int> exit_code =
      SuperviseStage(*space, *client, arguments.stage, arguments.connection.call);
  if (exit_code.ok() && *exit_code != 0) throw CLI::RuntimeError(*exit_code);
  return exit_code.status();
}

}  // namespace

void AddRunCommand(CLI::App& app) {
  const auto arguments = std::make_shared<RunArguments>();
  StageOptions& stage = arguments->stage;
  CLI::App& command = *app.add_subcommand(
      "run", "Run a stage, and restart it from its newest complete step after a failure");
  command.add_option("--stream", stage.stream, "Stream that the stage writes")->required();
  command
      .add_option("--name-count", arguments->name_count,
                  "Number of names in a complete step, or auto for --ranks-per-host on each host "
                  "of the run")
      ->type_name("COUNT|auto")
      ->required();
  command
      .add_option("--ranks-per-host", arguments->ranks_per_host,
                  "With --name-count auto (default: 1)")
      ->check(CLI::PositiveNumber);
  command.add_flag("--accept-loss", stage.accepts_loss,
                   "Skip and retire a lost step instead of waiting for its holders");
  command
      .add_option("--attempts", stage.attempt_limit, "Limit on the runs that this process begins")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command.add_option("COMMAND", stage.command, "After --, such as: srun ./simulation")->required();
  AddConnectionOptions(command, arguments->connection);
  SetAction(command, [arguments] { return RunStage(*arguments); });
}

}  // namespace rostrum
