#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"
#include "base/partitioned_map.h"
#include "directory/state/catalog.h"

namespace rostrum {

// The versions that a shard has yet to repair.
class RepairBacklog {
 public:
  struct Repair {
    TimePoint overdue_time;
    TimePoint rack_wait_end_time = kNoDeadline;  // Set once no preferred rack had a target.
    uint32_t refusal_count = 0;                  // For lack of capacity.
    bool is_active = false;
    bool is_deferred = false;
  };

  // An existing entry keeps its `overdue_time`.
  void AddRepair(VersionId id, TimePoint overdue_time) {
    if (FindRepair(id) == nullptr) repairs_[id].overdue_time = overdue_time;
  }
  // Returns null if there is none. The pointer is invalid after the next AddRepair.
  const Repair* FindRepair(VersionId id) const { return repairs_.FindValue(id); }

  // These require an entry for `id`. RemoveRepair requires that it is not active.
  void SetActive(VersionId id, bool is_active) { repairs_[id].is_active = is_active; }
  void SetDeferred(VersionId id, bool is_deferred) { repairs_[id].is_deferred = is_deferred; }
  void RecordRefusal(VersionId id) { ++repairs_[id].refusal_count; }
  // Returns the earliest `end_time` of all calls.
  TimePoint StartRackWait(VersionId id, TimePoint end_time) {
    Repair& repair = repairs_[id];
    repair.rack_wait_end_time = std::min(repair.rack_wait_end_time, end_time);
    return repair.rack_wait_end_time;
  }
  void RemoveRepair(VersionId id) {
    repairs_.EraseKey(id);
    if (repairs_.size() == 0) *this = RepairBacklog();  // It can have had millions of entries.
  }

 private:
  // A Repair owns no memory, because a leader that steps down frees millions in one step.
  PartitionedMap<VersionId, Repair> repairs_;
};

}  // namespace rostrum
