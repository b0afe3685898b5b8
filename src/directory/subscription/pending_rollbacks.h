#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "base/event_loop.h"
#include "base/task.h"
#include "directory/subscription/event_source.h"

namespace rostrum {

// The rollbacks that a shard's leader expects. A rollback spares the versions that commit after its
// call, but its event would make a consumer discard them, so their events wait for it.
class PendingRollbacks {
 public:
  // The caller may fail, so an entry expires after `lifetime`. `on_release` follows each removal.
  PendingRollbacks(EventLoop& loop, const EventSource& source, Duration lifetime,
                   std::function<void()> on_release);

  // Adds the entry, or renews its lifetime.
  void AddRollback(const RollbackScope& scope);
  void RemoveAppliedRollbacks();
  bool CoversVersion(std::string_view name, int64_t step) const;

 private:
  struct Entry {
    RollbackScope scope;
    Revision previous_revision = 0;  // Of the stream's last rollback when the entry was added.
    TimePoint expiry;
  };

  Task<> ExpireEntries();

  EventLoop& loop_;
  const EventSource& source_;
  Duration lifetime_;
  std::function<void()> on_release_;
  std::vector<Entry> entries_;  // By expiry.
  TaskGroup expirer_;
};

}  // namespace rostrum
