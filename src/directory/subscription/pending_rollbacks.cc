#include "directory/subscription/pending_rollbacks.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/notifier.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

bool CoversVersion(const RollbackScope& scope, std::string_view name, int64_t step) {
  return step > scope.step && MatchesPattern(scope.pattern, name);
}

}  // namespace

PendingRollbacks::PendingRollbacks(EventLoop& loop, const EventSource& source, Duration lifetime,
                                   std::function<void()> on_release)
    : loop_(loop), source_(source), lifetime_(lifetime), on_release_(std::move(on_release)) {}

RollbackHold PendingRollbacks::AddRollback(const RollbackScope& scope) {
  constexpr size_t kMaxEntryCount = 1024;  // Each event is compared with all of them.
  constexpr uint32_t kMaxDoublingCount = 4;
  const TimePoint expiry =
      loop_.MakeDeadline(lifetime_ * (1 << std::min(scope.retry_count, kMaxDoublingCount)));
  auto entry = std::ranges::find_if(entries_, [&](const Entry& other) {
    return other.scope.step == scope.step && other.scope.pattern == scope.pattern;
  });
  if (entry == entries_.end()) {
    entry = entries_.size() < kMaxEntryCount
                ? entries_.emplace(entry)
                : std::ranges::min_element(entries_, {}, &Entry::expiry);
    // This scope's earlier read may have had the shared hold, which has not been interrupted.
    const uint64_t id = shared_id_ != 0 ? shared_id_ : loop_.GenerateRandom() | 1;
    const RollbackHold hold{.id = id, .released_put_count = total_put_count_};
    if (!loop_.HasPassed(entry->expiry)) {
      shared_expiry_ = std::max(shared_expiry_, expiry);
      shared_id_ = id;
      return hold;
    }
    *entry = {.scope = scope, .hold = hold};
  }
  const std::span<const Rollback> rollbacks = source_.ListRollbacks(GetStreamName(scope.pattern));
  entry->previous_revision = rollbacks.empty() ? 0 : rollbacks.back().revision;
  entry->expiry = std::max(entry->expiry, expiry);
  entry->is_released = false;
  return entry->hold;
}

void PendingRollbacks::RemoveAppliedRollbacks() {
  for (Entry& entry : entries_) {
    if (loop_.HasPassed(entry.expiry)) continue;
    const auto rollbacks = source_.ListRollbacks(GetStreamName(entry.scope.pattern));
    if (!rollbacks.empty() && rollbacks.back().revision > entry.previous_revision &&
        rollbacks.back().step.value_or(kMinStep) == entry.scope.step &&
        std::ranges::count(rollbacks.back().patterns, entry.scope.pattern) > 0) {
      entry.expiry = loop_.GetTime();  // A concurrent call can have the same id.
      entry.is_released = true;
    }
  }
  ReleaseEvents();
}

bool PendingRollbacks::IsHeld(std::string_view name, int64_t step) const {
  const auto matches_name = [&](std::string_view pattern) { return MatchesPattern(pattern, name); };
  const auto holds_version = [&](const Entry& entry) {
    return CoversVersion(entry.scope, name, step) && !loop_.HasPassed(entry.expiry);
  };
  const Rollback* prepared = source_.FindPreparedRollback(name);
  return !loop_.HasPassed(shared_expiry_) || std::ranges::any_of(entries_, holds_version) ||
         (prepared != nullptr && step > prepared->step &&
          std::ranges::any_of(prepared->patterns, matches_name));
}

bool PendingRollbacks::IsObsolete(const Entry& entry) const {
  constexpr int kIdLifetimeFactor = 60;
  return loop_.HasPassed(entry.expiry + kIdLifetimeFactor * lifetime_);
}

bool PendingRollbacks::AdmitVersion(std::string_view name, int64_t step) {
  if (IsHeld(name, step)) {
    has_waiting_events_ = true;
    if (expirer_.GetTaskCount() == 0) expirer_.Spawn(PollHolds());
    return false;
  }
  shared_id_ = 0;
  std::erase_if(entries_, [&](const Entry& entry) {
    return CoversVersion(entry.scope, name, step) || IsObsolete(entry);
  });
  return true;
}

bool PendingRollbacks::AdmitPut(std::string_view name, int64_t step) {
  if (IsHeld(name, step)) return false;
  ++total_put_count_;
  std::erase_if(entries_, [&](const Entry& entry) { return IsObsolete(entry); });
  for (Entry& entry : entries_) {
    if (!CoversVersion(entry.scope, name, step)) continue;
    ++(entry.is_released ? entry.hold.released_put_count : entry.hold.admitted_put_count);
  }
  return true;
}

void PendingRollbacks::ReleaseEvents() {
  if (std::exchange(has_waiting_events_, false)) on_release_();
}

Task<> PendingRollbacks::PollHolds() {
  while (has_waiting_events_) {
    co_await Sleep(loop_, lifetime_ / 8);
    ReleaseEvents();
  }
}

}  // namespace rostrum
