#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <vector>

#include "base/hash.h"

namespace rostrum {

// A hash map for millions of entries on an event loop. Growth rehashes one partition at a time, so
// no insertion pauses for long, and the map never needs its memory twice. An insertion invalidates
// pointers to values.
template <typename Key, typename Value>
class PartitionedMap {
 public:
  static constexpr size_t kPartitionCount = 256;

  size_t size() const { return size_; }

  void VisitEntries(auto visit) const {
    for (const auto& partition : partitions_) {
      for (const auto& [key, value] : partition) visit(key, value);
    }
  }

  void AppendKeys(size_t partition_index, std::vector<Key>& keys) const {
    for (const auto& [key, value] : partitions_[partition_index]) keys.push_back(key);
  }

  // These return null if `key` is absent.
  Value* FindValue(const Key& key) { return FindInPartitions(partitions_, key); }
  const Value* FindValue(const Key& key) const { return FindInPartitions(partitions_, key); }

  // Inserts a default value if `key` is absent.
  Value& operator[](const Key& key) {
    const auto [entry, is_new] = partitions_[GetPartitionIndex(key)].try_emplace(key);
    if (is_new) ++size_;
    return entry->second;
  }

  void EraseKey(const Key& key) { size_ -= partitions_[GetPartitionIndex(key)].erase(key); }

 private:
  using Partitions = std::vector<boost::unordered_flat_map<Key, Value>>;

  static size_t GetPartitionIndex(const Key& key) {
    return MixBits(boost::hash<Key>()(key)) % kPartitionCount;
  }

  static auto* FindInPartitions(auto& partitions, const Key& key) {
    auto& partition = partitions[GetPartitionIndex(key)];
    const auto entry = partition.find(key);
    return entry == partition.end() ? nullptr : &entry->second;
  }

  Partitions partitions_ = Partitions(kPartitionCount);
  size_t size_ = 0;
};

}  // namespace rostrum
