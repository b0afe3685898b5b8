#include "archive/stream_restore.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <utility>
#include <vector>

#include "archive/restore_capacity.h"
#include "archive/run_history.h"
#include "base/errors.h"
#include "base/parallel.h"
#include "base/polling_thread.h"
#include "client/client_impl.h"
#include "client/name_states.h"
#include "protocol/admin_messages.h"
#include "protocol/name_restore_messages.h"
#include "protocol/names.h"
#include "protocol/space_directory.h"

namespace rostrum {
namespace {

using client::NameStateAccess;

// A version's run follows from the time of its commit, so the versions are restored run by run.
struct RunPhase {
  std::vector<const ArchiveManifest*> streams;
  std::vector<NamePart> parts;
};

// An oversized object needs a large share of single disks, which smaller objects would fill evenly.
// Durable objects fit only on the disks, to which the volatile ones would spill.
enum class Priority : uint8_t { kOversized, kDurable, kVolatile };

struct PhaseKey {
  Priority priority = Priority::kOversized;
  RunId run = 0;

  auto operator<=>(const PhaseKey&) const = default;
};

RunId FindLastOversizedRun(const ArchiveManifest& stream, uint64_t max_regular_bytes) {
  RunId run = 0;
  for (const ArchivedName& name : stream.names) {
    for (const ArchivedVersion& version : name.versions) {
      if (version.size > max_regular_bytes) run = std::max(run, version.metadata.run);
    }
  }
  return run;
}

// Counts the oversized versions of `name` and those that must commit before one of its stream.
size_t CountLeadingVersions(const ArchivedName& name, RunId last_oversized_run,
                            uint64_t max_regular_bytes) {
  size_t count = 0;
  for (size_t index = 0; index < name.versions.size(); ++index) {
    const ArchivedVersion& version = name.versions[index];
    if (version.size > max_regular_bytes || version.metadata.run < last_oversized_run)
      count = index + 1;
  }
  return count;
}

std::map<PhaseKey, RunPhase> PlanPhases(std::span<const ArchiveManifest> streams,
                                        uint64_t max_regular_bytes) {
  std::map<PhaseKey, RunPhase> phases;
  for (const ArchiveManifest& stream : streams) {
    const bool is_durable = stream.stream.options.durability == Durability::kDisk;
    const Priority priority = is_durable ? Priority::kDurable : Priority::kVolatile;
    const RunId last_oversized_run = FindLastOversizedRun(stream, max_regular_bytes);
    for (const ArchivedName& name : stream.names) {
      if (name.versions.empty())
        phases[{last_oversized_run == 0 ? priority : Priority::kOversized}].parts.push_back(
            {&name});
      const size_t leading_count =
          CountLeadingVersions(name, last_oversized_run, max_regular_bytes);
      for (size_t index = 0; index < name.versions.size(); ++index) {
        RunPhase& phase = phases[{index < leading_count ? Priority::kOversized : priority,
                                  name.versions[index].metadata.run}];
        if (phase.streams.empty() || phase.streams.back() != &stream)
          phase.streams.push_back(&stream);
        if (phase.parts.empty() || phase.parts.back().name != &name) {
          phase.parts.push_back({&name, index});
        }
        phase.parts.back().end_index = index + 1;
      }
    }
  }
  return phases;
}

StreamUpdate MakeForcedUpdate(const StreamOptions& options) {
  StreamUpdate update;
  update.until_consumed = options.until_consumed;
  update.keep_last.emplace(options.keep_last);
  update.keep_steps.emplace(options.keep_steps);
  update.min_age.emplace(options.min_age);
  update.tolerated_failures.emplace(options.tolerated_failures);
  update.durability = options.durability;
  update.max_bytes.emplace(options.max_bytes);
  update.force = true;
  return update;
}

// Retention would judge a partial stream, and the retained versions may exceed a lowered quota.
StreamOptions GetOptionsDuringRestore(const StreamOptions& options) {
  return {.tolerated_failures = options.tolerated_failures, .durability = options.durability};
}

// Returns the size above which an object can need a disk. An arena holds only one replica above
// half of its size, and leaves an eighth to readers.
uint64_t ComputeMaxRegularBytes(std::span<const ArchiveManifest> streams,
                                const SpaceStatus& status) {
  uint64_t arena_bytes = 0;
  for (const NodeStatus& node : status.nodes)
    arena_bytes = std::max(arena_bytes, node.usage.ram_capacity_bytes);
  const auto is_large = [&](const ArchivedVersion& version) {
    return version.size > arena_bytes / 2;
  };
  size_t large_replica_count = 0;
  for (const ArchiveManifest& stream : streams) {
    if (stream.stream.options.durability == Durability::kDisk) continue;  // They need no arena.
    const size_t replica_count =
        stream.stream.options.tolerated_failures.value_or(status.tolerated_failures) + 1;
    for (const ArchivedName& name : stream.names)
      large_replica_count += replica_count * std::ranges::count_if(name.versions, is_large);
  }
  return large_replica_count > status.nodes.size() ? arena_bytes / 2 : arena_bytes / 8 * 7;
}

class StreamRestorer {
 public:
  StreamRestorer(Client& client, const PartRestorer& restore_parts, const ArchiveOptions& options)
      : client_(client), restore_parts_(restore_parts), options_(options) {}

  const ArchiveProgress& progress() const { return progress_; }

  Status CheckStreamsAreEmpty(std::span<const ArchiveManifest> streams) {
    const auto clocks =
        NameStateAccess::GetImpl(client_).Call(session::ReadClocksRequest(), options_.call);
    ROSTRUM_RETURN_IF_ERROR(clocks);
    map_.shards.resize(clocks->size());
    map_.epoch = std::ranges::min(*clocks, {}, &ShardClock::applied_epoch).applied_epoch;
    const Result<SpaceStatus> status =
        NameStateAccess::GetImpl(client_).Call(session::StatusRequest(), options_.call);
    ROSTRUM_RETURN_IF_ERROR(status);
    map_.tolerated_failures = status->tolerated_failures;
    max_regular_bytes_ = ComputeMaxRegularBytes(streams, *status);
    ROSTRUM_RETURN_IF_ERROR(RunForEachStream(streams, &StreamRestorer::CheckStreamIsEmpty));
    return CheckRestoreCapacity(streams, *status);
  }

  Status DeclareStreams(std::span<const ArchiveManifest> streams) {
    return RunForEachStream(streams, &StreamRestorer::DeclareStream);
  }

  Status RestoreContents(std::span<const ArchiveManifest> streams) {
    const std::jthread renewal_thread = StartRenewals(streams);
    ROSTRUM_RETURN_IF_ERROR(MarkShards(/*is_restoring=*/true));
    const std::map<PhaseKey, RunPhase> phases = PlanPhases(streams, max_regular_bytes_);
    for (const auto& [key, phase] : phases) {
      for (const NamePart& part : phase.parts) {
        for (const auto& version : part.GetVersions()) progress_.total_byte_count += version.size;
      }
    }
    for (const auto& [key, phase] : phases) {
      for (const ArchiveManifest* stream : phase.streams) {
        ROSTRUM_RETURN_IF_ERROR(StartRuns(*stream, key.run));
      }
      ROSTRUM_RETURN_IF_ERROR(restore_parts_(phase.parts, map_.epoch, [this](uint64_t size) {
        const std::lock_guard lock(progress_mutex_);
        return CountVersion(size, options_, progress_);
      }));
    }
    ROSTRUM_RETURN_IF_ERROR(RunForEachStream(streams, &StreamRestorer::FinishStream));
    ROSTRUM_RETURN_IF_ERROR(MarkShards(/*is_restoring=*/false));
    return RunForEachStream(streams, &StreamRestorer::FinishImport);
  }

 private:
  Status MarkShards(bool is_restoring) {
    if (!options_.is_new_space) return {};
    return RunUntilFirstError(map_.shards.size(), options_.thread_count, [&](size_t index) {
      const session::MarkRestoreRequest request{{static_cast<RaftGroupId>(index), is_restoring}};
      return NameStateAccess::GetImpl(client_).Call(request, options_.call).status();
    });
  }

  Status RunForEachStream(std::span<const ArchiveManifest> streams,
                          Status (StreamRestorer::*method)(const ArchiveManifest&)) {
    return RunUntilFirstError(streams.size(), options_.thread_count,
                              [&](size_t index) { return (this->*method)(streams[index]); });
  }

  Status CheckStreamIsEmpty(const ArchiveManifest& stream) {
    ROSTRUM_RETURN_IF_ERROR(ValidateStreamName(stream.stream_name));
    size_t name_count = 0;
    StreamEntry target;
    for (const std::string& pattern : MakeStreamPatterns(stream.stream_name)) {
      if (pattern.size() > kMaxNameBytes) continue;
      const auto snapshot = NameStateAccess::ListNameStates(client_, pattern, options_.call);
      ROSTRUM_RETURN_IF_ERROR(snapshot);
      name_count += snapshot->names.size();
      target = snapshot->stream;
    }
    const Result<RunStatus> run = client_.GetRun(stream.stream_name, options_.call);
    ROSTRUM_RETURN_IF_ERROR(run);
    if (name_count == 0 && run->id == 0) return CheckSettings(stream, target);
    return MakeError(
        ErrorCode::kAlreadyExists,
        "stream {:?} already has {} names and {} runs; `rostrum stream delete` removes "
        "them",
        stream.stream_name, name_count, run->id);
  }

  // The restore's forced updates must not undo an update of `target`.
  Status CheckSettings(const ArchiveManifest& stream, const StreamEntry& target) {
    const auto equals_target = [&](StreamOptions options) {
      if (options.tolerated_failures == map_.tolerated_failures) options.tolerated_failures.reset();
      return options == target.options;
    };
    const StreamEntry& entry = stream.stream;
    if (stream.HasSettings() && target.initial_options && !equals_target(entry.options) &&
        !equals_target(entry.initial_options.value_or(entry.options))) {
      return MakeError(ErrorCode::kAlreadyExists,
                       "stream {:?} has been updated to other settings than the archive has; "
                       "delete it, and repeat the update after the import",
                       stream.stream_name);
    }
    ROSTRUM_RETURN_IF_ERROR(CheckRetainsEverything(stream, target.options));
    return CheckProtection(stream);
  }

  // The restore leaves the target's settings alone if the archive has none.
  static Status CheckRetainsEverything(const ArchiveManifest& stream, const StreamOptions& target) {
    if (stream.HasSettings() || target == GetOptionsDuringRestore(target)) return {};
    return MakeError(ErrorCode::kAlreadyExists,
                     "stream {:?} has a retention condition or max_bytes, but the archive has no "
                     "settings; delete the stream, and create it after the import",
                     stream.stream_name);
  }

  Status CheckProtection(const ArchiveManifest& stream) {
    if (stream.stream.options.tolerated_failures ||
        stream.space_tolerated_failures <= map_.tolerated_failures) {
      return {};
    }
    const std::string text = fmt::format(
        "stream {:?} had tolerated_failures={}, but this space has {}", stream.stream_name,
        stream.space_tolerated_failures.value_or(0), map_.tolerated_failures);
    // Whoever has created the stream in this space has chosen its protection.
    const Status creation = options_.is_new_space
                                ? Status()
                                : client_.GetStream(stream.stream_name, options_.call).status();
    if (creation.code() == ErrorCode::kNotFound) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "{}; to accept that, create the stream{} before the import", text,
                       stream.HasSettings() ? " with its other settings" : "");
    }
    if (creation.ok() && options_.on_warning) options_.on_warning(text);
    return creation;
  }

  // Two imports can both find the stream empty, so its home shard admits one.
  Status ReserveStream(const ArchiveManifest& stream) {
    if (options_.is_new_space && !stream.has_unfinished_import) return {};
    return SendImportState(stream, ImportState::kUnfinished, options_.call);
  }

  // The renewals let a cut distinguish a running import from an interrupted one.
  std::jthread StartRenewals(std::span<const ArchiveManifest> streams) {
    if (options_.is_new_space) return {};
    return StartPollingThread("import-lease", [this, streams] {
      for (const ArchiveManifest& stream : streams)
        std::ignore = SendImportState(stream, ImportState::kUnfinished, {kImportLeaseTime / 2});
      return kImportLeaseTime / 10;
    });
  }

  Status SendImportState(const ArchiveManifest& stream, ImportState state,
                         const CallOptions& call) {
    const RestoreRunsRequest request{
        .shard = map_.GetShard(stream.stream_name),
        .stream = stream.stream_name,
        .call_epoch = map_.epoch,
        .import_id = state == ImportState::kUnfinished ? import_id_ : 0,
        .import_state = state};
    return NameStateAccess::GetImpl(client_)
        .Call(session::RestoreRunsRequest{request}, call)
        .status();
  }

  // The copy of an interrupted import stays unfinished.
  Status FinishImport(const ArchiveManifest& stream) {
    if (stream.has_unfinished_import) {
      if (options_.on_warning) options_.on_warning(DescribeInterruptedImport(stream.stream_name));
      return {};
    }
    if (options_.is_new_space) return {};
    return SendImportState(stream, ImportState::kFinished, options_.call);
  }

  Status DeclareStream(const ArchiveManifest& stream) {
    if (!stream.HasSettings()) {
      // Without an entry in the map, a stream counts as deleted whenever the map forgets the
      // deletion of another. A space that has its limit of entries refuses this one.
      if (!options_.is_new_space) {
        const Status status = NameStateAccess::ChangeStream(
            client_, stream.stream_name, session::StreamRegistration{}, options_.call);
        if (status.code() != ErrorCode::kInvalidArgument) ROSTRUM_RETURN_IF_ERROR(status);
      }
      return ReserveStream(stream);
    }
    const StreamEntry& entry = stream.stream;
    StreamOptions initial_options = entry.initial_options.value_or(entry.options);
    // Only the stream's present protection has to fit in this space.
    if (initial_options.tolerated_failures > map_.tolerated_failures &&
        entry.options.tolerated_failures <= map_.tolerated_failures) {
      initial_options.tolerated_failures.reset();
    }
    Status status = client_.CreateStream(stream.stream_name, initial_options, options_.call);
    // Likewise its present durability.
    if (status.code() == ErrorCode::kInvalidArgument &&
        initial_options.durability > entry.options.durability) {
      initial_options.durability = entry.options.durability;
      status = client_.CreateStream(stream.stream_name, initial_options, options_.call);
    }
    if (status.code() == ErrorCode::kAlreadyExists) {
      status = client_.CreateStream(stream.stream_name, entry.options, options_.call);
    }
    ROSTRUM_RETURN_IF_ERROR(status);
    ROSTRUM_RETURN_IF_ERROR(ReserveStream(stream));
    return client_.UpdateStream(stream.stream_name,
                                MakeForcedUpdate(GetOptionsDuringRestore(entry.options)),
                                options_.call);
  }

  Status FinishStream(const ArchiveManifest& stream) {
    ROSTRUM_RETURN_IF_ERROR(RestoreRunHistory(stream));
    if (!stream.collective_groups.empty()) {
      ROSTRUM_RETURN_IF_ERROR(SendRuns({.shard = map_.GetShard(stream.stream_name),
                                        .stream = stream.stream_name,
                                        .call_epoch = map_.epoch,
                                        .collective_groups = stream.collective_groups}));
    }
    if (stream.HasSettings()) {
      const StreamEntry& entry = stream.stream;
      const session::StreamRestoration restoration{
          MakeForcedUpdate(entry.options), entry.exempts_earlier_versions,
          entry.source_tolerated_failures ? entry.source_tolerated_failures
                                          : stream.space_tolerated_failures};
      ROSTRUM_RETURN_IF_ERROR(
          NameStateAccess::ChangeStream(client_, stream.stream_name, restoration, options_.call));
    } else if (!options_.is_new_space) {
      // Another client may have created the stream since it was found empty.
      const Result<StreamInfo> target = client_.GetStream(stream.stream_name, options_.call);
      if (target.code() != ErrorCode::kNotFound) {
        ROSTRUM_RETURN_IF_ERROR(target);
        ROSTRUM_RETURN_IF_ERROR(CheckRetainsEverything(stream, target->options));
      }
    }
    if (stream.stream.state == StreamState::kClosed)
      return client_.CloseStream(stream.stream_name, options_.call);
    if (!stream.stream.is_implicit) return {};
    return NameStateAccess::ChangeStream(client_, stream.stream_name, session::StreamRegistration{},
                                         options_.call);
  }

  Status SendRuns(const RestoreRunsRequest& request) {
    return NameStateAccess::GetImpl(client_)
        .Call(session::RestoreRunsRequest{request}, options_.call)
        .status();
  }

  Status StartRuns(const ArchiveManifest& stream, RunId last_run) {
    RestoreRunsRequest request{.stream = stream.stream_name, .call_epoch = map_.epoch};
    for (const RunDefinition& run : stream.runs.runs) {
      if (run.id <= last_run) request.started_runs.push_back(run);
    }
    for (; !request.started_runs.empty() && ToInteger(request.shard) < map_.shards.size();
         request.shard = GetSuccessor(request.shard)) {
      ROSTRUM_RETURN_IF_ERROR(SendRuns(request));
    }
    return {};
  }

  Status RestoreRunHistory(const ArchiveManifest& stream) {
    if (!stream.runs.NeedsEveryShard()) {
      if (!stream.runs.is_derived) return {};
      // `begin_run` asks every shard, so that of any name suffices, and has had the flag before.
      const std::string& name =
          stream.names.empty() ? stream.stream_name : stream.names.front().state.name;
      return SendRuns({map_.GetShard(name), stream.stream_name, map_.epoch, {}, stream.runs});
    }
    const std::vector<PendingSteps> pending_steps = DividePendingSteps(stream, map_);
    RestoreRunsRequest request{{}, stream.stream_name, map_.epoch, stream.runs.runs, stream.runs};
    request.history.value().record.rollback.log_times.resize(
        map_.shards.size());  // Retires nothing.
    for (Rollback& rollback : request.history.value().rollbacks) rollback.is_imported = true;
    request.history.value().record.rollback.is_imported = true;
    // The home shard is the last, because it then starts to send the record to the others.
    const size_t home_index = ToInteger(map_.GetShard(stream.stream_name));
    for (size_t offset = 1; offset <= map_.shards.size(); ++offset) {
      request.shard = static_cast<RaftGroupId>((home_index + offset) % map_.shards.size());
      request.history.value().pending_steps = pending_steps[ToInteger(request.shard)];
      ROSTRUM_RETURN_IF_ERROR(SendRuns(request));
    }
    return {};
  }

  Client& client_;
  const PartRestorer& restore_parts_;
  const ArchiveOptions& options_;
  const uint64_t import_id_ = client::GenerateRandomId() | 1;
  ClusterMap map_;  // Has only the epoch at the start, the number of shards and the protection.
  uint64_t max_regular_bytes_ = 0;  // A larger object is oversized, and is restored first.
  ArchiveProgress progress_;
  std::mutex progress_mutex_;
};

// A recovery that loses the import must still skip beyond the imported numbers.
Status ExcludeImportedGenerations(Client& client, std::span<const ArchiveManifest> streams) {
  uint64_t highest_number = 0;
  for (const ArchiveManifest& stream : streams) {
    highest_number =
        std::max({highest_number, stream.runs.record.run.id, stream.runs.record.revision});
    for (const ArchivedName& name : stream.names)
      highest_number = std::max(highest_number, name.state.latest_version);
  }
  const RecoveryGeneration generation = GetRecoveryGeneration(highest_number);
  if (generation == RecoveryGeneration{}) return {};
  const Result<SpaceDirectory> space = SpaceDirectory::Open(
      NameStateAccess::GetImpl(client).GetSession()->connections->space_path());
  ROSTRUM_RETURN_IF_ERROR(space);
  return space->ExcludeRecoveryGenerations(std::min(generation, kMaxRecoveryGeneration));
}

}  // namespace

Result<ArchiveProgress> RestoreStreams(Client& client, std::span<const ArchiveManifest> streams,
                                       const PartRestorer& restore_parts,
                                       const ArchiveOptions& options) {
  StreamRestorer restorer(client, restore_parts, options);
  ROSTRUM_RETURN_IF_ERROR(restorer.CheckStreamsAreEmpty(streams));
  ROSTRUM_RETURN_IF_ERROR(ExcludeImportedGenerations(client, streams));
  ROSTRUM_RETURN_IF_ERROR(restorer.DeclareStreams(streams));
  const Status status = restorer.RestoreContents(streams);
  if (status.ok()) return restorer.progress();
  if (streams.size() != 1) return status;
  return MakeError(status.code(),
                   "{}\nStream {:?} is incomplete; delete it before the next attempt.",
                   status.message(), streams.front().stream_name);
}

Status RestoreDeletedRuns(Client& client, const std::map<std::string, RunId>& last_deleted_runs,
                          const ArchiveOptions& options) {
  Client::Impl& impl = NameStateAccess::GetImpl(client);
  const auto clocks = impl.Call(session::ReadClocksRequest(), options.call);
  ROSTRUM_RETURN_IF_ERROR(clocks);
  return RunUntilFirstError(clocks->size(), options.thread_count, [&](size_t index) -> Status {
    for (const auto& [stream, run] : last_deleted_runs) {
      const RestoreRunsRequest request{.shard = static_cast<RaftGroupId>(index),
                                       .stream = stream,
                                       .call_epoch = (*clocks)[index].applied_epoch,
                                       .last_deleted_run = run};
      ROSTRUM_RETURN_IF_ERROR(impl.Call(session::RestoreRunsRequest{request}, options.call));
    }
    return {};
  });
}

}  // namespace rostrum
