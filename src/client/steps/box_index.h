// Finds the boxes that intersect a given one, without visiting the others.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace rostrum::client {

struct IndexInterval {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// One interval for each axis.
using IndexBox = std::vector<IndexInterval>;

// A bounding volume hierarchy. All boxes, those of queries included, have the same axis count.
class BoxIndex {
 public:
  BoxIndex() = default;
  explicit BoxIndex(std::vector<IndexBox> boxes);

  // Returns increasing indexes into the constructor's `boxes`. An empty box intersects nothing.
  std::vector<size_t> FindIntersections(const IndexBox& box) const;

 private:
  struct Entry {
    IndexBox box;
    size_t index = 0;
  };
  struct TreeNode {
    IndexBox bounds;
    size_t begin = 0;  // In `entries_`.
    size_t end = 0;
    size_t next_node = 0;  // The first node after its descendants.
  };

  void AddSubtree(size_t begin, size_t end);

  std::vector<Entry> entries_;
  std::vector<TreeNode> nodes_;  // In preorder.
};

}  // namespace rostrum::client
