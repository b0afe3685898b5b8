#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>

#include "cluster/cluster_view.h"

namespace rostrum {

// Compares the bytes of standby replicas that this node has recently exchanged with each other
// failure domain. If a domain fails, this node is the only source of those bytes, and repair lasts
// as long as its busiest source needs.
class DomainBalance {
 public:
  explicit DomainBalance(const ClusterView& view) : view_(view) {}

  // This node and `peer` both store an object of `size` bytes.
  void RecordSharedObject(NodeId peer, uint64_t size);
  // Per node of `domain`, so that a small domain does not get as much as a large one. Only the
  // differences between domains are meaningful.
  uint64_t GetSharedBytes(DomainId domain) const;

 private:
  struct Domain {
    uint32_t node_count = 0;
    uint64_t shared_bytes = 0;
  };

  void CountNodes();

  const ClusterView& view_;
  Epoch counted_epoch_{};
  boost::container::flat_map<DomainId, Domain> domains_;
  // A domain counts as having at least this much, so that a new or recovered one does not attract
  // every replica until it has caught up.
  uint64_t min_shared_bytes_ = 0;
};

}  // namespace rostrum
