#include <algorithm>
#include <csignal>
#include <cstdio>
#include <exception>

#include "base/errors.h"
#include "base/standard_descriptors.h"
#include "bench/commands.h"
#include "cli/commands.h"
#include "cli/worker_command.h"
#include "console/text.h"

namespace rostrum {
namespace {

// Stops after `selected_name`, because defining every option takes longer than a small put.
void AddCommands(CLI::App& app, std::string_view selected_name) {
  const auto is_selected = [&](CLI::App* command) { return command->get_name() == selected_name; };
  for (const auto add_commands :
       {AddUpCommand, AddDownCommand, AddStatusCommands, AddTopCommand, AddMetricsCommand,
        AddFileCommands, AddVersionCommands, AddStreamCommands, AddGroupCommands,
        AddArchiveCommands, AddWorkerCommand, AddRunCommand, AddAdios2Commands, AddClusterCommands,
        AddBenchCommands}) {
    add_commands(app);
    if (!app.get_subcommands(is_selected).empty()) return;
  }
}

int RunCommandLine(int argument_count, char** arguments) {
  CLI::App app("Rostrum: replicated in-memory staging for coupled scientific workflows", "rostrum");
  app.set_version_flag("--version", "rostrum " ROSTRUM_VERSION);
  app.get_formatter()->column_width(34);
  app.require_subcommand(0, 1);
  AddCommands(app, argument_count > 1 ? arguments[1] : "");
  RequireDecimalIntegers(app);
  AddShapedNetworkCommand(app);
  try {
    ParseLiteralArguments(app,
                          {arguments + std::min(argument_count, 1), arguments + argument_count});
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

// jemalloc reads this symbol. Free pages return to the kernel after 1 s instead of 10 s, because
// the node shares its host's memory with the application. jemalloc crashes if it has no memory for
// a new thread's arena, so there are no more arenas than a node's permanent threads create.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::visibility("default")]] const char* const malloc_conf =
    "dirty_decay_ms:1000,narenas:8";

int main(int argc, char** argv) {
  rostrum::ReserveStandardDescriptors();
  // SIG_IGN is inherited, and makes the kernel discard the exit codes of child processes.
  std::signal(SIGCHLD, SIG_DFL);
  try {
    return rostrum::RunCommandLine(argc, argv);
  } catch (const std::exception& error) {
    rostrum::PrintError(error.what());
    return 1;
  }
}
