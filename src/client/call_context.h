#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>

#include "base/clock.h"
#include "base/errors.h"
#include "client/call_scope.h"
#include "rostrum/client.h"

namespace rostrum::client {

// The longest time for which a thread blocks without checking for interruption and node failure.
inline constexpr Duration kCheckInterval = std::chrono::milliseconds(50);

// The deadline and the interruption check of one call. Only the calling thread uses it.
class CallContext {
 public:
  explicit CallContext(const CallOptions& options)
      : CallContext(AddTimeout(Clock::now(), options.timeout), options.is_interrupted) {
    progress_ = options.progress;
    scope_.Enter();
  }
  CallContext(TimePoint deadline, std::function<bool()> is_interrupted)
      : deadline_(deadline), is_interrupted_(std::move(is_interrupted)) {}

  CallContext WithDeadline(TimePoint deadline) const { return {deadline, is_interrupted_}; }
  // Returns a context whose interruption check is `is_interrupted`, applied to the result of this
  // one's.
  CallContext WithInterruption(std::function<bool(bool)> is_interrupted) const {
    CallContext call = *this;
    call.is_interrupted_ = [inner = is_interrupted_, outer = std::move(is_interrupted)] {
      return outer(inner && inner());
    };
    return call;
  }

  TimePoint deadline() const { return deadline_; }
  Duration GetRemainingTime() const { return rostrum::GetRemainingTime(Clock::now(), deadline_); }
  bool HasExpired() const { return Clock::now() >= deadline_; }

  // Lets a transfer over TCP continue past the deadline while it makes progress. It is for work
  // whose timeout cannot be chosen by the size of the object.
  void ExemptTransfers() { exempts_transfers_ = true; }
  TimePoint GetTransferDeadline() const { return exempts_transfers_ ? kNoDeadline : deadline_; }

  // `flag` becomes true when a download of this call, or of a later copy, receives bytes, even if
  // they complete no chunk.
  void SetReceiveFlag(std::atomic<bool>* flag) { receive_flag_ = flag; }

  // Unlike the other methods, these two are thread-safe.
  void RecordReceive() const {
    if (receive_flag_ != nullptr) *receive_flag_ = true;
  }
  void AddProgress(uint64_t copied_bytes, uint64_t object_bytes) const {
    if (progress_ == nullptr) return;
    progress_->object_bytes = object_bytes;
    progress_->copied_bytes += copied_bytes;
  }

  // Returns kCancelled if the caller has interrupted the call. It runs the caller's code, so no
  // mutex may be held. After pthread_cancel, it unwinds the stack.
  Status CheckInterruption() {
    CheckThreadCancellation();
    if (!is_interrupted_) return {};
    const TimePoint now = Clock::now();
    if (now < next_check_time_) return {};
    next_check_time_ = now + kCheckInterval;
    return is_interrupted_() ? Status(ErrorCode::kCancelled, "the call was interrupted") : Status();
  }

  // Returns a delay that grows with the number of attempts that have failed.
  static Duration GetRetryDelay(uint32_t failure_count) {
    constexpr Duration kDelayIncrement = std::chrono::milliseconds(5);
    return std::min(kDelayIncrement * (failure_count - 1), kCheckInterval);
  }
  Status SleepBeforeRetry(uint32_t failure_count) {
    std::this_thread::sleep_for(GetRetryDelay(failure_count));
    return CheckInterruption();
  }

  // Returns the final value of `predicate`, which is false only at the deadline.
  template <typename Predicate>
  Result<bool> WaitUntil(std::unique_lock<std::mutex>& lock, std::condition_variable& condition,
                         Predicate predicate) {
    while (!condition.wait_for(lock, std::min(kCheckInterval, GetRemainingTime()), predicate)) {
      if (HasExpired()) return false;
      lock.unlock();
      const Status interruption = CheckInterruption();
      lock.lock();
      ROSTRUM_RETURN_IF_ERROR(interruption);
    }
    return true;
  }

 private:
  CallScope scope_;
  TimePoint deadline_;
  std::function<bool()> is_interrupted_;
  bool exempts_transfers_ = false;
  TransferProgress* progress_ = nullptr;
  std::atomic<bool>* receive_flag_ = nullptr;
  TimePoint next_check_time_ = Clock::now() + kCheckInterval;
};

}  // namespace rostrum::client
