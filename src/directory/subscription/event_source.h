// The interface between a shard's replicated state and the subscriptions on its leader.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "protocol/cluster_map.h"
#include "protocol/parking_messages.h"
#include "protocol/records.h"
#include "protocol/run_record.h"
#include "protocol/version_set.h"

namespace rostrum {

struct VersionEvent {
  EventKind kind = EventKind::kData;
  Version version = 0;
  Version last_version = 0;
  std::optional<VersionRecord> record;  // Set for kData.
  bool is_returned = false;             // The group has acknowledged the version as lost.
};

// See ShardClock::hold_id and the fields after it.
struct RollbackHold {
  uint64_t id = 0;
  uint64_t admitted_put_count = 0;
  uint64_t released_put_count = 0;
};

enum class StepCompleteness : uint8_t {
  kUndefined,  // The stream has had no run, and so has no name_count.
  kPending,
  kComplete,
  kIncomplete,  // Final: a higher step is complete, or the stream is closed.
};

// Derives events from the applied records.
class EventSource {
 public:
  virtual ~EventSource() = default;

  virtual const ClusterMap& GetAppliedMap() const = 0;
  // Visits the matching names after `start_after` in order, until `visit` returns false. A name
  // is valid only during its visit.
  virtual void VisitNames(std::string_view pattern, std::string_view start_after,
                          const std::function<bool(std::string_view name)>& visit) const = 0;
  // Returns 0 for an unknown name.
  virtual Version GetLatestVersion(std::string_view name) const = 0;
  // True if `name` is known to have existed since `epoch`.
  virtual bool HasExistedSince(std::string_view /*name*/, Epoch /*epoch*/) const { return false; }
  // True if `group` has acknowledged every version of `name`, and none of them can be due again.
  virtual bool HasConsumedName(std::string_view name, std::string_view group) const {
    return !FindNextEvent(name, group, 0);
  }
  // Returns the first event above version `position` that `group`, unless it is empty, has not
  // acknowledged. Consecutive retired versions form one event, and so do a bounded number of lost
  // ones.
  virtual std::optional<VersionEvent> FindNextEvent(std::string_view name, std::string_view group,
                                                    Version position) const = 0;
  virtual std::vector<ParkedVersion> ListParkedVersions() const { return {}; }
  // Returns the rollbacks of `stream` that have retired all their versions, oldest first.
  virtual std::span<const Rollback> ListRollbacks(std::string_view /*stream*/) const { return {}; }
  virtual const Rollback* FindPreparedRollback(std::string_view /*name*/) const { return nullptr; }
  // Returns that of the shard's last recovery, which copied every earlier rollback that survived.
  virtual RecoveryGeneration GetShardGeneration() const { return {}; }
  virtual StepCompleteness GetCompleteness(std::string_view /*name*/, int64_t /*step*/) const {
    return StepCompleteness::kUndefined;
  }
};

}  // namespace rostrum
