#include "node/get/read_budget.h"

#include "base/scope_exit.h"

namespace rostrum {

Task<ReadBudget::Lease> ReadBudget::Acquire(uint64_t amount) {
  if (amount == 0) co_return nullptr;
  if (waiters_.empty() && amount <= free_amount_) co_return CreateLease(amount);
  const Future<Lease> lease(handle_->loop());
  const auto waiter = waiters_.insert(waiters_.end(), {amount, lease});
  const ScopeExit leave_queue([&] {
    if (lease.IsReady()) return;
    waiters_.erase(waiter);
    ServeWaiters();
  });
  co_await lease.Wait();
  co_return std::move(lease.GetValue());
}

void ReadBudget::ExpireLease(const Lease& lease, Duration timeout) {
  if (auto* grant = static_cast<Grant*>(lease.get()))
    grant->expiry.Spawn(ExpireGrant(*grant, timeout));
}

ReadBudget::Lease ReadBudget::CreateLease(uint64_t amount) {
  free_amount_ -= amount;
  const auto grant = grants_.emplace(grants_.end());
  grant->amount = amount;
  const auto release = [this, handle = handle_, grant](const Grant* /*grant*/) {
    handle->Post([this, grant] {
      ReturnAmount(*grant);
      grants_.erase(grant);
    });
  };
  return {&*grant, release};
}

void ReadBudget::ServeWaiters() {
  while (!waiters_.empty() && waiters_.front().amount <= free_amount_) {
    waiters_.front().lease.SetValue(CreateLease(waiters_.front().amount));
    waiters_.pop_front();
  }
}

void ReadBudget::ReturnAmount(Grant& grant) {
  free_amount_ += std::exchange(grant.amount, 0);
  ServeWaiters();
}

Task<> ReadBudget::ExpireGrant(Grant& grant, Duration timeout) {
  co_await Sleep(handle_->loop(), timeout);
  ReturnAmount(grant);
}

}  // namespace rostrum
