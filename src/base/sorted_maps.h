#pragma once

namespace rostrum {

// Calls `visit(key, old_value, new_value)` for each key of two maps with the same order, in one
// pass. The values are pointers, of which one is null if only the other map has the key.
template <typename Map>
void VisitEntryPairs(const Map& old_map, const Map& new_map, const auto& visit) {
  const typename Map::mapped_type* const absent = nullptr;
  auto old_entry = old_map.begin();
  for (const auto& [key, value] : new_map) {
    for (; old_entry != old_map.end() && old_entry->first < key; ++old_entry)
      visit(old_entry->first, &old_entry->second, absent);
    const bool is_old = old_entry != old_map.end() && old_entry->first == key;
    visit(key, is_old ? &(old_entry++)->second : absent, &value);
  }
  for (; old_entry != old_map.end(); ++old_entry)
    visit(old_entry->first, &old_entry->second, absent);
}

}  // namespace rostrum
