#include "directory/subscription/pattern_index.h"

#include "protocol/names.h"

namespace rostrum {

bool PatternIndex::AddPattern(std::string_view pattern, SubscriptionId subscription) {
  const std::string_view prefix = GetPatternPrefix(pattern);
  Table& table = prefix == pattern ? names_ : prefixes_by_length_[prefix.size()];
  const auto [entry, is_new] = table.try_emplace(std::string(prefix));
  entry->second.insert(subscription);
  return is_new;
}

void PatternIndex::RemovePattern(std::string_view pattern, SubscriptionId subscription) {
  const std::string_view prefix = GetPatternPrefix(pattern);
  Table& table = prefix == pattern ? names_ : prefixes_by_length_[prefix.size()];
  if (const auto entry = table.find(prefix); entry != table.end()) {
    entry->second.erase(subscription);
    if (entry->second.empty()) table.erase(entry);
  }
  if (prefix != pattern && table.empty()) prefixes_by_length_.erase(prefix.size());
}

PatternIndex::Matches PatternIndex::FindMatches(std::string_view name) const {
  Matches matches;
  const auto add_matches = [&](const Table& table, std::string_view key) {
    const auto entry = table.find(key);
    if (entry == table.end()) return;
    matches.insert(boost::container::ordered_unique_range, entry->second.begin(),
                   entry->second.end());
  };
  add_matches(names_, name);
  for (const auto& [length, table] : prefixes_by_length_) {
    add_matches(table, name.substr(0, length));
  }
  return matches;
}

}  // namespace rostrum
