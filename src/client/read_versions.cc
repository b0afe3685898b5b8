#include "client/read_versions.h"

#include <functional>
#include <limits>

namespace rostrum::client {
namespace {

constexpr size_t kMinRememberedReadCount = 16384;

std::pair<uint64_t, Version> MakeKey(std::string_view name, Version version) {
  return {std::hash<std::string_view>()(name), version};
}

}  // namespace

void ReadVersions::RecordRead(std::string_view name, Version version, ObjectId object) {
  const std::lock_guard lock(mutex_);
  if (recent_objects_.size() == kMinRememberedReadCount)
    older_objects_ = std::exchange(recent_objects_, {});
  recent_objects_[MakeKey(name, version)] = object;
}

void ReadVersions::ForgetVersions(std::string_view name, Version first_version,
                                  Version last_version) {
  const auto first_key = MakeKey(name, first_version);
  const auto last_key = MakeKey(name, last_version);
  const std::lock_guard lock(mutex_);
  for (ObjectMap* objects : {&recent_objects_, &older_objects_}) {
    if (first_version == last_version) {
      objects->erase(first_key);
      continue;
    }
    boost::unordered::erase_if(*objects, [&](const auto& entry) {
      return entry.first >= first_key && entry.first <= last_key;
    });
  }
}

void ReadVersions::ForgetSelection(std::string_view name, const VersionSelector& selector) {
  ForgetVersions(name, selector.version.value_or(0),
                 selector.version.value_or(std::numeric_limits<Version>::max()));
}

std::optional<ObjectId> ReadVersions::FindObject(std::string_view name, Version version) const {
  const std::lock_guard lock(mutex_);
  const auto key = MakeKey(name, version);
  const ObjectMap& objects = recent_objects_.contains(key) ? recent_objects_ : older_objects_;
  return objects.contains(key) ? std::optional(objects.at(key)) : std::nullopt;
}

}  // namespace rostrum::client
