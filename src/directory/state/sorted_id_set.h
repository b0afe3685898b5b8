#pragma once

#include <algorithm>
#include <cstddef>
#include <functional>
#include <iterator>
#include <tuple>
#include <utility>
#include <vector>

namespace rostrum {

// Row ids in the order of their keys, as a B-tree of two levels. An id takes about 6 bytes, where
// std::set needs 48, and growth never pauses as a rehash does.
template <typename Id, typename GetKey = std::identity>
class SortedIdSet {
 public:
  SortedIdSet() = default;
  explicit SortedIdSet(GetKey get_key) : get_key_(get_key) {}

  size_t size() const { return size_; }
  // Requires an id.
  Id GetLastId() const { return leaves_.back().last_id; }

  // Returns false if an id with the same key is present.
  bool InsertId(Id id) {
    if (leaves_.empty()) leaves_.push_back({id});
    auto [leaf, position] = FindLowerBound(leaves_, get_key_(id));
    if (position != leaf->ids.end() && get_key_(*position) == get_key_(id)) return false;
    if (std::ssize(leaf->ids) == kMaxLeafSize) {
      // Ascending insertions leave full leaves behind.
      SplitLeaf(leaf, position == leaf->ids.end() ? kMaxLeafSize - 1 : kMaxLeafSize / 2);
      std::tie(leaf, position) = FindLowerBound(leaves_, get_key_(id));
    }
    leaf->ids.insert(position, id);
    leaf->last_id = leaf->ids.back();
    ++size_;
    return true;
  }

  // Ignores an id that is absent.
  void EraseId(Id id) {
    if (leaves_.empty()) return;
    const auto [leaf, position] = FindLowerBound(leaves_, get_key_(id));
    if (position == leaf->ids.end() || *position != id) return;
    leaf->ids.erase(position);
    --size_;
    if (leaf->ids.empty()) {
      leaves_.erase(leaf);
      return;
    }
    leaf->last_id = leaf->ids.back();
    if (leaf->ids.size() <= leaf->ids.capacity() / 4) leaf->ids.shrink_to_fit();
  }

  // Moves the ids with keys from `min_key` up to, but excluding, `end_key` into a new set. The time
  // is proportional to the number of leaves.
  SortedIdSet ExtractRange(const auto& min_key, const auto& end_key) {
    const ptrdiff_t first_index = SplitBefore(min_key);
    const ptrdiff_t end_index = SplitBefore(end_key);
    const auto first = leaves_.begin() + first_index;
    const auto end = leaves_.begin() + end_index;
    SortedIdSet range(get_key_);
    std::move(first, end, std::back_inserter(range.leaves_));
    leaves_.erase(first, end);
    for (const Leaf& leaf : range.leaves_) range.size_ += leaf.ids.size();
    size_ -= range.size_;
    return range;
  }

  // Visits the ids whose key is at least `min_key`, until `visit` returns false. `visit` must not
  // change the set.
  void VisitIds(const auto& min_key, auto visit) const {
    if (leaves_.empty()) return;
    auto [leaf, position] = FindLowerBound(leaves_, min_key);
    while (std::all_of(position, leaf->ids.end(), std::ref(visit)) && ++leaf != leaves_.end()) {
      position = leaf->ids.begin();
    }
  }

 private:
  static constexpr ptrdiff_t kMaxLeafSize = 256;

  struct Leaf {
    Id last_id{};  // Saves the search a cache miss per leaf.
    std::vector<Id> ids;
  };

  // Returns a leaf and a position in it, which is the end only for the last leaf.
  auto FindLowerBound(auto& leaves, const auto& key) const {
    const auto is_below = [&](Id id) { return get_key_(id) < key; };
    const auto leaf =
        std::ranges::partition_point(leaves.begin(), leaves.end() - 1, is_below, &Leaf::last_id);
    return std::pair(leaf, is_below(leaf->last_id)
                               ? leaf->ids.end()
                               : std::ranges::partition_point(leaf->ids, is_below));
  }

  void SplitLeaf(typename std::vector<Leaf>::iterator leaf, ptrdiff_t kept_count) {
    Leaf upper_leaf{leaf->last_id, {leaf->ids.begin() + kept_count, leaf->ids.end()}};
    leaf->ids.resize(kept_count);
    leaf->last_id = leaf->ids.back();
    leaves_.insert(leaf + 1, std::move(upper_leaf));
  }

  // Makes the first id whose key is at least `key` start a leaf, and returns that leaf's index.
  ptrdiff_t SplitBefore(const auto& key) {
    if (leaves_.empty()) return 0;
    const auto [leaf, position] = FindLowerBound(leaves_, key);
    const ptrdiff_t index = leaf - leaves_.begin();
    if (position == leaf->ids.begin()) return index;
    if (position != leaf->ids.end()) SplitLeaf(leaf, position - leaf->ids.begin());
    return index + 1;
  }

  [[no_unique_address]] GetKey get_key_;
  std::vector<Leaf> leaves_;  // None is empty.
  size_t size_ = 0;
};

}  // namespace rostrum
