#include "directory/state/parked_versions.h"

#include "base/errors.h"

namespace rostrum {
namespace {

// The table is a part of the snapshot's header, and an entry may visit all of it (I13).
constexpr size_t kMaxParkedVersionCount = 1024;

}  // namespace

Result<EmptyReply> ParkedVersions::Apply(const ParkVersionRequest& request, const ClusterMap& map) {
  const ParkedVersion& parked = request.parked;
  Key key{parked.group, parked.name, parked.version};
  const std::optional<Duration> commit_time = FindCommitTime(key);
  if (!commit_time || map.MayBeDeletedAfter(parked.name, request.call_epoch)) return EmptyReply{};
  if (table_.size() >= kMaxParkedVersionCount) {
    std::erase_if(table_, [this](const Table::value_type& entry) { return !IsCurrent(entry); });
  }
  if (table_.size() >= kMaxParkedVersionCount) {
    return MakeError(ErrorCode::kBackpressure, "the shard has logged {} parked versions already",
                     kMaxParkedVersionCount);
  }
  table_[std::move(key)] = {*commit_time, parked.delivery_count};
  return EmptyReply{};
}

Result<uint64_t> ParkedVersions::Apply(const RetryParkedRequest& request) {
  uint64_t released_count = 0;
  std::erase_if(table_, [&](const Table::value_type& entry) {
    const auto& [group, name, version] = entry.first;
    const bool is_match = group == request.group && (request.name.empty() || name == request.name);
    if (is_match && IsCurrent(entry)) ++released_count;
    return is_match;
  });
  return released_count;
}

std::vector<ParkedVersion> ParkedVersions::ListVersions() const {
  std::vector<ParkedVersion> versions;
  for (const Table::value_type& entry : table_) {
    const auto& [group, name, version] = entry.first;
    if (IsCurrent(entry)) versions.push_back({group, name, version, entry.second.delivery_count});
  }
  return versions;
}

std::optional<Duration> ParkedVersions::FindCommitTime(const Key& key) const {
  const auto& [group, name, version] = key;
  const std::optional<NameId> id = catalog_.FindName(name);
  if (!id || catalog_.GetName(*id).HasConsumed(group, version)) return std::nullopt;
  const std::span<const VersionId> ids = catalog_.GetVersions(*id, {version, version});
  if (ids.empty()) return std::nullopt;
  return catalog_.GetVersion(ids.front()).commit_time;
}

}  // namespace rostrum
