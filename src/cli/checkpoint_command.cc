#include "cli/checkpoint_command.h"

#include <fmt/ranges.h>
#include <sys/prctl.h>

#include <csignal>
#include <cstdio>
#include <exception>
#include <filesystem>
#include <memory>

#include "archive/archive_task.h"
#include "archive/replacement_guard.h"
#include "base/clock.h"
#include "base/errors.h"
#include "base/file.h"
#include "base/trusted_files.h"
#include "base/units.h"
#include "cli/archive_console.h"
#include "cli/options.h"
#include "console/interrupt.h"
#include "launch/process.h"
#include "launch/stop_space.h"
#include "protocol/archive_worker_messages.h"
#include "protocol/codec.h"
#include "store/filesystem_check.h"

namespace rostrum {
namespace {

struct CheckpointArguments {
  ConnectionArguments connection;
  ArchiveOptions options;
  std::vector<std::string> streams;
  Duration interval{};
};

void PrintSummary(const std::string& text, const CheckpointSummary& summary) {
  fmt::print("{}\n", text);
  if (!summary.omitted_streams.empty()) {
    fmt::print("The checkpoint omits these streams, and all outputs in them: {}\n",
               std::vector(summary.omitted_streams.begin(), summary.omitted_streams.end()));
  }
  std::fflush(stdout);
}

// The contents of kAncestryFile.
struct AncestryRecord {
  std::string space_id;  // An earlier space in the same directory may have left the file.
  SpaceAncestry ancestry;
};

Result<std::optional<SpaceAncestry>> ReadAncestry(const SpaceDirectory& space) {
  const Result<Bytes> contents = ReadTrustedFile(space.path() / kAncestryFile, kGiB);
  if (contents.code() == ErrorCode::kNotFound) return std::optional<SpaceAncestry>();
  ROSTRUM_RETURN_IF_ERROR(contents);
  // With an empty ancestry, a space replaces only the checkpoints whose versions it has.
  const Result<AncestryRecord> record = Decode<AncestryRecord>(*contents);
  return std::optional(record.ok() && record->space_id == space.GetId() ? record->ancestry
                                                                        : SpaceAncestry());
}

Status WriteAndReport(Client& client, const SpaceDirectory& space,
                      const CheckpointArguments& arguments) {
  ROSTRUM_RETURN_IF_ERROR(CheckRestoreIsFinished(space.path()));
  const auto ancestry = ReadAncestry(space);
  ROSTRUM_RETURN_IF_ERROR(ancestry);
  const Result<CheckpointSummary> summary = WriteCheckpoint(
      client, space.GetId(), *ancestry, {arguments.streams.begin(), arguments.streams.end()},
      AttachToConsole(arguments.options, arguments.connection.call.timeout));
  ROSTRUM_RETURN_IF_ERROR(summary);
  const ArchiveProgress& progress = summary->progress;
  PrintSummary(
      fmt::format("Saved {} streams: wrote {} versions ({}), and kept {}.", summary->stream_count,
                  progress.version_count, FormatSize(progress.byte_count), progress.reused_count),
      *summary);
  return {};
}

// The standard library throws if it cannot start a thread, or allocate memory.
Status AttemptCheckpoint(Client& client, const SpaceDirectory& space,
                         const CheckpointArguments& arguments) {
  try {
    return WriteAndReport(client, space, arguments);
  } catch (const std::exception& error) {
    return {ErrorCode::kIoError, error.what()};
  }
}

// Returns a path that outlasts the working directory, and keeps the links of `path` itself.
std::filesystem::path MakeAbsolutePath(const std::filesystem::path& path) {
  if (path.is_absolute()) return path;
  std::filesystem::path result = std::filesystem::current_path();
  auto component = path.begin();
  for (; component != path.end() && (*component == ".." || *component == "."); ++component) {
    if (*component == "..") result = result.parent_path();
  }
  for (; component != path.end(); ++component) result /= *component;
  return result;
}

Status RunCheckpoints(CheckpointArguments arguments) {
  if (arguments.options.path.empty())
    return {ErrorCode::kInvalidArgument, "DIRECTORY is an empty string"};
  arguments.options.path = MakeAbsolutePath(arguments.options.path);
  Result<Client> client = Client::Connect(arguments.connection.connect, arguments.connection.call);
  ROSTRUM_RETURN_IF_ERROR(client);
  const Result<SpaceDirectory> space = OpenSpace(arguments.connection.connect.space);
  ROSTRUM_RETURN_IF_ERROR(space);
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    const TimePoint next_time = AddTimeout(Clock::now(), arguments.interval);
    const Status status = AttemptCheckpoint(*client, *space, arguments);
    const bool has_invalid_arguments =
        is_first_attempt && (status.code() == ErrorCode::kInvalidArgument ||
                             status.code() == ErrorCode::kAlreadyExists ||
                             status.code() == ErrorCode::kPermissionDenied);
    if (arguments.interval == Duration::zero() || IsInterrupted() || has_invalid_arguments) {
      return status;
    }
    // A campaign must not go without checkpoints because one has failed.
    if (!status.ok()) fmt::print(stderr, "The checkpoint failed: {}\n", status.message());
    if (PollUntil(IsInterrupted, next_time - Clock::now())) return status;
  }
}

// See kArchiveWorkerCommand.
Status RunWorkerCommand(const ConnectOptions& connect) {
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0) return MakeSystemError("prctl");
  const Result<Bytes> encoded = ReadFile("/dev/stdin", kGiB);
  ROSTRUM_RETURN_IF_ERROR(encoded);
  const Result<ArchiveWorkerInput> input = Decode<ArchiveWorkerInput>(*encoded);
  ROSTRUM_RETURN_IF_ERROR(input);
  const Bytes output = Encode(
      RunArchiveWorker(connect, *input, /*yields_link=*/IsOnNetworkFilesystem(input->directory)));
  if (std::fwrite(output.data(), 1, output.size(), stdout) == output.size()) return {};
  return MakeSystemError("write standard output");
}

// ArchiveTaskRunner runs this command. It is hidden from the help.
void AddArchiveWorkerCommand(CLI::App& app) {
  const auto connect = std::make_shared<ConnectOptions>();
  CLI::App& command = *app.add_subcommand(kArchiveWorkerCommand)->group("");
  command.add_option("space", connect->space)->required();
  command.add_option("node", connect->node)->required();
  SetAction(command, [connect] { return RunWorkerCommand(*connect); });
}

}  // namespace

void AddCheckpointCommand(CLI::App& app) {
  AddArchiveWorkerCommand(app);
  const auto arguments = std::make_shared<CheckpointArguments>();
  CLI::App& command =
      *app.add_subcommand("checkpoint", "Save all streams to a directory while the stages run");
  command.add_option("DIRECTORY", arguments->options.path, "Holds the latest checkpoint")
      ->required();
  AddDurationOption(command, "--every", arguments->interval, "Repeat at this interval");
  command.add_option("--stream", arguments->streams, "Save only these streams")->type_name("NAME");
  AddThreadsOption(command, arguments->options);
  AddPinLimitOption(command, arguments->options);
  AddConnectionOptions(command, arguments->connection);
  SetAction(command, [arguments] { return RunCheckpoints(*arguments); });
}

Status WriteAncestry(const SpaceDirectory& space, const SpaceAncestry& ancestry) {
  return WriteFileAtomically(space.path() / kAncestryFile,
                             Encode(AncestryRecord{space.GetId(), ancestry}));
}

Status MarkRestoreStarted(const SpaceDirectory& space) {
  return WriteFileAtomically(space.path() / kUnfinishedRestoreFile, {});
}

Status RestoreSpace(const SpaceDirectory& space, const std::filesystem::path& checkpoint_path,
                    const OpenedCheckpoint& checkpoint, Duration request_timeout) {
  Result<Client> client = Client::Connect({.space = space.path()}, {request_timeout});
  ROSTRUM_RETURN_IF_ERROR(client);
  // The space has the checkpoint's tolerated_failures, unless the user has chosen another value.
  const ArchiveOptions options{.path = checkpoint_path, .is_new_space = true};
  const Result<CheckpointSummary> summary =
      RestoreCheckpoint(*client, checkpoint, AttachToConsole(options, request_timeout));
  if (!summary.ok()) {
    const bool is_shard_full =
        summary.code() == ErrorCode::kBackpressure &&
        summary.status().message().find("directory shard") != std::string::npos;
    return MakeError(summary.code(), "{}\nRun `rostrum down --discard` before the next restore{}.",
                     summary.status().message(),
                     is_shard_full ? ", which needs more --shard-memory or --shards" : "");
  }
  ROSTRUM_RETURN_IF_ERROR(WriteAncestry(space, ExtendAncestry(checkpoint)));
  ROSTRUM_RETURN_IF_ERROR(RemoveRecursively(space.path() / kUnfinishedRestoreFile));
  PrintSummary(
      fmt::format("Restored {} streams with {} versions ({}).", summary->stream_count,
                  summary->progress.version_count, FormatSize(summary->progress.byte_count)),
      *summary);
  return SyncDirectory(space.path());
}

}  // namespace rostrum
