#include "node/replica/saved_copy_checker.h"

namespace rostrum {

Task<bool> SavedCopyChecker::CheckCopies(std::span<const ObjectId> objects, TimePoint deadline) {
  constexpr size_t kMaxConcurrency = 8;
  if (loop_.HasPassed(expiry_time_) && checks_.GetTaskCount() == 0) results_.clear();
  expiry_time_ = deadline + idle_timeout_;
  for (const ObjectId object : objects) {
    if (!results_.try_emplace(object).second) continue;
    queue_.push_back(object);
    if (checks_.GetTaskCount() < kMaxConcurrency) checks_.Spawn(RunChecks());
  }
  for (const ObjectId object : objects) {
    while (results_.contains(object) && !results_[object]) {
      if (loop_.HasPassed(deadline)) co_return false;
      co_await check_finished_.Wait(deadline);
    }
  }
  co_return true;
}

bool SavedCopyChecker::IsIntact(ObjectId object) const {
  const auto result = results_.find(object);
  return result != results_.end() && result->second.value_or(false);
}

Task<> SavedCopyChecker::RunChecks() {
  const VerificationScope scope{.min_header_check_time = loop_.GetTime()};
  while (!queue_.empty()) {
    const ObjectId object = queue_.front();
    queue_.pop_front();
    bool is_intact = false;
    if (const std::shared_ptr<Copy> copy = store_.FindCopy(object)) {
      // A damaged block passes only if it has been rewritten from RAM.
      const Status status = co_await store_.VerifyCopy(copy, scope);
      is_intact = status.ok() && store_.IsSynced(*copy);
    }
    results_[object] = is_intact;
    check_finished_.NotifyAll();
  }
}

}  // namespace rostrum
