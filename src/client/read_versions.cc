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

void ReadVersions::RecordRead(std::string_view name, Version version) {
  const std::lock_guard lock(mutex_);
  if (recent_keys_.size() == kMinRememberedReadCount) older_keys_ = std::exchange(recent_keys_, {});
  recent_keys_.insert(MakeKey(name, version));
}

void ReadVersions::ForgetVersions(std::string_view name, Version first_version,
                                  Version last_version) {
  const std::lock_guard lock(mutex_);
  for (KeySet* keys : {&recent_keys_, &older_keys_}) {
    keys->erase(keys->lower_bound(MakeKey(name, first_version)),
                keys->upper_bound(MakeKey(name, last_version)));
  }
}

void ReadVersions::ForgetSelection(std::string_view name, const VersionSelector& selector) {
  ForgetVersions(name, selector.version.value_or(0),
                 selector.version.value_or(std::numeric_limits<Version>::max()));
}

bool ReadVersions::HasVersion(std::string_view name, Version version) const {
  const std::lock_guard lock(mutex_);
  const auto key = MakeKey(name, version);
  return recent_keys_.contains(key) || older_keys_.contains(key);
}

}  // namespace rostrum::client
