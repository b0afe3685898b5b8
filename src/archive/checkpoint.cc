#include "archive/checkpoint.h"

#include <algorithm>
#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "archive/archive_workers.h"
#include "archive/replacement_guard.h"
#include "archive/space_cut.h"
#include "archive/stream_restore.h"
#include "base/errors.h"
#include "directory/state/shard_state.h"
#include "protocol/codec.h"

namespace rostrum {
namespace {

// A pack with a smaller live fraction is not kept, so that a directory cannot grow without bound.
constexpr uint64_t kMinLiveFractionDivisor = 16;

void VisitVersions(const CheckpointManifest& manifest,
                   const std::function<void(const ArchivedVersion&)>& visit) {
  for (const ArchiveManifest& stream : manifest.streams) {
    for (const ArchivedName& name : stream.names) {
      for (const ArchivedVersion& version : name.versions) visit(version);
    }
  }
}

StoredObjects ListReusableObjects(const CheckpointDirectory& directory,
                                  const CheckpointManifest& manifest) {
  std::map<PackId, uint64_t> live_bytes;
  VisitVersions(manifest, [&](const auto& version) { live_bytes[version.pack] += version.size; });
  std::set<PackId> reusable_packs;
  for (const auto& [pack, size] : manifest.pack_sizes) {
    if (live_bytes[pack] + kMiB >= size / kMinLiveFractionDivisor &&
        directory.CheckPack(pack, size).ok()) {
      reusable_packs.insert(pack);
    }
  }
  StoredObjects objects;
  VisitVersions(manifest, [&](const ArchivedVersion& version) {
    if (reusable_packs.contains(version.pack))
      objects.emplace(version.object,
                      StoredObject{version.checksum, {version.pack, version.offset}});
  });
  return objects;
}

class CheckpointWriter : public CutSink {
 public:
  CheckpointWriter(const CheckpointDirectory& directory, const ReplacementGuard& guard,
                   ArchiveWorkers& workers, const ArchiveOptions& options)
      : directory_(directory), guard_(guard), workers_(workers), options_(options) {}

  // Returns the manifest, once its packs are durable.
  Result<CheckpointManifest> WritePacks(Client& client, const std::set<std::string>& streams,
                                        ArchiveProgress& progress) {
    Result<CheckpointManifest> manifest =
        CopyObjects(client, streams, ListReusableObjects(directory_, previous_), progress);
    ROSTRUM_RETURN_IF_ERROR(manifest);
    const Result<std::set<PackId>> damaged_packs = FindDamagedPacks(*manifest);
    ROSTRUM_RETURN_IF_ERROR(damaged_packs);
    if (damaged_packs->empty()) return manifest;
    for (const PackId pack : *damaged_packs) manifest->pack_sizes.erase(pack);
    return CopyObjects(client, streams, ListReusableObjects(directory_, *manifest), progress);
  }

  Status CheckShard(RaftGroupId shard, const ShardState& state) override {
    generation_ = std::max(generation_, state.recovery().header().generation);
    const Result<bool> must_keep_files = guard_.CheckShard(shard, state);
    must_keep_previous_ |= must_keep_files.ok() && *must_keep_files;
    return must_keep_files.status();
  }

  // A refusal would end the checkpoints of all streams, and of later puts to this one.
  Status CheckInterruptedImport(const std::string& stream) override {
    if (options_.on_warning) options_.on_warning(DescribeInterruptedImport(stream));
    return {};
  }

  bool must_keep_previous() const { return must_keep_previous_; }

  Status WriteObjects(std::span<const CutVersion> versions, std::span<const Holders> holders,
                      const LocationRecorder& record_location) override {
    ArchiveWorkers::Job job;
    job.items.reserve(versions.size());
    for (size_t index = 0; index < versions.size(); ++index) {
      job.items.push_back(workers_.MakeItem(EstimateVersionCost(versions[index].size),
                                            {holders[index].data(), holders[index].size()}));
    }
    job.make_task = [&](const WorkScheduler::Batch& batch) {
      SaveTask task;
      for (const size_t index : batch.items) task.versions.push_back(versions[index]);
      return task;
    };
    job.record_result = [&](const WorkScheduler::Batch& batch, const std::vector<bool>& is_first,
                            const ArchiveTaskResult& result) {
      pack_sizes_.insert(result.pack_sizes.begin(), result.pack_sizes.end());
      for (size_t position = 0; position < batch.items.size(); ++position) {
        const std::optional<PackLocation>& location = result.locations.at(position);
        if (!is_first[position] || !location) continue;
        ROSTRUM_RETURN_IF_ERROR(record_location(batch.items[position], *location));
      }
      // A repeated batch can lack versions that were unpinned after their first copy.
      for (size_t position = 0; position < batch.items.size(); ++position) {
        if (is_first[position] && !result.locations[position]) return result.status;
      }
      return Status();
    };
    return workers_.RunJob(std::move(job));
  }

 private:
  Result<CheckpointManifest> CopyObjects(Client& client, const std::set<std::string>& streams,
                                         StoredObjects stored_objects, ArchiveProgress& progress) {
    Result<CutContents> contents =
        CopyCut(client, streams, options_, std::move(stored_objects), *this, progress);
    ROSTRUM_RETURN_IF_ERROR(contents);
    ROSTRUM_RETURN_IF_ERROR(guard_.CheckGeneration(generation_));
    CheckpointManifest manifest{.space_id = guard_.space_id,
                                .omitted_streams = contents->omitted_streams,
                                .generation = generation_,
                                .log_position = contents->log_position,
                                .ancestry = guard_.ancestry.value_or(SpaceAncestry()),
                                .last_deleted_runs = std::move(contents->last_deleted_runs),
                                .epoch = contents->epoch};
    for (auto& [name, stream] : contents->streams) manifest.streams.push_back(std::move(stream));
    VisitVersions(manifest, [&](const auto& version) { manifest.pack_sizes[version.pack] = 0; });
    for (auto& [pack, size] : manifest.pack_sizes) {
      size = pack_sizes_.at(pack);
      ROSTRUM_RETURN_IF_ERROR(directory_.CheckPack(pack, size));
    }
    return manifest;
  }

  // Reads the objects that `manifest` reuses, while the space can still replace a damaged one.
  Result<std::set<PackId>> FindDamagedPacks(const CheckpointManifest& manifest) const {
    std::vector<const ArchivedVersion*> versions;
    VisitVersions(manifest, [&](const ArchivedVersion& version) {
      if (previous_.pack_sizes.contains(version.pack)) versions.push_back(&version);
    });
    std::ranges::sort(versions, {}, [](const ArchivedVersion* version) {
      return std::pair(version->pack, version->offset);
    });
    ArchiveWorkers::Job job;
    job.items.reserve(versions.size());
    for (const ArchivedVersion* version : versions)
      job.items.push_back({EstimateVersionCost(version->size)});
    job.make_task = [&](const WorkScheduler::Batch& batch) {
      VerifyTask task;
      for (const size_t index : batch.items)
        task.versions.emplace_back(*versions[index]).metadata.attributes.clear();
      return task;
    };
    std::set<PackId> damaged_packs;
    job.record_result = [&](const WorkScheduler::Batch& /*batch*/,
                            const std::vector<bool>& /*is_first*/,
                            const ArchiveTaskResult& result) {
      for (const auto& [pack, error] : result.damaged_packs) {
        if (damaged_packs.insert(pack).second && options_.on_warning)
          options_.on_warning(error + "; its objects are written again");
      }
      return Status();
    };
    ROSTRUM_RETURN_IF_ERROR(workers_.RunJob(std::move(job)));
    return damaged_packs;
  }

  const CheckpointDirectory& directory_;
  const ReplacementGuard& guard_;
  const CheckpointManifest& previous_ = guard_.previous;
  ArchiveWorkers& workers_;
  const ArchiveOptions& options_;
  std::map<PackId, uint64_t> pack_sizes_ = previous_.pack_sizes;  // As their writers saw them.
  RecoveryGeneration generation_{};
  bool must_keep_previous_ = false;
};

// A larger item would exceed the size of a message.
constexpr uint64_t kMaxSentItemBytes = 8 * kMiB;
// Bounds the message of a batch of items with much metadata and little data.
constexpr uint64_t kCostPerMetadataByte = 16;

WorkItem MakeRestoreItem(const NamePart& part) {
  constexpr uint64_t kBytesPerRecord = 64;
  const NameState& state = part.name->state;
  const bool is_last = part.end_index == part.name->versions.size();
  uint64_t metadata_bytes = is_last ? Encode(state).size() : state.name.size();
  for (size_t index = is_last ? 0 : part.begin_index; index < part.end_index; ++index)
    metadata_bytes += kBytesPerRecord + part.name->versions[index].metadata.attributes.size();
  uint64_t cost = part.GetVersions().empty() ? EstimateVersionCost(0) : 0;
  for (const ArchivedVersion& version : part.GetVersions())
    cost += EstimateVersionCost(version.size);
  return {.cost = std::max(cost, kCostPerMetadataByte * metadata_bytes),
          .is_too_large_to_send = metadata_bytes > kMaxSentItemBytes};
}

RestoreTask::Part CopyNamePart(const NamePart& part) {
  const ArchivedName& name = *part.name;
  if (part.end_index == name.versions.size()) return {name, part.begin_index, part.end_index};
  const size_t first_index = SubtractSaturating(part.begin_index, 1);
  const auto versions =
      std::span(name.versions).subspan(first_index, part.end_index + 1 - first_index);
  return {{{.name = name.state.name}, {versions.begin(), versions.end()}},
          part.begin_index - first_index,
          part.end_index - first_index};
}

Status RestoreOnWorkers(ArchiveWorkers& workers, std::span<const NamePart> parts, Epoch call_epoch,
                        const VersionCounter& count_version) {
  ArchiveWorkers::Job job;
  job.items.reserve(parts.size());
  for (const NamePart& part : parts) job.items.push_back(MakeRestoreItem(part));
  job.make_task = [&](const WorkScheduler::Batch& batch) {
    RestoreTask task{.call_epoch = call_epoch, .is_repeat = batch.is_repeat};
    for (const size_t index : batch.items) task.parts.push_back(CopyNamePart(parts[index]));
    return task;
  };
  job.record_result = [&](const WorkScheduler::Batch& batch, const std::vector<bool>& is_first,
                          const ArchiveTaskResult& /*result*/) {
    for (size_t position = 0; position < batch.items.size(); ++position) {
      if (!is_first[position]) continue;
      for (const ArchivedVersion& version : parts[batch.items[position]].GetVersions())
        ROSTRUM_RETURN_IF_ERROR(count_version(version.size));
    }
    return Status();
  };
  return workers.RunJob(std::move(job));
}

}  // namespace

Result<CheckpointSummary> WriteCheckpoint(Client& client, const std::string& space_id,
                                          const std::optional<SpaceAncestry>& ancestry,
                                          const std::set<std::string>& streams,
                                          const ArchiveOptions& options) {
  Result<CheckpointDirectory> prepared_directory = CheckpointDirectory::Prepare(options.path);
  ROSTRUM_RETURN_IF_ERROR(prepared_directory);
  CheckpointDirectory& directory = *prepared_directory;
  const Result<CheckpointManifest> previous = directory.BeginWrite(options);
  ROSTRUM_RETURN_IF_ERROR(previous);

  CheckpointSummary summary;
  const ReplacementGuard guard{options.path, *previous, space_id, ancestry, streams};
  Result<ArchiveWorkers> workers = ArchiveWorkers::Create(client, options, directory);
  if (!workers.ok()) {
    directory.AbortWrite();
    return workers.status();
  }
  CheckpointWriter writer(directory, guard, *workers, options);
  const Result<CheckpointManifest> manifest = writer.WritePacks(client, streams, summary.progress);
  const Status status = manifest.ok() && writer.must_keep_previous()
                            ? directory.KeepCheckpoint(*previous, options)
                            : manifest.status();
  if (!status.ok()) {
    directory.AbortWrite();
    return status;
  }
  ROSTRUM_RETURN_IF_ERROR(directory.CommitWrite(*manifest));
  summary.stream_count = manifest->streams.size();
  summary.omitted_streams = manifest->omitted_streams;
  return summary;
}

Result<OpenedCheckpoint> OpenCheckpoint(const std::filesystem::path& path) {
  Result<CheckpointDirectory> directory = CheckpointDirectory::Open(path);
  ROSTRUM_RETURN_IF_ERROR(directory);
  FileDescriptor lock = directory->LockForRestore();
  Result<CheckpointManifest> manifest = directory->ReadManifest();
  ROSTRUM_RETURN_IF_ERROR(manifest);
  for (const auto& [pack, size] : manifest->pack_sizes) {
    ROSTRUM_RETURN_IF_ERROR(directory->CheckPack(pack, size));
  }
  return OpenedCheckpoint{*std::move(manifest), *std::move(directory), std::move(lock)};
}

uint32_t GetMaxToleratedFailures(const CheckpointManifest& manifest, uint32_t space_limit,
                                 uint32_t undeclared_limit) {
  uint32_t max_value = 0;
  for (const ArchiveManifest& stream : manifest.streams) {
    const uint32_t space_value = stream.space_tolerated_failures.value_or(0);
    const uint32_t default_value =
        stream.HasSettings() || space_value <= undeclared_limit ? space_value : 0;
    max_value =
        std::max({max_value, stream.stream.options.tolerated_failures.value_or(default_value),
                  std::min(space_value, space_limit)});
  }
  return max_value;
}

Result<CheckpointSummary> RestoreCheckpoint(Client& client, const OpenedCheckpoint& checkpoint,
                                            const ArchiveOptions& options) {
  const CheckpointManifest& manifest = checkpoint;
  Result<ArchiveWorkers> workers = ArchiveWorkers::Create(client, options, checkpoint.directory);
  ROSTRUM_RETURN_IF_ERROR(workers);
  const Result<ArchiveProgress> progress = RestoreStreams(
      client, manifest.streams, std::bind_front(RestoreOnWorkers, std::ref(*workers)), options);
  ROSTRUM_RETURN_IF_ERROR(progress);
  ROSTRUM_RETURN_IF_ERROR(RestoreDeletedRuns(client, manifest.last_deleted_runs, options));
  return CheckpointSummary{*progress, manifest.streams.size(), manifest.omitted_streams};
}

}  // namespace rostrum
