#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "base/event_loop.h"
#include "base/task.h"
#include "directory/subscription/event_source.h"

namespace rostrum {

// Holds back events and puts that a running rollback must not overtake. A rollback exempts the
// versions that commit after its call began. If their events preceded the rollback's, a consumer
// would discard them, so they wait. So do the puts with a sequence, because a name's history does
// not record that a retired version was exempt.
//
// A *hold* begins as soft state, when the call reads the shard's clock. Once the rollback is
// prepared, the log has it. The home shard then aborts the rollback unless every hold still has its
// id, and has admitted no such put. Calls of one scope share a hold, which ends with the first of
// their rollbacks. The puts that this releases abort only the calls that have timed out.
class PendingRollbacks {
 public:
  // The caller may fail, so a hold expires after `lifetime`. `on_release` follows its end.
  PendingRollbacks(EventLoop& loop, const EventSource& source, Duration lifetime,
                   std::function<void()> on_release);

  // Begins or renews the hold. At the limit of holds, one shared hold covers every version with a
  // step.
  RollbackHold AddRollback(const RollbackScope& scope);
  // Call it when a run record has applied.
  void RemoveAppliedRollbacks();
  // Returns false if the version's event must wait. Otherwise forgets the ids of the matching
  // holds.
  bool AdmitVersion(std::string_view name, int64_t step);
  // Returns false if a put with a sequence must wait. Otherwise counts it in the matching holds.
  bool AdmitPut(std::string_view name, int64_t step);

 private:
  struct Entry {
    RollbackScope scope;
    Revision previous_revision = 0;  // Of the stream's last rollback when the entry was added.
    TimePoint expiry;                // Of the hold. The entry stays longer, for its id.
    RollbackHold hold;
    bool is_released = false;  // A rollback has ended the hold before its expiry.
  };

  bool IsHeld(std::string_view name, int64_t step) const;
  bool IsObsolete(const Entry& entry) const;
  void ReleaseEvents();
  Task<> PollHolds();

  EventLoop& loop_;
  const EventSource& source_;
  Duration lifetime_;
  std::function<void()> on_release_;
  std::vector<Entry> entries_;
  TimePoint shared_expiry_;
  uint64_t shared_id_ = 0;        // 0 once any event has been admitted.
  uint64_t total_put_count_ = 0;  // The shared hold's released_put_count.
  bool has_waiting_events_ = false;
  TaskGroup expirer_;
};

}  // namespace rostrum
