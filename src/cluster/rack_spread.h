#pragma once

#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <string_view>
#include <vector>

#include "cluster/cluster_view.h"

namespace rostrum {

// Spreads a version's replicas over racks in a space that has too few of them to make the rack its
// failure domain. It is a preference, which no commit checks.
class RackSpread {
 public:
  using NodeList = boost::container::small_vector<NodeId, 4>;
  // Valid until the view changes.
  using RackList = std::vector<std::string_view>;

  explicit RackSpread(const ClusterView& view) : view_(view) {}

  // False if no placement is preferred to another.
  bool IsActive();
  // Returns the racks that the next replica should avoid, given the `holders` of the others.
  RackList ListAvoidedRacks(const NodeList& holders);
  bool IsOutsideRacks(NodeId node, const RackList& racks) const;

 private:
  size_t CountUsableRacks() const;

  const ClusterView& view_;
  Epoch counted_epoch_{};
  size_t rack_count_ = 0;
};

}  // namespace rostrum
