#include "archive/archive_task.h"

#include <fcntl.h>

#include <mutex>
#include <set>

#include "archive/checkpoint_directory.h"
#include "archive/name_restore.h"
#include "base/errors.h"
#include "base/parallel.h"
#include "client/client_impl.h"
#include "client/name_states.h"
#include "protocol/archive_worker_messages.h"

namespace rostrum {
namespace {

Result<ArchiveTaskResult> RunTask(Client& client, const SaveTask& task,
                                  const CheckpointDirectory& directory,
                                  const ArchiveOptions& options) {
  BackgroundWriter background([&] {
    const Result<bool> is_busy = client::NameStateAccess::GetImpl(client).Call(
        session::IsLinkBusyRequest(), CallOptions{std::chrono::seconds(1)});
    return is_busy.ok() && *is_busy;
  });
  PackWriter packs(directory, options.yields_link ? &background : nullptr);
  ArchiveTaskResult result;
  result.locations.resize(task.versions.size());
  result.status =
      ReadCutVersions(client, task.versions, options, [&](size_t index, const Object& object) {
        ArchivedVersion version;
        Status status = packs.AppendObject(object, version);
        if (status.ok()) result.locations[index] = {version.pack, version.offset};
        return status;
      });
  // The next cut keeps the objects that were written.
  if (result.status.code() != ErrorCode::kRetired && result.status.code() != ErrorCode::kLost)
    ROSTRUM_RETURN_IF_ERROR(result.status);
  ROSTRUM_RETURN_IF_ERROR(packs.FinishPacks());
  for (const std::optional<PackLocation>& location : result.locations) {
    if (!location || result.pack_sizes.contains(location->pack)) continue;
    const Result<uint64_t> size = directory.GetPackSize(location->pack);
    ROSTRUM_RETURN_IF_ERROR(size);
    result.pack_sizes.emplace(location->pack, *size);
  }
  return result;
}

Result<ArchiveTaskResult> RunTask(Client& /*client*/, const VerifyTask& task,
                                  const CheckpointDirectory& directory,
                                  const ArchiveOptions& options) {
  std::set<PackId> packs;
  for (const ArchivedVersion& version : task.versions) packs.insert(version.pack);
  for (const PackId pack : packs) directory.EvictPackFromPageCache(pack);
  PackReader reader(directory);
  std::mutex mutex;
  ArchiveTaskResult result;
  const auto verify_version = [&](size_t index) {
    Bytes buffer;
    const Result<Payload> payload = reader.ReadPayload(task.versions[index], buffer);
    if (!payload.ok()) {
      const std::lock_guard lock(mutex);
      result.damaged_packs.emplace(task.versions[index].pack, payload.status().message());
    }
    return CheckNotInterrupted(options);
  };
  ROSTRUM_RETURN_IF_ERROR(
      RunUntilFirstError(task.versions.size(), options.thread_count, verify_version));
  return result;
}

Result<ArchiveTaskResult> RunTask(Client& client, const RestoreTask& task,
                                  const CheckpointDirectory& directory,
                                  const ArchiveOptions& options) {
  PackReader packs(directory);
  std::vector<NamePart> parts;
  parts.reserve(task.parts.size());
  for (const RestoreTask::Part& part : task.parts) {
    if (part.begin_index > part.end_index || part.end_index > part.name.versions.size()) {
      return MakeError(ErrorCode::kInvalidArgument, "the part [{}, {}) exceeds {} versions",
                       part.begin_index, part.end_index, part.name.versions.size());
    }
    parts.push_back({&part.name, part.begin_index, part.end_index});
  }
  ROSTRUM_RETURN_IF_ERROR(
      RestoreNameParts(client, parts, task.call_epoch,
                       task.is_repeat ? RestoreOverlap::kLikely : RestoreOverlap::kPossible,
                       std::bind_front(&PackReader::ReadPayload, &packs), options,
                       [&](uint64_t /*size*/) { return CheckNotInterrupted(options); }));
  return ArchiveTaskResult();
}

}  // namespace

Result<ArchiveTaskResult> RunArchiveTask(Client& client, const ArchiveTask& task,
                                         const CheckpointDirectory& directory,
                                         const ArchiveOptions& options) {
  return std::visit([&](const auto& kind) { return RunTask(client, kind, directory, options); },
                    task);
}

Result<ArchiveTaskResult> RunArchiveWorker(const ConnectOptions& connect,
                                           const ArchiveWorkerInput& input, bool yields_link) {
  const ArchiveOptions options{.path = input.directory,
                               .thread_count = input.thread_count,
                               .yields_link = yields_link,
                               .call = {input.request_timeout}};
  const Result<CheckpointDirectory> directory = CheckpointDirectory::Open(options.path);
  if (!directory.ok()) return Status(ErrorCode::kNotFound, directory.status().message());
  // Unlike stat(2), open(2) makes an NFS client ask the server.
  const Result<FileDescriptor> marker = directory->OpenEntry(input.marker_name, O_RDONLY);
  if (!marker.ok()) return Status(ErrorCode::kNotFound, marker.status().message());
  Result<Client> client = Client::Connect(connect, options.call);
  ROSTRUM_RETURN_IF_ERROR(client);
  return RunArchiveTask(*client, input.task, *directory, options);
}

}  // namespace rostrum
