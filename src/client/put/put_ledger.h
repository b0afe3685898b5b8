#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "base/clock.h"
#include "client/fork_guard.h"
#include "rostrum/status.h"

namespace rostrum::client {

// Accounts for the asynchronous puts of the whole process, so that none ends silently (I16). At
// exit it waits for the running ones, and prints the failures that no caller has observed. An
// `owner` identifies a client. Thread-safe.
class PutLedger {
 public:
  static PutLedger& GetInstance();

  void RecordStart(TimePoint deadline);
  void RecordEnd() { --running_count_; }
  // Returns a function to call, at most once, when a caller has observed `failure`.
  std::function<void()> RecordFailure(const void* owner, Status failure);
  // Returns the earliest unobserved failure and their number. They then count as observed.
  Status TakeFailures(const void* owner);
  // Prints the result of TakeFailures on standard error.
  void PrintFailures(const void* owner);

  // Returns how long to wait for the running puts if the caller has no timeout of its own: until
  // their deadlines, and kDefaultTimeout for those without one.
  Duration GetExitTimeout() const;
  // The exit handler. Puts that start afterwards must not outlast their call.
  void FinishPuts();
  bool IsExiting() const { return is_exiting_; }

 private:
  struct Failures {
    uint64_t count = 0;
    std::map<uint64_t, Status> earliest;  // A bounded sample, by the order of their occurrence.
  };

  PutLedger() = default;
  void DetachFromParent();

  // An exit during a call reads only the atomic members.
  std::atomic<uint64_t> running_count_ = 0;
  std::atomic<uint64_t> unobserved_count_ = 0;
  std::atomic<TimePoint> latest_deadline_{};
  std::atomic<bool> is_exiting_ = false;
  std::mutex mutex_;
  uint64_t recorded_count_ = 0;
  std::map<const void*, std::shared_ptr<Failures>> failures_;
  ForkGuard fork_guard_{mutex_, {.in_child = [this] { DetachFromParent(); }}};
};

}  // namespace rostrum::client
