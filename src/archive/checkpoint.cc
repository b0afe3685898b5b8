#include "archive/checkpoint.h"

#include <algorithm>
#include <functional>
#include <map>
#include <mutex>
#include <utility>
#include <vector>

#include "archive/replacement_guard.h"
#include "archive/space_cut.h"
#include "archive/stream_restore.h"
#include "base/errors.h"
#include "base/parallel.h"
#include "directory/state/shard_state.h"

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
    if (reusable_packs.contains(version.pack)) objects.emplace(version.object, version);
  });
  return objects;
}

class CheckpointWriter : public CutSink {
 public:
  CheckpointWriter(const CheckpointDirectory& directory, const ReplacementGuard& guard,
                   const ArchiveOptions& options)
      : directory_(directory), guard_(guard), options_(options) {}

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

  Status CheckShard(GroupId shard, const ShardState& state) override {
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

  Status WriteObject(const Object& object, ArchivedVersion& version) override {
    return packs_.AppendObject(object, version);
  }

 private:
  Result<CheckpointManifest> CopyObjects(Client& client, const std::set<std::string>& streams,
                                         StoredObjects stored_objects, ArchiveProgress& progress) {
    Result<CutContents> contents =
        CopyCut(client, streams, options_, std::move(stored_objects), *this, progress);
    ROSTRUM_RETURN_IF_ERROR(contents);
    ROSTRUM_RETURN_IF_ERROR(guard_.CheckGeneration(generation_));
    ROSTRUM_RETURN_IF_ERROR(packs_.FinishPacks());
    CheckpointManifest manifest{.space_id = guard_.space_id,
                                .omitted_streams = contents->omitted_streams,
                                .generation = generation_,
                                .log_position = contents->log_position,
                                .ancestry = guard_.ancestry.value_or(SpaceAncestry()),
                                .last_deleted_runs = std::move(contents->last_deleted_runs)};
    for (auto& [name, stream] : contents->streams) manifest.streams.push_back(std::move(stream));
    VisitVersions(manifest, [&](const auto& version) { manifest.pack_sizes[version.pack] = 0; });
    for (auto& [pack, size] : manifest.pack_sizes) {
      const Result<uint64_t> file_size = directory_.GetPackSize(pack);
      ROSTRUM_RETURN_IF_ERROR(file_size);
      size = *file_size;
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
    for (const auto& [pack, size] : previous_.pack_sizes) directory_.EvictPackFromPageCache(pack);
    PackReader reader(directory_);
    std::mutex mutex;
    std::set<PackId> damaged_packs;
    const auto verify_version = [&](size_t index) {
      Bytes buffer;
      const Result<Payload> payload = reader.ReadPayload(*versions[index], buffer);
      const std::lock_guard lock(mutex);
      if (!payload.ok() && damaged_packs.insert(versions[index]->pack).second &&
          options_.on_warning) {
        options_.on_warning(payload.status().message() + "; its objects are written again");
      }
      return CheckNotInterrupted(options_);
    };
    ROSTRUM_RETURN_IF_ERROR(
        RunUntilFirstError(versions.size(), options_.thread_count, verify_version));
    return damaged_packs;
  }

  const CheckpointDirectory& directory_;
  const ReplacementGuard& guard_;
  const CheckpointManifest& previous_ = guard_.previous;
  const ArchiveOptions& options_;
  PackWriter packs_{directory_};
  RecoveryGeneration generation_{};
  bool must_keep_previous_ = false;
};

}  // namespace

Result<CheckpointSummary> WriteCheckpoint(Client& client, const std::string& space_id,
                                          const std::optional<SpaceAncestry>& ancestry,
                                          const std::set<std::string>& streams,
                                          const ArchiveOptions& options) {
  CheckpointDirectory directory(options.path);
  const Result<CheckpointManifest> previous = directory.BeginWrite(options);
  ROSTRUM_RETURN_IF_ERROR(previous);

  CheckpointSummary summary;
  const ReplacementGuard guard{options.path, *previous, space_id, ancestry, streams};
  CheckpointWriter writer(directory, guard, options);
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

Result<CheckpointManifest> OpenCheckpoint(const std::filesystem::path& path) {
  const CheckpointDirectory directory(path);
  Result<CheckpointManifest> manifest = directory.ReadManifest();
  ROSTRUM_RETURN_IF_ERROR(manifest);
  for (const auto& [pack, size] : manifest->pack_sizes) {
    ROSTRUM_RETURN_IF_ERROR(directory.CheckPack(pack, size));
  }
  return manifest;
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

Result<CheckpointSummary> RestoreCheckpoint(Client& client, const CheckpointManifest& manifest,
                                            const ArchiveOptions& options) {
  const CheckpointDirectory directory(options.path);
  PackReader packs(directory);
  const Result<ArchiveProgress> progress = RestoreStreams(
      client, manifest.streams, std::bind_front(&PackReader::ReadPayload, &packs), options);
  ROSTRUM_RETURN_IF_ERROR(progress);
  ROSTRUM_RETURN_IF_ERROR(RestoreDeletedRuns(client, manifest.last_deleted_runs, options));
  return CheckpointSummary{*progress, manifest.streams.size(), manifest.omitted_streams};
}

}  // namespace rostrum
