#include "archive/stream_archive.h"

#include <algorithm>
#include <mutex>

#include "archive/archive_file.h"
#include "base/errors.h"
#include "base/parallel.h"
#include "client/name_states.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

using client::NameStateAccess;
using client::StreamSnapshot;

Result<StreamSnapshot> ReadStreamSnapshot(Client& client, const std::string& stream,
                                          const CallOptions& call, bool skips_lost_shards = false) {
  ROSTRUM_RETURN_IF_ERROR(ValidateStreamName(stream));
  Result<StreamSnapshot> snapshot =
      NameStateAccess::ListNameStates(client, stream, call, skips_lost_shards);
  ROSTRUM_RETURN_IF_ERROR(snapshot);
  Result<StreamSnapshot> children =
      NameStateAccess::ListNameStates(client, stream + "/*", call, skips_lost_shards);
  ROSTRUM_RETURN_IF_ERROR(children);
  std::ranges::move(children->names, std::back_inserter(snapshot->names));
  return snapshot;
}

Status RestoreSettings(Client& client, const std::string& stream, const StreamEntry& entry,
                       const CallOptions& call) {
  if (!entry.initial_options || !client.CreateStream(stream, *entry.initial_options, call).ok()) {
    return client.CreateStream(stream, entry.options, call);
  }
  const auto& [groups, keep_last, min_age, failures, durability, max_bytes, keep_steps] =
      entry.options;
  return client.UpdateStream(
      stream, {groups, keep_last, min_age, failures, durability, max_bytes, keep_steps}, call);
}

// Copies names concurrently, and each name's versions in order.
class StreamCopier {
 public:
  StreamCopier(Client& client, const ArchiveOptions& options, uint64_t version_count)
      : client_(client), options_(options), progress_{version_count} {}

  Result<ArchiveProgress> CopyNames(size_t name_count,
                                    const std::function<Status(size_t)>& copy_name) {
    RunInParallel(name_count, options_.thread_count, [&](size_t index) {
      if (has_failed_) return;
      Status status = copy_name(index);
      if (!status.ok() && !has_failed_.exchange(true)) error_ = std::move(status);
    });
    ROSTRUM_RETURN_IF_ERROR(error_);
    return progress_;
  }

  Status ExportName(ArchivedName& name, ArchiveWriter& writer) {
    for (const VersionRange range : name.state.live_versions.ListRanges()) {
      for (Version version = range.first; version <= range.last; ++version) {
        const Result<Object> object =
            client_.Get(name.state.name, {.selector = {version}, .copy = false}, options_.call);
        const bool is_retired = object.code() == ErrorCode::kRetired;
        if (is_retired || (object.code() == ErrorCode::kLost && options_.skip_lost)) {
          const std::lock_guard lock(mutex_);
          ++(is_retired ? progress_.retired_count : progress_.lost_count);
          continue;
        }
        ROSTRUM_RETURN_IF_ERROR(object);
        const Result<ArchivedVersion> archived = writer.AppendObject(*object);
        ROSTRUM_RETURN_IF_ERROR(archived);
        name.versions.push_back(*archived);
        ROSTRUM_RETURN_IF_ERROR(CountVersion(*archived));
      }
    }
    return {};
  }

  Status ImportName(const ArchivedName& name, const ArchiveReader& reader, Epoch epoch) {
    RestoreNameRequest restore{.name = name.state.name, .call_epoch = epoch};
    Bytes buffer;
    for (const ArchivedVersion& version : name.versions) {
      restore.latest_version = version.version - 1;
      if (restore.latest_version != restore.expected_version) {
        ROSTRUM_RETURN_IF_ERROR(NameStateAccess::RestoreName(client_, restore, options_.call));
      }
      const Result<Payload> payload = reader.ReadPayload(version, buffer);
      ROSTRUM_RETURN_IF_ERROR(payload);
      ROSTRUM_RETURN_IF_ERROR(PutVersion(restore.name, version, *payload));
      restore.expected_version = version.version;
    }
    restore.latest_version = name.state.latest_version;
    restore.history = name.state.history;
    ROSTRUM_RETURN_IF_ERROR(NameStateAccess::RestoreName(client_, restore, options_.call));
    for (const auto& [group, versions] : name.state.acknowledgements) {
      for (const VersionRange range : versions.ListRanges()) {
        ROSTRUM_RETURN_IF_ERROR(
            NameStateAccess::AckRange(client_, restore.name, group, range, epoch, options_.call));
      }
    }
    return {};
  }

 private:
  Status PutVersion(const std::string& name, const ArchivedVersion& version,
                    const Payload& payload) {
    const PutOptions options{version.metadata.step, version.metadata.attributes};
    const Result<VersionInfo> info = client_.Put(name, payload, options, options_.call);
    ROSTRUM_RETURN_IF_ERROR(info);
    if (info->version == version.version) return CountVersion(version);
    return MakeError(ErrorCode::kAlreadyExists, "another client put {:?} during the import", name);
  }

  // Returns kCancelled if the copy should stop.
  Status CountVersion(const ArchivedVersion& version) {
    const std::lock_guard lock(mutex_);
    ++progress_.version_count;
    progress_.byte_count += version.size;
    if (options_.on_progress) options_.on_progress(progress_);
    const bool is_interrupted = options_.call.is_interrupted && options_.call.is_interrupted();
    return has_failed_ || is_interrupted ? Status(ErrorCode::kCancelled, "interrupted") : Status();
  }

  Client& client_;
  const ArchiveOptions& options_;
  std::mutex mutex_;
  ArchiveProgress progress_;
  std::atomic<bool> has_failed_ = false;
  Status error_;
};

}  // namespace

Result<ArchiveProgress> ExportStream(Client& client, const std::string& stream,
                                     const ArchiveOptions& options) {
  Result<StreamSnapshot> snapshot =
      ReadStreamSnapshot(client, stream, options.call, options.skip_lost);
  ROSTRUM_RETURN_IF_ERROR(snapshot);
  if (snapshot->names.empty() && snapshot->stream.options == StreamOptions()) {
    return MakeError(ErrorCode::kNotFound, "stream {:?} has neither names nor settings", stream);
  }
  ArchiveManifest manifest{stream, snapshot->stream};
  uint64_t version_count = 0;
  for (NameState& name : snapshot->names) {
    for (const VersionRange range : name.live_versions.ListRanges())
      version_count += range.last - range.first + 1;
    manifest.names.push_back({std::move(name)});
  }
  const auto writer = ArchiveWriter::Create(options.path);
  ROSTRUM_RETURN_IF_ERROR(writer);
  StreamCopier copier(client, options, version_count);
  Result<ArchiveProgress> progress = copier.CopyNames(manifest.names.size(), [&](size_t index) {
    return copier.ExportName(manifest.names[index], **writer);
  });
  ROSTRUM_RETURN_IF_ERROR(progress);
  ROSTRUM_RETURN_IF_ERROR((*writer)->Finish(manifest));
  progress->lost_shard_count = snapshot->lost_shard_count;
  return progress;
}

Result<ArchiveProgress> ImportStream(Client& client, const ArchiveOptions& options) {
  const Result<ArchiveReader> reader = ArchiveReader::Open(options.path);
  ROSTRUM_RETURN_IF_ERROR(reader);
  const ArchiveManifest& manifest = reader->manifest();
  const std::string& stream = manifest.stream_name;
  const Result<StreamSnapshot> existing = ReadStreamSnapshot(client, stream, options.call);
  ROSTRUM_RETURN_IF_ERROR(existing);
  if (!existing->names.empty()) {
    return MakeError(ErrorCode::kAlreadyExists,
                     "stream {:?} already has {} names; `rostrum stream delete` removes them",
                     stream, existing->names.size());
  }
  ROSTRUM_RETURN_IF_ERROR(RestoreSettings(client, stream, manifest.stream, options.call));

  uint64_t version_count = 0;
  for (const ArchivedName& name : manifest.names) version_count += name.versions.size();
  StreamCopier copier(client, options, version_count);
  Result<ArchiveProgress> progress = copier.CopyNames(manifest.names.size(), [&](size_t index) {
    return copier.ImportName(manifest.names[index], *reader, existing->epoch);
  });
  if (!progress.ok()) {
    return MakeError(progress.code(),
                     "{}\nStream {:?} is incomplete; delete it before the next import.",
                     progress.status().message(), stream);
  }
  if (manifest.stream.state == StreamState::kClosed)
    ROSTRUM_RETURN_IF_ERROR(client.CloseStream(stream, options.call));
  return progress;
}

}  // namespace rostrum
