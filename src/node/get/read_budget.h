#pragma once

#include <cstdint>
#include <list>
#include <memory>

#include "base/future.h"
#include "store/loop_handle.h"

namespace rostrum {

// A counting semaphore for the memory of reads, which serves its waiters in order (I10).
class ReadBudget {
 public:
  // Holds part of the budget until its last reference, on any thread, is gone.
  using Lease = std::shared_ptr<void>;

  ReadBudget(EventLoop& loop, uint64_t capacity)
      : handle_(std::make_shared<LoopHandle>(loop)), free_amount_(capacity) {}
  ReadBudget(const ReadBudget&) = delete;
  ReadBudget& operator=(const ReadBudget&) = delete;
  ~ReadBudget() { handle_->Close(); }

  // `amount` is at most the capacity. An amount of 0 never waits, and has a null lease.
  Task<Lease> Acquire(uint64_t amount);
  // Ends `lease` after `timeout` at the latest, so that a paused client cannot block the others.
  void ExpireLease(const Lease& lease, Duration timeout);
  bool HasWaiters() const { return !waiters_.empty(); }

 private:
  struct Grant {
    uint64_t amount = 0;
    TaskGroup expiry;
  };

  struct Waiter {
    uint64_t amount = 0;
    Future<Lease> lease;
  };

  Lease CreateLease(uint64_t amount);
  void ServeWaiters();
  void ReturnAmount(Grant& grant);
  Task<> ExpireGrant(Grant& grant, Duration timeout);

  std::shared_ptr<LoopHandle> handle_;
  uint64_t free_amount_;
  std::list<Grant> grants_;  // A lease points to its grant.
  std::list<Waiter> waiters_;
};

}  // namespace rostrum
