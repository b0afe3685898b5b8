#include "client/put/put_table.h"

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

// Bounds the memory of a client whose failures nobody reads.
constexpr size_t kMaxSeparateFailureCount = 4096;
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

Status AppendOtherCount(const Status& failure, uint64_t other_count) {
  if (other_count == 0) return failure;
  return MakeError(failure.code(), "{} (and {} more failed)", failure.message(), other_count);
}

}  // namespace

PutTable& PutTable::GetInstance() {
  // Never destroyed, because the application's static objects may own clients.
  static PutTable* const put_table = [] {
    std::ignore = std::atexit([] { GetInstance().FinishPuts(); });
    return new PutTable;
  }();
  return *put_table;
}

void PutTable::RecordStart(TimePoint deadline) {
  ++running_count_;
  if (deadline == kNoDeadline) return;
  TimePoint latest = latest_deadline_;
  while (latest < deadline && !latest_deadline_.compare_exchange_weak(latest, deadline)) {
  }
}

std::function<void()> PutTable::RecordFailure(const void* owner, Status failure) {
  std::unique_lock lock(mutex_);
  Failures& failures = failures_[owner];
  uint64_t number = ++recorded_count_;
  if (failures.size() >= kMaxSeparateFailureCount) {
    const auto entry = std::find_if(failures.rbegin(), failures.rend(), [&](const auto& other) {
      return other.second.status.code() == failure.code();
    });
    if (entry != failures.rend()) number = entry->first;
  }
  ++failures.try_emplace(number, Failure{std::move(failure)}).first->second.count;
  ++unobserved_count_;
  lock.unlock();
  if (is_exiting_) PrintFailures(owner);
  return [this, owner, number] {
    const std::lock_guard observer_lock(mutex_);
    MarkObserved(owner, number, 1);
  };
}

void PutTable::MarkObserved(const void* owner, uint64_t number, uint64_t count) {
  const auto failures = failures_.find(owner);
  if (failures == failures_.end()) return;
  const auto entry = failures->second.find(number);
  if (entry == failures->second.end()) return;
  unobserved_count_ -= count;
  entry->second.count -= count;
  if (entry->second.count == 0) failures->second.erase(entry);
  if (failures->second.empty()) failures_.erase(failures);
}

Status PutTable::TakeFailure(const void* owner) {
  const std::lock_guard lock(mutex_);
  const auto failures = failures_.find(owner);
  if (failures == failures_.end()) return {};
  uint64_t total_count = 0;
  for (const auto& [number, failure] : failures->second) total_count += failure.count;
  const auto entry = std::ranges::find_if(failures->second, [](const auto& other) {
    return other.second.status.code() != ErrorCode::kAlreadyExists;
  });
  Status status;
  if (entry != failures->second.end()) {
    status = entry->second.status;
    MarkObserved(owner, entry->first, entry->second.count);
  } else {
    status = failures->second.begin()->second.status;
    unobserved_count_ -= total_count;
    failures_.erase(failures);
  }
  return AppendOtherCount(status, total_count - 1);
}

void PutTable::PrintFailures(const void* owner) {
  std::map<ErrorCode, Failure> failures_by_code;
  std::unique_lock lock(mutex_);
  const auto failures = failures_.extract(owner);
  if (!failures) return;
  for (const auto& [number, failure] : failures.mapped()) {
    unobserved_count_ -= failure.count;
    Failure& total = failures_by_code[failure.status.code()];
    if (total.count == 0) total.status = failure.status;
    total.count += failure.count;
  }
  lock.unlock();
  for (const auto& [code, total] : failures_by_code) {
    PrintDiagnostic("rostrum: {}", AppendOtherCount(total.status, total.count - 1).message());
  }
}

Duration PutTable::GetExitTimeout() const {
  if (is_exiting_) return Duration::zero();  // FinishPuts has waited.
  if (IsExitingDuringCall()) return kInterruptedExitTimeout;
  const TimePoint end_time = AddTimeout(latest_deadline_, 2 * kReplyMargin);
  return std::max(kDefaultTimeout, GetRemainingTime(Clock::now(), end_time));
}

void PutTable::FinishPuts() {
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

void PutTable::DetachFromParent() {
  running_count_ = 0;
  unobserved_count_ = 0;
  latest_deadline_ = TimePoint();
  is_exiting_ = false;
  failures_.clear();
}

}  // namespace rostrum::client
