#include <unistd.h>

#include <memory>
#include <thread>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/status_report.h"
#include "cli/status_source.h"
#include "console/progress_bar.h"
#include "launch/process.h"
#include "launch/stop_space.h"

namespace rostrum {
namespace {

namespace fs = std::filesystem;

// The total is an upper bound, because some of the copies in RAM are already on disk.
void ShowFlushProgress(const std::stop_token& stop, const std::string& space_path) {
  const auto is_stopped = [&stop] { return stop.stop_requested(); };
  StatusSource source({{space_path}, {std::chrono::seconds(1), is_stopped}});
  ProgressBar progress("Flushing RAM to disk");
  const Result<SpaceStatus> first = source.FetchStatus();
  while (first.ok() && !PollUntil(is_stopped, std::chrono::milliseconds(250))) {
    const Result<SpaceStatus> current = source.FetchStatus();
    if (!current.ok()) return;
    const uint64_t initial_bytes = SumUsage(*first, &NodeUsage::disk_written_bytes);
    const uint64_t written_bytes = SumUsage(*current, &NodeUsage::disk_written_bytes);
    if (written_bytes < initial_bytes) continue;  // A node did not answer.
    progress.SetProgress(written_bytes - initial_bytes,
                         SumUsage(*first, &NodeUsage::ram_used_bytes));
  }
}

Status RunDown(const std::string& space_path, const StopOptions& options) {
  const Result<SpaceDirectory> space = OpenSpace(space_path);
  if (space.code() == ErrorCode::kNotFound && fs::is_directory(*ResolveSpacePath(space_path))) {
    // Nodes keep running while their space directory is unmounted or lacks a file.
    if (!options.discard) {
      return MakeError(ErrorCode::kNotFound,
                       "no node was stopped: {:?} lacks the settings.toml or the token of a space",
                       ResolveSpacePath(space_path)->string());
    }
    fmt::print("The directory holds no space.\n");  // A repeated `down --discard` succeeds.
    return {};
  }
  ROSTRUM_RETURN_IF_ERROR(space);
  std::jthread progress_thread;
  if (!options.discard && isatty(STDERR_FILENO) == 1)
    progress_thread = std::jthread(ShowFlushProgress, space_path);
  const Result<std::vector<std::string>> unconfirmed_names = StopSpace(*space, options);
  progress_thread = {};
  ROSTRUM_RETURN_IF_ERROR(unconfirmed_names);
  if (!unconfirmed_names->empty()) {
    PrintError(fmt::format("warning: these nodes did not answer, {}: {}",
                           options.discard ? "and their data directories remain"
                                           : "but other nodes have saved their versions",
                           SummarizeList(*unconfirmed_names)));
  }
  fmt::print("Stopped. {}\n",
             options.discard ? "The space is deleted." : "`rostrum up` resumes the space.");
  return {};
}

}  // namespace

void AddDownCommand(CLI::App& app) {
  struct Arguments {
    std::string space;
    StopOptions options{.timeout = std::chrono::minutes(10)};
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand("down", "Flush RAM to disk and stop every node");
  AddSpaceOption(command, arguments->space);
  command.add_flag("--discard", arguments->options.discard,
                   "Delete the data and the space instead");
  AddDurationOption(command, "--timeout", arguments->options.timeout, "Time limit");
  SetAction(command, [arguments] { return RunDown(arguments->space, arguments->options); });
}

}  // namespace rostrum
