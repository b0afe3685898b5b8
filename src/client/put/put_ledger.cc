#include "client/put/put_ledger.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <thread>
#include <tuple>
#include <vector>

#include "client/call_scope.h"
#include "client/connection/pending_reply.h"

namespace rostrum::client {
namespace {

constexpr size_t kMaxSampleCount = 16;
// The interrupted call may block the replies to other puts, which their node commits meanwhile.
constexpr Duration kInterruptedExitTimeout = std::chrono::seconds(3);

// It neither allocates nor locks, so it is safe in a signal handler.
template <typename... Arguments>
void PrintDiagnostic(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  std::array<char, 4096> line{};
  char* end =
      fmt::format_to_n(line.data(), line.size() - 1, format, std::forward<Arguments>(arguments)...)
          .out;
  *end++ = '\n';
  std::ignore = write(STDERR_FILENO, line.data(), end - line.data());
}

}  // namespace

PutLedger& PutLedger::GetInstance() {
  // Never destroyed, because the application's static objects may own clients.
  static PutLedger* const ledger = [] {
    std::ignore = std::atexit([] { GetInstance().FinishPuts(); });
    return new PutLedger;
  }();
  return *ledger;
}

void PutLedger::RecordStart(TimePoint deadline) {
  ++running_count_;
  if (deadline == kNoDeadline) return;
  TimePoint latest = latest_deadline_;
  while (latest < deadline && !latest_deadline_.compare_exchange_weak(latest, deadline)) {
  }
}

std::function<void()> PutLedger::RecordFailure(const void* owner, Status failure) {
  std::unique_lock lock(mutex_);
  std::shared_ptr<Failures>& entry = failures_[owner];
  if (!entry) entry = std::make_shared<Failures>();
  const uint64_t number = ++recorded_count_;
  ++unobserved_count_;
  ++entry->count;
  if (entry->earliest.size() < kMaxSampleCount) entry->earliest[number] = std::move(failure);
  auto mark_observed = [this, number, reference = std::weak_ptr(entry)] {
    const std::lock_guard observer_lock(mutex_);
    const std::shared_ptr<Failures> failures = reference.lock();
    if (!failures) return;
    --unobserved_count_;
    --failures->count;
    failures->earliest.erase(number);
  };
  lock.unlock();
  if (is_exiting_) PrintFailures(owner);
  return mark_observed;
}

Status PutLedger::TakeFailures(const void* owner) {
  const std::lock_guard lock(mutex_);
  const auto entry = failures_.extract(owner);
  if (!entry || entry.mapped()->count == 0) return {};
  const auto& [count, earliest] = *entry.mapped();
  unobserved_count_ -= count;
  if (earliest.empty()) {
    return MakeError(ErrorCode::kOutcomeUnknown, "{} asynchronous puts failed", count);
  }
  const Status& first = earliest.begin()->second;
  if (count == 1) return first;
  return MakeError(first.code(), "{} (and {} more failed)", first.message(), count - 1);
}

void PutLedger::PrintFailures(const void* owner) {
  const Status failure = TakeFailures(owner);
  if (!failure.ok()) PrintDiagnostic("rostrum: {}", failure.message());
}

Duration PutLedger::GetExitTimeout() const {
  if (is_exiting_) return Duration::zero();  // FinishPuts has waited.
  if (IsExitingDuringCall()) return kInterruptedExitTimeout;
  const TimePoint end_time = AddTimeout(latest_deadline_, 2 * kReplyMargin);
  return std::max(kDefaultTimeout, GetRemainingTime(Clock::now(), end_time));
}

void PutLedger::FinishPuts() {
  const TimePoint deadline = AddTimeout(Clock::now(), GetExitTimeout());
  if (is_exiting_.exchange(true)) return;
  while (running_count_ > 0 && Clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  if (!IsExitingDuringCall()) {
    std::vector<const void*> owners;
    std::unique_lock lock(mutex_);
    for (const auto& [owner, failures] : failures_) owners.push_back(owner);
    lock.unlock();
    for (const void* owner : owners) PrintFailures(owner);
  }
  if (const uint64_t count = running_count_ + unobserved_count_; count > 0) {
    PrintDiagnostic(
        "rostrum: the process exits without the acknowledgement of {} asynchronous puts", count);
  }
}

void PutLedger::DetachFromParent() {
  running_count_ = 0;
  unobserved_count_ = 0;
  latest_deadline_ = TimePoint();
  is_exiting_ = false;
  failures_.clear();
}

}  // namespace rostrum::client
