#include "archive/name_restore.h"

#include <algorithm>
#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/parallel.h"
#include "client/name_states.h"

namespace rostrum {
namespace {

constexpr size_t kMaxPendingPutsPerName = 64;

bool HasLargeObject(const NamePart& part) {
  return std::ranges::any_of(part.GetVersions(),
                             [](const auto& version) { return version.size > kMaxInlineBytes; });
}

// Returns the versions that each group has acknowledged as lost, without those that returned in
// time to be copied. The group has yet to receive these.
std::map<std::string, VersionSet> ListOmittedSkippedVersions(const ArchivedName& name) {
  std::map<std::string, VersionSet> groups = name.state.skipped_versions;
  for (auto& [group, versions] : groups) {
    for (const ArchivedVersion& version : name.versions) {
      if (versions.Contains(version.version)) versions.Erase(version.version);
    }
  }
  return groups;
}

struct NameRestorer {
  using PendingPuts = std::deque<std::pair<PutFuture, const ArchivedVersion*>>;

  Status RestoreParts(std::span<const NamePart> parts, size_t thread_count) const {
    return RunUntilFirstError(parts.size(), thread_count,
                              [&](size_t index) { return RestorePart(parts[index]); });
  }

  Status RestorePart(const NamePart& part) const {
    const ArchivedName& name = *part.name;
    RestoreNameRequest restore{.name = name.state.name, .call_epoch = call_epoch};
    if (part.begin_index > 0)
      restore.expected_version = name.versions[part.begin_index - 1].version;
    Bytes buffer;
    PendingPuts puts;
    bool may_exist = overlap == RestoreOverlap::kLikely;
    for (const ArchivedVersion& version : part.GetVersions()) {
      // A second put would need capacity that a full space lacks.
      may_exist = may_exist && IsRestored(restore.name, version);
      restore.latest_version = version.version - 1;
      if (!may_exist) ROSTRUM_RETURN_IF_ERROR(StartPut(restore, version, buffer, puts));
      restore.expected_version = version.version;
    }
    ROSTRUM_RETURN_IF_ERROR(AwaitPuts(restore.name, puts, 0));
    if (part.end_index < name.versions.size()) return {};

    restore.latest_version = name.state.latest_version;
    restore.history = name.state.history;
    ROSTRUM_RETURN_IF_ERROR(client::NameStateAccess::RestoreName(client, restore, options.call));
    ROSTRUM_RETURN_IF_ERROR(AckVersions(restore.name, name.state.acknowledgements));
    return AckVersions(restore.name, ListOmittedSkippedVersions(name));  // They are now retired.
  }

  bool IsRestored(const std::string& name, const ArchivedVersion& version) const {
    if (overlap == RestoreOverlap::kNone) return false;
    const Result<VersionInfo> info = client.Stat(name, {.version = version.version}, options.call);
    // Only the name's last part lets versions retire.
    return info.ok() ? info->checksum == version.checksum : info.code() == ErrorCode::kRetired;
  }

  Status AckVersions(const std::string& name,
                     const std::map<std::string, VersionSet>& groups) const {
    for (const auto& [group, versions] : groups) {
      for (const VersionRange range : versions.ListRanges()) {
        ROSTRUM_RETURN_IF_ERROR(client::NameStateAccess::AckRange(client, name, group, range,
                                                                  call_epoch, options.call));
      }
    }
    return {};
  }

  // `gap` has the version numbers that precede `version`.
  Status StartPut(const RestoreNameRequest& gap, const ArchivedVersion& version, Bytes& buffer,
                  PendingPuts& puts) const {
    const bool follows_gap = gap.latest_version != gap.expected_version;
    ROSTRUM_RETURN_IF_ERROR(AwaitPuts(gap.name, puts, follows_gap ? 0 : kMaxPendingPutsPerName));
    if (follows_gap) {
      const Status status = client::NameStateAccess::RestoreName(client, gap, options.call);
      if (!status.ok()) return IsRestored(gap.name, version) ? Status() : status;
    }
    const Result<Payload> payload = read_payload(version, buffer);
    ROSTRUM_RETURN_IF_ERROR(payload);
    Result<PutFuture> put = client::NameStateAccess::RestoreVersion(
        client, gap.name, *payload, version.version, version.metadata, options.call);
    if (!put.ok()) return IsRestored(gap.name, version) ? Status() : put.status();
    puts.emplace_back(*std::move(put), &version);
    // A queue of large puts would outlast their timeouts.
    return version.size > kMaxInlineBytes ? AwaitPuts(gap.name, puts, 0) : Status();
  }

  Status AwaitPuts(const std::string& name, PendingPuts& puts, size_t max_pending_count) const {
    for (; puts.size() > max_pending_count; puts.pop_front()) {
      const auto& [put, version] = puts.front();
      const Result<VersionInfo> info = put.Wait({kNoTimeout, options.call.is_interrupted});
      if (!info.ok() && !IsRestored(name, *version)) return info.status();
      if (info.ok() && info->version != version->version) {
        return MakeError(ErrorCode::kAlreadyExists, "another client put {:?} during the import",
                         name);
      }
      ROSTRUM_RETURN_IF_ERROR(count_version(version->size));
    }
    return {};
  }

  Client& client;
  Epoch call_epoch{};
  RestoreOverlap overlap = RestoreOverlap::kNone;
  const PayloadReader& read_payload;
  const ArchiveOptions& options;
  const VersionCounter& count_version;
};

}  // namespace

Status RestoreNameParts(Client& client, std::span<const NamePart> parts, Epoch call_epoch,
                        RestoreOverlap overlap, const PayloadReader& read_payload,
                        const ArchiveOptions& options, const VersionCounter& count_version) {
  const NameRestorer restorer{client, call_epoch, overlap, read_payload, options, count_version};
  std::vector<NamePart> sorted_parts(parts.begin(), parts.end());
  const auto small_parts = std::ranges::stable_partition(sorted_parts, HasLargeObject);
  ROSTRUM_RETURN_IF_ERROR(
      restorer.RestoreParts({sorted_parts.begin(), small_parts.begin()}, options.thread_count));
  return restorer.RestoreParts(small_parts, options.GetSmallObjectThreadCount());
}

}  // namespace rostrum
