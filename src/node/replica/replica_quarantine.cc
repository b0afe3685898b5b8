#include "node/replica/replica_quarantine.h"

#include <algorithm>
#include <bit>

#include "base/log.h"

namespace rostrum {
namespace {

constexpr Duration kMinQuarantineDelay = std::chrono::milliseconds(500);
constexpr Duration kMaxQuarantineDelay = std::chrono::minutes(10);
constexpr size_t kMaxRetryBatchSize = 1024;
// Repair can replace the copies faster than a monitor polls the status.
constexpr Duration kOfferInterval = std::chrono::hours(1);
constexpr Duration kErrorReportTime = std::chrono::seconds(15);

}  // namespace

void ReplicaQuarantine::RecordCondition(HeldReplica& replica, CopyCondition condition,
                                        const Status& error) {
  const ObjectDescriptor& object = replica.copy->GetDescriptor();
  const CopyCondition previous_condition = replica.claim.condition;
  if (condition != CopyCondition::kIntact) {
    const auto [entry, is_new] = entries_.try_emplace(object.id);
    if (is_new) {
      entry->second.offer_time = loop_.GetTime();
      retries_.emplace(loop_.MakeDeadline(kMinQuarantineDelay), object.id);
      retry_added_.NotifyAll();
      ++readable_entry_count_;
    }
    if (condition != previous_condition) entry->second.start_time = loop_.GetTime();
  }
  if (const auto entry = entries_.find(object.id); entry != entries_.end()) {
    if (entry->second.error == ErrorCode::kOk) --readable_entry_count_;
    if (error.ok()) ++readable_entry_count_;
    entry->second.error = error.code();
  }
  if (condition == previous_condition) {
    // The shard sends no drop for an unreadable copy that it keeps without listing it.
    if (replica.version != 0 && condition == CopyCondition::kUnreadable) {
      TimePoint& offer_time = entries_.at(object.id).offer_time;
      if (!loop_.HasPassed(offer_time + kOfferInterval)) return;
      offer_time = loop_.GetTime();
      offerer_.Offer(replica);
    }
    return;
  }
  if (!error.ok()) RecordError(replica, error);

  const bool is_current = claims_.IsCurrent(replica);
  if (is_current && condition < previous_condition) {
    // A late commit could still list an undecided claim. The next retry renews it.
    if (replica.version == 0) return;
    claims_.RenewGeneration(replica);
  }
  replica.claim.condition = condition;
  // The other claims are offered when they are renewed, or when their put ends.
  if (claims_.CanOffer(replica) && !claims_.IsPutActive(object.id)) offerer_.Offer(replica);
}

void ReplicaQuarantine::RecordError(const HeldReplica& replica, const Status& error) {
  // A failed disk can have a million copies.
  if (std::has_single_bit(++quarantined_count_)) {
    Log(LogLevel::kError, "quarantining a bad copy of {:?} ({} so far): {}",
        replica.copy->GetDescriptor().name, quarantined_count_, error.message());
  }
  // A power loss tears the unsynced writes of the previous process, also on a healthy disk.
  if (replica.claim.id.incarnation == Incarnation{} && error.code() == ErrorCode::kCorruption)
    return;
  ++error_count_;
  last_error_ = error.message();
  last_error_time_ = loop_.GetTime();
}

Task<std::vector<ObjectId>> ReplicaQuarantine::AwaitDueObjects() {
  const TimePoint due_time = retries_.empty() ? kNoDeadline : retries_.begin()->first;
  co_await retry_added_.Wait(due_time);
  std::vector<ObjectId> objects;
  for (size_t count = 0;
       count < kMaxRetryBatchSize && !retries_.empty() && loop_.HasPassed(retries_.begin()->first);
       ++count) {
    const ObjectId object = retries_.extract(retries_.begin()).mapped();
    const HeldReplica* replica = claims_.Find(object);
    if (replica == nullptr || replica->claim.condition == CopyCondition::kIntact) {
      if (entries_.extract(object).mapped().error == ErrorCode::kOk) --readable_entry_count_;
      continue;
    }
    const Duration age = loop_.GetTime() - entries_.at(object).start_time;
    retries_.emplace(
        loop_.MakeDeadline(std::clamp(age / 8, kMinQuarantineDelay, kMaxQuarantineDelay)), object);
    objects.push_back(object);
  }
  co_return objects;
}

bool ReplicaQuarantine::IsPresumedLost(ObjectId object) const {
  const HeldReplica* replica = claims_.Find(object);
  if (replica == nullptr || replica->claim.condition != CopyCondition::kUnreadable) return false;
  const Entry& entry = entries_.at(object);
  return entry.error == ErrorCode::kCorruption ||
         loop_.HasPassed(entry.start_time + GetGracePeriod());
}

bool ReplicaQuarantine::HasOnlyTimedOut(ObjectId object) const {
  const auto entry = entries_.find(object);
  return entry != entries_.end() && entry->second.error == ErrorCode::kUnavailable;
}

std::string ReplicaQuarantine::DescribeErrors() const {
  if (error_count_ > 0 && !loop_.HasPassed(last_error_time_ + kErrorReportTime)) {
    return fmt::format("{} replicas have been unreadable; the last error was: {}", error_count_,
                       last_error_);
  }
  if (readable_entry_count_ == 0) return "";
  return fmt::format("{} replicas await a rewrite or a replacement after a disk fault",
                     readable_entry_count_);
}

}  // namespace rostrum
