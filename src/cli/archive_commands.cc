#include <memory>

#include "archive/stream_archive.h"
#include "base/errors.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "console/interrupt.h"
#include "console/progress_bar.h"

namespace rostrum {
namespace {

using CopyFunction = std::function<Result<ArchiveProgress>(Client&, const ArchiveOptions&)>;

Result<ArchiveProgress> CopyWithProgressBar(Client& client, ArchiveOptions options,
                                            const CopyFunction& copy) {
  ProgressBar bar(options.path.string());
  options.on_progress = [&bar](const ArchiveProgress& progress) {
    const uint64_t mean_size = progress.byte_count / progress.version_count;
    bar.SetProgress(progress.byte_count, mean_size * progress.total_version_count);
  };
  return copy(client, options);
}

void SetCopyAction(CLI::App& command, const std::shared_ptr<ArchiveOptions>& options,
                   const CopyFunction& copy) {
  command.add_option("FILE", options->path, "Archive file")->required();
  command.add_option("--threads", options->thread_count, "Number of objects to copy at a time")
      ->check(CLI::Range(1U, 256U))
      ->capture_default_str();
  SetClientAction(command, [options, copy](Client& client, const CallOptions& call) -> Status {
    InstallInterruptHandler();
    options->call = {call.timeout, IsInterrupted};
    const Result<ArchiveProgress> progress = CopyWithProgressBar(client, *options, copy);
    ROSTRUM_RETURN_IF_ERROR(progress);
    fmt::print("Copied {} versions ({}).\n", progress->version_count,
               FormatSize(progress->byte_count));
    if (progress->lost_count > 0) fmt::print("Skipped {} lost versions.\n", progress->lost_count);
    if (progress->lost_shard_count > 0) {
      fmt::print("Skipped the names of {} lost shards.\n", progress->lost_shard_count);
    }
    if (progress->retired_count > 0) {
      fmt::print("Skipped {} versions that retired during the export.\n", progress->retired_count);
    }
    return {};
  });
}

}  // namespace

void AddArchiveCommands(CLI::App& app) {
  const auto options = std::make_shared<ArchiveOptions>();
  const auto stream = std::make_shared<std::string>();
  CLI::App& command =
      *app.add_subcommand("export", "Copy a stream and its group positions to a file");
  command.add_option("STREAM", *stream, "Stream name")->required();
  command.add_flag("--skip-lost", options->skip_lost,
                   "Omit lost versions, which import as retired, and the names of lost shards");
  SetCopyAction(command, options, [stream](Client& client, const ArchiveOptions& given_options) {
    return ExportStream(client, *stream, given_options);
  });
  SetCopyAction(*app.add_subcommand("import", "Recreate an exported stream"), options,
                ImportStream);
}

}  // namespace rostrum
