#include "directory/subscription/pending_rollbacks.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/notifier.h"
#include "protocol/names.h"

namespace rostrum {

PendingRollbacks::PendingRollbacks(EventLoop& loop, const EventSource& source, Duration lifetime,
                                   std::function<void()> on_release)
    : loop_(loop), source_(source), lifetime_(lifetime), on_release_(std::move(on_release)) {}

void PendingRollbacks::AddRollback(const RollbackScope& scope) {
  constexpr size_t kMaxEntryCount = 1024;  // Each event is compared with all of them.
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.scope.step == scope.step && entry.scope.pattern == scope.pattern;
  });
  if (entries_.size() == kMaxEntryCount) return;
  const std::span<const Rollback> rollbacks = source_.ListRollbacks(GetStreamName(scope.pattern));
  entries_.push_back(
      {scope, rollbacks.empty() ? 0 : rollbacks.back().revision, loop_.MakeDeadline(lifetime_)});
  if (expirer_.GetTaskCount() == 0) expirer_.Spawn(ExpireEntries());
}

void PendingRollbacks::RemoveAppliedRollbacks() {
  const auto is_applied = [this](const Entry& entry) {
    const auto rollbacks = source_.ListRollbacks(GetStreamName(entry.scope.pattern));
    return !rollbacks.empty() && rollbacks.back().revision > entry.previous_revision &&
           rollbacks.back().step.value_or(kMinStep) == entry.scope.step &&
           std::ranges::count(rollbacks.back().patterns, entry.scope.pattern) > 0;
  };
  if (std::erase_if(entries_, is_applied) > 0) on_release_();
}

bool PendingRollbacks::CoversVersion(std::string_view name, int64_t step) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return step > entry.scope.step && MatchesPattern(entry.scope.pattern, name);
  });
}

Task<> PendingRollbacks::ExpireEntries() {
  const auto has_expired = [this](const Entry& entry) { return loop_.HasPassed(entry.expiry); };
  while (!entries_.empty()) {
    co_await Sleep(loop_, loop_.GetTimeUntil(entries_.front().expiry));
    if (std::erase_if(entries_, has_expired) > 0) on_release_();
  }
}

}  // namespace rostrum
