#pragma once

#include <functional>
#include <string>

#include "node/put/put_services.h"
#include "protocol/quota_messages.h"

namespace rostrum {

// One put's entry in the QuotaTable of its stream. Destroying it releases the entry.
class QuotaCharge {
 public:
  QuotaCharge(PutServices& services, const std::string& name, uint64_t size);
  QuotaCharge(const QuotaCharge&) = delete;
  QuotaCharge& operator=(const QuotaCharge&) = delete;
  ~QuotaCharge();

  // Fails as ChargeQuotaRequest does. Call it again before the commit, because the quota table
  // drops a charge at its expiry and when its leader changes.
  Task<Status> Acquire(TimePoint deadline);
  // Keeps the charge from expiring until `is_needed` returns false.
  void RenewWhile(std::function<bool()> is_needed);
  // The stream's quota when this instance was created.
  std::optional<uint64_t> max_bytes() const { return max_bytes_; }
  uint64_t token() const { return token_; }  // See CommitRequest::quota_token.
  // Call it if a commit was not accepted. The next Acquire then gets a new token.
  void DiscardToken() {
    request_.refused_token = token_;
    renewal_time_ = {};
  }

  // A commit without an answer can still apply, so its charge is left to expire.
  void SetCommitPending(bool is_pending) { is_commit_pending_ = is_pending; }

 private:
  Task<> RenewPeriodically(std::function<bool()> is_needed);

  PutServices& services_;
  ChargeQuotaRequest request_;
  std::optional<uint64_t> max_bytes_;
  uint64_t token_ = 0;
  TimePoint renewal_time_;
  bool is_commit_pending_ = false;
  TaskGroup renewal_;
};

}  // namespace rostrum
