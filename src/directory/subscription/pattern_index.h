#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace rostrum {

// Finds the subscriptions that match a name with one lookup per distinct prefix length.
class PatternIndex {
 public:
  using Matches = boost::container::flat_set<SubscriptionId>;

  // Returns true if no subscription had `pattern` before.
  bool AddPattern(std::string_view pattern, SubscriptionId subscription);
  void RemovePattern(std::string_view pattern, SubscriptionId subscription);
  Matches FindMatches(std::string_view name) const;

 private:
  using Table = std::map<std::string, Matches, std::less<>>;

  Table names_;
  boost::container::flat_map<size_t, Table> prefixes_by_length_;
};

}  // namespace rostrum
