#include "directory/state/returned_versions.h"

#include "protocol/names.h"

namespace rostrum {

std::optional<Version> ReturnedVersions::FindNext(NameId name, std::string_view group,
                                                  Version position) const {
  const auto entry = versions_.upper_bound(std::tuple(name, group, position));
  if (entry == versions_.end()) return std::nullopt;
  const auto& [next_name, next_group, version] = *entry;
  return next_name == name && next_group == group ? std::optional(version) : std::nullopt;
}

StreamUsage ReturnedVersions::GetUsage(const std::string& stream, const std::string& group) const {
  const auto entry = usages_.find({stream, group});
  return entry == usages_.end() ? StreamUsage() : entry->second;
}

void ReturnedVersions::SetReturned(const NameRow& name, const VersionRow& version,
                                   const std::string& group, bool is_returned) {
  const std::tuple key(version.name, group, version.version);
  const bool has_changed = is_returned ? versions_.insert(key).second : versions_.erase(key) > 0;
  if (!has_changed) return;
  if (is_returned) changed_names_.emplace_back(name.name());
  const int64_t delta = is_returned ? 1 : -1;
  const auto usage = usages_.try_emplace({std::string(GetStreamName(name.name())), group}).first;
  usage->second.version_count += delta;
  usage->second.byte_count += delta * version.size;
  if (usage->second.version_count == 0) usages_.erase(usage);
}

}  // namespace rostrum
