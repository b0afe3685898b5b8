#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string_view>
#include <utility>

#include "protocol/records.h"

namespace rostrum::client {

// The versions that a client has most recently read, and has not seen as lost since. Thread-safe.
class ReadVersions {
 public:
  void RecordRead(std::string_view name, Version version, ObjectId object);
  void ForgetVersions(std::string_view name, Version first_version, Version last_version);
  // Forgets every version of `name` that `selector` can have matched.
  void ForgetSelection(std::string_view name, const VersionSelector& selector);
  // A recreated stream reuses names and numbers, so only the object identifies what was read.
  std::optional<ObjectId> FindObject(std::string_view name, Version version) const;

 private:
  using ObjectMap = boost::unordered_flat_map<std::pair<uint64_t, Version>,
                                              ObjectId>;  // With a hash of the name.

  mutable std::mutex mutex_;
  ObjectMap recent_objects_;
  ObjectMap older_objects_;
};

}  // namespace rostrum::client
