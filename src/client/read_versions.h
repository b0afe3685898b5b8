#pragma once

#include <cstdint>
#include <mutex>
#include <set>
#include <string_view>
#include <utility>

#include "protocol/records.h"

namespace rostrum::client {

// The versions that a client has most recently read, and has not seen as lost since. Thread-safe.
class ReadVersions {
 public:
  void RecordRead(std::string_view name, Version version);
  void ForgetVersions(std::string_view name, Version first_version, Version last_version);
  // Forgets every version of `name` that `selector` can have matched.
  void ForgetSelection(std::string_view name, const VersionSelector& selector);
  bool HasVersion(std::string_view name, Version version) const;

 private:
  using KeySet = std::set<std::pair<uint64_t, Version>>;  // With a hash of the name.

  mutable std::mutex mutex_;
  KeySet recent_keys_;
  KeySet older_keys_;
};

}  // namespace rostrum::client
