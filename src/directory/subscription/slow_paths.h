#pragma once

#include <map>
#include <vector>

#include "base/ids.h"
#include "directory/subscription/group_tunables.h"

namespace rostrum {

// The members' nodes to which each producer's transfers took longer than those nodes' links
// explain, as they do across a full link between two zones.
//
// An untried path counts as fast, so a name changes its member until it has a fast one. That needs
// no topology, and only a few entries for each producer with a slow path.
class SlowPaths {
 public:
  explicit SlowPaths(const GroupTunables& tunables) : tunables_(tunables) {}

  void RecordFastTransfer(NodeId producer, NodeId member_node);
  // A path counts as slow once the `weight` of its consecutive slow transfers adds up to 1. A
  // further call for the same `object` corrects the earlier one.
  void RecordSlowTransfer(NodeId producer, NodeId member_node, ObjectId object,
                          double seconds_per_byte, double weight, TimePoint now);
  void RemoveExpiredEntries(TimePoint now);

  // Returns the least time for a byte that is expected on the path, or 0.
  double GetSecondsPerByte(NodeId producer, NodeId member_node, TimePoint now) const;
  // True if the path's last transfer was slow, which may have been chance.
  bool WasSlow(NodeId producer, NodeId member_node) const;
  // Returns the number of different paths that were slow since the producer's last fast transfer.
  uint32_t GetFailureCount(NodeId producer) const;
  // True if so many of its paths were slow that the producer itself must be.
  bool IsProducerSlow(NodeId producer, TimePoint now) const;

 private:
  struct Path {
    bool IsConfirmed() const { return earlier_weight + weight >= 1; }

    NodeId member_node{};
    ObjectId object{};  // Of the latest transfer, like the next three.
    double seconds_per_byte = 0;
    double weight = 0;
    TimePoint update_time{};
    double earlier_weight = 0;
  };
  struct Producer {
    std::vector<Path> paths;  // The most recently updated one is last.
    uint32_t failure_count = 0;
    TimePoint failure_time;
  };

  const GroupTunables& tunables_;
  std::map<NodeId, Producer> producers_;
};

}  // namespace rostrum
