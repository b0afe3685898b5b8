#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <cstddef>
#include <optional>
#include <type_traits>
#include <vector>

#include "base/hash.h"

namespace rostrum {

// Finds a row by a unique key. It stores only ids, about 8 bytes for each, and reads the keys from
// the rows, so a row's key must not change while it is indexed.
template <typename Id, typename GetKey>
class HashIndex {
  using Key = std::invoke_result_t<GetKey, Id>;

 public:
  explicit HashIndex(GetKey get_key)
      : traits_{get_key}, partitions_(kPartitionCount, Partition(0, traits_, traits_)) {}

  std::optional<Id> FindId(Key key) const {
    const Partition& partition = partitions_[GetPartitionIndex(key)];
    const auto entry = partition.find(key);
    return entry == partition.end() ? std::nullopt : std::optional(*entry);
  }

  // Returns false if an id with the same key is present.
  bool InsertId(Id id) { return partitions_[GetPartitionIndex(id)].insert(id).second; }
  // Inserts `id`, and erases any other id with its key.
  void ReplaceId(Id id) {
    Partition& partition = partitions_[GetPartitionIndex(id)];
    partition.erase(id);
    partition.insert(id);
  }
  // Erases whichever id has the key of `id`.
  void EraseId(Id id) { partitions_[GetPartitionIndex(id)].erase(id); }

 private:
  // Growing one partition rehashes only its share of the rows, so it does not stall commits.
  static constexpr size_t kPartitionCount = 512;

  // Hashes and compares ids and keys.
  struct KeyTraits {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)

    Key ToKey(Id id) const { return get_key(id); }
    static Key ToKey(Key key) { return key; }
    size_t operator()(auto value) const { return boost::hash<Key>()(ToKey(value)); }
    bool operator()(auto left, auto right) const { return ToKey(left) == ToKey(right); }

    GetKey get_key;
  };
  using Partition = boost::unordered_flat_set<Id, KeyTraits, KeyTraits>;

  size_t GetPartitionIndex(auto value) const { return MixBits(traits_(value)) % kPartitionCount; }

  KeyTraits traits_;
  std::vector<Partition> partitions_;
};

}  // namespace rostrum
