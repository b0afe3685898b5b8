#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>

#include "base/clock.h"
#include "client/fork_guard.h"
#include "rostrum/status.h"

namespace rostrum::client {

// Accounts for the asynchronous puts of the whole process, so that none ends silently (I16). At
// exit it waits for the running ones, and prints the failures that no caller has observed. An
// `owner` identifies a client. Thread-safe.
class PutTable {
 public:
  static PutTable& GetInstance();

  void RecordStart(TimePoint deadline);
  void RecordEnd() { --running_count_; }
  // Returns a function to call, at most once, when a caller has observed `failure`.
  std::function<void()> RecordFailure(const void* owner, Status failure);
  // Returns the earliest unobserved failure, which then counts as observed. Its message has the
  // number of the others. kAlreadyExists loses no data and callers ignore it, so it is returned
  // only if no other failure is left, and once for all such puts.
  Status TakeFailure(const void* owner);
  // Prints the earliest unobserved failure of each error code on standard error, with the number of
  // the others. All then count as observed.
  void PrintFailures(const void* owner);

  // Returns how long to wait for the running puts if the caller has no timeout of its own: until
  // their deadlines, and kDefaultTimeout for those without one.
  Duration GetExitTimeout() const;
  // The exit handler. Puts that start afterwards must not outlast their call.
  void FinishPuts();
  bool IsExiting() const { return is_exiting_; }

 private:
  struct Failure {
    Status status;
    uint64_t count = 0;  // Beyond a limit, failures with the same code share an entry.
  };
  using Failures = std::map<uint64_t, Failure>;  // In the order of their occurrence.

  PutTable() = default;
  // Requires `mutex_`. Does nothing if the entry has been taken.
  void MarkObserved(const void* owner, uint64_t number, uint64_t count);
  void DetachFromParent();

  // An exit during a call reads only the atomic members.
  std::atomic<uint64_t> running_count_ = 0;
  std::atomic<uint64_t> unobserved_count_ = 0;
  std::atomic<TimePoint> latest_deadline_{};
  std::atomic<bool> is_exiting_ = false;
  std::mutex mutex_;
  uint64_t recorded_count_ = 0;
  std::map<const void*, Failures> failures_;  // No value is empty.
  ForkGuard fork_guard_{mutex_, {.in_child = [this] { DetachFromParent(); }}};
};

}  // namespace rostrum::client
