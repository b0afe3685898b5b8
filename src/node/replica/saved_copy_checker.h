#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>

#include "base/notifier.h"
#include "store/store.h"

namespace rostrum {

// Reads synced copies back from the disk, before another node's flush deletes its own in their
// favour (I18). The check outlasts a request, which its sender repeats.
class SavedCopyChecker {
 public:
  // A result is kept until no check has been requested for `idle_timeout`.
  SavedCopyChecker(EventLoop& loop, Store& store, Duration idle_timeout)
      : loop_(loop), store_(store), idle_timeout_(idle_timeout) {}

  // Returns whether all of `objects` had been checked by `deadline`.
  Task<bool> CheckCopies(std::span<const ObjectId> objects, TimePoint deadline);
  bool IsIntact(ObjectId object) const;

 private:
  Task<> RunChecks();

  EventLoop& loop_;
  Store& store_;
  const Duration idle_timeout_;
  std::map<ObjectId, std::optional<bool>> results_;  // Empty until the check has finished.
  TimePoint expiry_time_;
  std::deque<ObjectId> queue_;
  Notifier check_finished_{loop_};
  TaskGroup checks_;
};

}  // namespace rostrum
