#include <memory>

#include "archive/stream_archive.h"
#include "base/errors.h"
#include "base/units.h"
#include "cli/archive_console.h"
#include "cli/checkpoint_command.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "client/client_impl.h"
#include "client/name_states.h"

namespace rostrum {
namespace {

using CopyFunction = std::function<Result<ArchiveProgress>(Client&, const ArchiveOptions&)>;

void SetCopyAction(CLI::App& command, const std::shared_ptr<ArchiveOptions>& options,
                   const CopyFunction& copy) {
  command.add_option("FILE", options->path, "Archive file")->required();
  AddThreadsOption(command, *options);
  SetClientAction(command, [options, copy](Client& client, const CallOptions& call) -> Status {
    const Result<ArchiveProgress> progress = copy(client, AttachToConsole(*options, call.timeout));
    ROSTRUM_RETURN_IF_ERROR(progress);
    fmt::print("Copied {} versions ({}).\n", progress->version_count,
               FormatSize(progress->byte_count));
    if (progress->lost_count > 0) fmt::print("Skipped {} lost versions.\n", progress->lost_count);
    if (progress->lost_shard_count > 0) {
      fmt::print("Skipped the names of {} lost shards.\n", progress->lost_shard_count);
    }
    return {};
  });
}

Result<ArchiveProgress> CheckRestoreAndExport(Client& client, const std::string& stream,
                                              const ArchiveOptions& options) {
  if (!options.skip_lost) {
    const Result<SpaceDirectory> space = SpaceDirectory::Open(
        client::NameStateAccess::GetImpl(client).GetSession()->connections->space_path());
    ROSTRUM_RETURN_IF_ERROR(space);
    ROSTRUM_RETURN_IF_ERROR(CheckRestoreIsFinished(space->path()));
  }
  return ExportStream(client, stream, options);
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
  AddPinLimitOption(command, *options);
  SetCopyAction(command, options, [stream](Client& client, const ArchiveOptions& given_options) {
    return CheckRestoreAndExport(client, *stream, given_options);
  });
  SetCopyAction(*app.add_subcommand("import", "Recreate an exported stream"), options,
                ImportStream);
  AddCheckpointCommand(app);
}

}  // namespace rostrum
