#include "client/steps/box_index.h"

#include <algorithm>
#include <span>
#include <utility>

namespace rostrum::client {
namespace {

constexpr size_t kMaxLeafEntryCount = 8;

bool Intersects(const IndexBox& first, const IndexBox& second) {
  return std::ranges::equal(first, second, [](IndexInterval left, IndexInterval right) {
    return std::max(left.begin, right.begin) < std::min(left.end, right.end);
  });
}

}  // namespace

BoxIndex::BoxIndex(std::vector<IndexBox> boxes) {
  entries_.reserve(boxes.size());
  for (size_t index = 0; index < boxes.size(); ++index)
    entries_.push_back({std::move(boxes[index]), index});
  if (!entries_.empty()) AddSubtree(0, entries_.size());
}

void BoxIndex::AddSubtree(size_t begin, size_t end) {
  const std::span<Entry> entries = std::span(entries_).subspan(begin, end - begin);
  IndexBox bounds = entries.front().box;
  // The entries are divided along the axis on which their starts differ most.
  size_t split_axis = 0;
  uint64_t max_spread = 0;
  for (size_t axis = 0; axis < bounds.size(); ++axis) {
    uint64_t last_begin = 0;
    for (const Entry& entry : entries) {
      bounds[axis] = {std::min(bounds[axis].begin, entry.box[axis].begin),
                      std::max(bounds[axis].end, entry.box[axis].end)};
      last_begin = std::max(last_begin, entry.box[axis].begin);
    }
    if (last_begin - bounds[axis].begin <= max_spread) continue;
    max_spread = last_begin - bounds[axis].begin;
    split_axis = axis;
  }
  const size_t node_index = nodes_.size();
  nodes_.push_back({std::move(bounds), begin, end});
  if (entries.size() > kMaxLeafEntryCount && max_spread > 0) {
    const auto middle = entries.begin() + std::ssize(entries) / 2;
    std::ranges::nth_element(entries, middle, {},
                             [&](const Entry& entry) { return entry.box[split_axis].begin; });
    AddSubtree(begin, begin + entries.size() / 2);
    AddSubtree(begin + entries.size() / 2, end);
  }
  nodes_[node_index].next_node = nodes_.size();
}

std::vector<size_t> BoxIndex::FindIntersections(const IndexBox& box) const {
  std::vector<size_t> indexes;
  for (size_t node_index = 0; node_index < nodes_.size();) {
    const TreeNode& node = nodes_[node_index];
    if (!Intersects(node.bounds, box)) {
      node_index = node.next_node;
      continue;
    }
    const bool is_leaf = node.next_node == ++node_index;
    for (size_t entry = node.begin; is_leaf && entry < node.end; ++entry) {
      if (Intersects(entries_[entry].box, box)) indexes.push_back(entries_[entry].index);
    }
  }
  std::ranges::sort(indexes);
  return indexes;
}

}  // namespace rostrum::client
