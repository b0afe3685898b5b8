#include "archive/object_reading.h"

#include <vector>

#include "base/errors.h"
#include "base/parallel.h"
#include "client/client_impl.h"
#include "client/get/object_loader.h"
#include "client/name_states.h"
#include "protocol/batch_messages.h"

namespace rostrum {
namespace {

// It finds the object also after its version has retired.
Result<Object> ReadPinnedObject(Client& client, const CutVersion& version,
                                const ArchiveOptions& options) {
  client::CallContext call(options.call);
  call.ExemptTransfers();
  Result<Object> object =
      client::GetObject(*client::NameStateAccess::GetImpl(client).GetSession(), version.name,
                        {.selector = {version.version}}, call, version.object);
  // With `skip_lost`, the next cut omits the version.
  if (object.code() == ErrorCode::kRetired ||
      (object.code() == ErrorCode::kLost && options.skip_lost)) {
    return MakeError(ErrorCode::kRetired, "version {} of {:?} was deleted before it was copied",
                     version.version, version.name);
  }
  if (!object.ok() || object->info.checksum == version.checksum) return object;
  return MakeError(ErrorCode::kCorruption, "version {} of {:?} has another checksum than the cut",
                   version.version, version.name);
}

// Returns a result for each version. An error only calls for ReadPinnedObject.
Result<std::vector<Result<Object>>> ReadLiveObjects(Client& client,
                                                    std::span<const CutVersion> versions,
                                                    const ArchiveOptions& options) {
  std::vector<VersionKey> keys;
  keys.reserve(versions.size());
  for (const CutVersion& version : versions) keys.push_back({version.name, {version.version}});
  return client.GetMany(keys, {.extends_timeout = true}, options.call);
}

}  // namespace

Status ReadCutVersions(Client& client, std::span<const CutVersion> versions,
                       const ArchiveOptions& options,
                       const std::function<Status(size_t, const Object&)>& consume) {
  // A group is a large object, or consecutive small ones.
  std::vector<std::span<const CutVersion>> groups;
  for (const CutVersion& version : versions) {
    if (groups.empty() || groups.back().size() == kMaxKeysPerBatch ||
        std::max(version.size, groups.back().back().size) > kMaxInlineBytes) {
      groups.emplace_back(&version, 1);
    } else {
      groups.back() = {groups.back().data(), groups.back().size() + 1};
    }
  }
  return RunUntilFirstError(groups.size(), options.thread_count, [&](size_t index) -> Status {
    const std::span<const CutVersion> group = groups[index];
    Result<std::vector<Result<Object>>> objects = Status(ErrorCode::kNotFound, "not read");
    if (group.size() > 1) objects = ReadLiveObjects(client, group, options);
    for (size_t position = 0; position < group.size(); ++position) {
      ROSTRUM_RETURN_IF_ERROR(CheckNotInterrupted(options));
      const CutVersion& version = group[position];
      // After a deletion of its stream, the number can belong to other bytes.
      const bool is_read = objects.ok() && (*objects)[position].ok() &&
                           (*objects)[position]->info.checksum == version.checksum &&
                           (*objects)[position]->info.size == version.size;
      const Result<Object> object =
          is_read ? std::move((*objects)[position]) : ReadPinnedObject(client, version, options);
      ROSTRUM_RETURN_IF_ERROR(object);
      ROSTRUM_RETURN_IF_ERROR(consume(&version - versions.data(), *object));
    }
    return {};
  });
}

}  // namespace rostrum
