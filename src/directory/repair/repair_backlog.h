#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/partitioned_map.h"
#include "directory/state/catalog.h"
#include "directory/state/replica_policy.h"

namespace rostrum {

// The versions that a shard has yet to repair, and the nodes that can be expected to take them.
class RepairBacklog {
 public:
  using NodeList = std::vector<NodeId>;

  struct Repair {
    uint64_t size = 0;
    TimePoint overdue_time;
    uint32_t refusal_count = 0;  // For lack of capacity.
    bool is_active = false;
    std::span<const NodeId> former_holders;  // In `holder_lists_`.
  };

  // An existing entry keeps its `overdue_time`.
  void AddRepair(VersionId id, uint64_t size, NodeList former_holders, TimePoint overdue_time);
  // Returns null if there is none. The pointer is invalid after the next AddRepair.
  const Repair* FindRepair(VersionId id) const;

  // These require an entry for `id`. RemoveRepair requires that it is not active.
  void SetActive(VersionId id, bool is_active);
  void RecordRefusal(VersionId id) { ++repairs_[id].refusal_count; }
  void RemoveRepair(VersionId id);

  bool IsEmpty() const { return repairs_.size() == 0; }

  void RecordTargetResult(const ClusterMap& map, NodeId target, bool has_succeeded);
  // True if `node` is up, and the last repair of its incarnation has not failed.
  bool IsAcceptingTarget(const ClusterMap& map, NodeId node) const;

  // Of the repairs that are not active.
  const std::map<NodeId, uint64_t>& bytes_by_former_holder() const {
    return bytes_by_former_holder_;
  }

  // Returns the bytes that each target has to reserve: those of the repairs that are not active,
  // divided among the accepting targets outside `covered_domains`.
  uint64_t GetBytesPerTarget(const ClusterMap& map, const DomainList& covered_domains);
  // Returns how many of those repairs have `byte_count` bytes, at their mean size.
  uint64_t EstimateRepairCount(uint64_t byte_count) const;

 private:
  void AddWaitingBytes(const Repair& repair);
  void SubtractWaitingBytes(const Repair& repair);
  void CountTargets(const ClusterMap& map);

  // A Repair owns no memory, because a leader that steps down frees millions in one step.
  PartitionedMap<VersionId, Repair> repairs_;
  std::set<NodeList> holder_lists_;
  uint64_t waiting_bytes_ = 0;
  uint64_t waiting_count_ = 0;  // Of the repairs that add to `waiting_bytes_`.
  std::map<NodeId, uint64_t> bytes_by_former_holder_;
  std::map<NodeId, Incarnation> failed_targets_;
  Epoch counted_epoch_{};  // Of the following counts. 0 if they are outdated.
  size_t target_count_ = 0;
  std::map<DomainId, size_t> target_counts_by_domain_;
};

}  // namespace rostrum
