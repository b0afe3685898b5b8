#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "directory/state/catalog_rows.h"
#include "protocol/directory_messages.h"

namespace rostrum {

// An index of the readable versions that a group has acknowledged only as lost. They are due to
// that group again.
class ReturnedVersions {
 public:
  // Returns the lowest one above `position`.
  std::optional<Version> FindNext(NameId name, std::string_view group, Version position) const;
  StreamUsage GetUsage(const std::string& stream, const std::string& group) const;

  void SetReturned(const NameRow& name, const VersionRow& version, const std::string& group,
                   bool is_returned);
  // Returns the names that have gained such a version since the last call.
  std::vector<std::string> TakeChangedNames() { return std::exchange(changed_names_, {}); }

 private:
  std::set<std::tuple<NameId, std::string, Version>, std::less<>> versions_;
  std::map<std::pair<std::string, std::string>, StreamUsage> usages_;  // By stream and group.
  std::vector<std::string> changed_names_;
};

}  // namespace rostrum
