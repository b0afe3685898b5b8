#include <cstdio>
#include <exception>

#include "base/errors.h"
#include "bench/commands.h"
#include "cli/commands.h"
#include "cli/worker_command.h"
#include "console/text.h"

namespace rostrum {
namespace {

int RunCommandLine(int argument_count, char** arguments) {
  CLI::App app("Rostrum: replicated in-memory staging for coupled scientific workflows", "rostrum");
  app.set_version_flag("--version", "rostrum " ROSTRUM_VERSION);
  app.get_formatter()->column_width(34);
  app.require_subcommand(0, 1);
  AddUpCommand(app);
  AddDownCommand(app);
  AddStatusCommands(app);
  AddTopCommand(app);
  AddMetricsCommand(app);
  AddFileCommands(app);
  AddVersionCommands(app);
  AddStreamCommands(app);
  AddArchiveCommands(app);
  AddWorkerCommand(app);
  AddClusterCommands(app);
  AddBenchCommands(app);
  RequireDecimalIntegers(app);
  AddShapedNetworkCommand(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    PrintError(fmt::format("{}\nRun with --help for the options.", error.what()));
    return GetExitCode(ErrorCode::kInvalidArgument);
  }
  if (app.get_subcommands().empty()) {
    fmt::print(stderr, "{}", app.help());
    return GetExitCode(ErrorCode::kInvalidArgument);
  }
  if (std::fflush(stdout) == 0) return 0;
  PrintError(MakeSystemError("write standard output").message());
  return GetExitCode(ErrorCode::kIoError);
}

}  // namespace
}  // namespace rostrum

int main(int argc, char** argv) {
  try {
    return rostrum::RunCommandLine(argc, argv);
  } catch (const std::exception& error) {
    rostrum::PrintError(error.what());
    return 1;
  }
}
