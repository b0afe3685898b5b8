#include "client/put/async_put_queue.h"

#include <algorithm>
#include <thread>

#include "base/scope_exit.h"
#include "client/background_thread.h"
#include "protocol/names.h"
#include "protocol/put_messages.h"

namespace rostrum::client {
namespace {

constexpr Duration kThreadIdleTimeout = std::chrono::seconds(10);
// How often to check puts that wait for another thread's put, or that span two connections.
constexpr Duration kFailoverPollInterval = std::chrono::milliseconds(5);

}  // namespace

Result<PutFuture> AsyncPutQueue::Submit(std::unique_ptr<PutOperation> operation,
                                        CallContext& call) {
  const std::string stream(GetStreamName(operation->name()));
  bool has_slot = false;
  const ScopeExit release_unused_slot([&] {
    if (!has_slot || !operation) return;
    const std::lock_guard lock(mutex_);
    ReleaseSlot(stream, std::this_thread::get_id());
    slot_released_.notify_all();
  });
  ROSTRUM_RETURN_IF_ERROR(operation->RunSuspendably(call, [&](CallContext& slot_call) {
    Status status = AcquireSlot(stream, slot_call);
    has_slot = status.ok();
    return status;
  }));
  ROSTRUM_RETURN_IF_ERROR(operation->SendAttempt(call));
  operation->CopyUploadedSource();
  auto future = std::make_shared<PutFuture::Impl>();
  if (!operation->OwnsSource() || operation->HasOutcome() || put_table_.IsExiting()) {
    // A large upload has no local copy to resend. Its replication overlapped the upload, so
    // waiting for the commit takes less time than making a copy would.
    Result<VersionInfo> result = operation->Finish(call);
    if (result.code() == ErrorCode::kCancelled) return result.status();
    ResolveFuture(*future, operation->name(), std::move(result));
    return PutFuture(std::move(future));
  }

  const std::optional<PendingReply<session::PutReply>> commit = operation->commit();
  {
    const std::lock_guard lock(mutex_);
    running_puts_.emplace_hint(running_puts_.end(), ++submitted_count_,
                               RunningPut{operation->name(), operation->step()});
    submitted_puts_.push_back(
        {std::move(operation), CallContext(call.deadline(), {}), future, submitted_count_});
    put_table_.RecordStart(call.deadline());
    has_submitted_puts_ = true;
  }
  put_submitted_.notify_one();
  // If the thread has read this reply already, no further reply would wake it.
  if (commit && commit->HasReply()) commit->connection()->WakeWaiters();
  return PutFuture(std::move(future));
}

Status AsyncPutQueue::WaitForSubmittedPuts(CallContext& call, const PutFilter& filter) {
  std::unique_lock lock(mutex_);
  const auto is_awaited = [&filter, last_number = submitted_count_](const auto& entry) {
    return entry.first <= last_number && (!filter || filter(entry.second.name, entry.second.step));
  };
  const Result<bool> have_ended = call.WaitUntil(
      lock, slot_released_, [&] { return std::ranges::none_of(running_puts_, is_awaited); });
  ROSTRUM_RETURN_IF_ERROR(have_ended);
  if (*have_ended) return {};
  return MakeError(ErrorCode::kOutcomeUnknown,
                   "{} asynchronous puts were still running at the timeout",
                   std::ranges::count_if(running_puts_, is_awaited));
}

Status AsyncPutQueue::RunRemoval(const PutFilter& filter,
                                 const std::function<Status()>& remove_versions) {
  std::unique_lock lock(mutex_);
  const auto removal = removals_.emplace(removals_.end());
  for (const auto& [number, put] : running_puts_) {
    if (filter(put.name, put.step)) removal->put_numbers.insert(number);
  }
  lock.unlock();
  const ScopeExit erase_removal([&] {
    const std::lock_guard erase_lock(mutex_);
    removals_.erase(removal);
  });
  ROSTRUM_RETURN_IF_ERROR(remove_versions());
  lock.lock();
  const std::vector<PutFuture> refused_puts = std::move(removal->refused_puts);
  lock.unlock();
  for (const PutFuture& future : refused_puts) std::ignore = future.Wait();  // Marks it observed.
  return {};
}

void AsyncPutQueue::CancelCapacityWaits(std::list<Put>& puts) {
  std::set<uint64_t> put_numbers;
  std::unique_lock lock(mutex_);
  for (const Removal& removal : removals_) {
    put_numbers.insert(removal.put_numbers.begin(), removal.put_numbers.end());
  }
  lock.unlock();
  std::set<std::string> cancelled_names;  // Their later puts follow one that ends by itself.
  const size_t ended_count = puts.remove_if([&](Put& put) {
    if (!put_numbers.contains(put.number)) return false;
    const std::string& name = put.operation->name();
    if (cancelled_names.contains(name) || !put.operation->IsRetryBlocked()) {
      cancelled_names.insert(name);
      put.operation->CancelCapacityWait();
      return false;
    }
    if (put.operation->may_have_committed()) {
      put.operation->SendCancellation(put.call);
      return false;
    }
    EndPut(put, session::MakeEndedWaitError(name));
    return true;
  });
  if (ended_count > 0) slot_released_.notify_all();
}

void AsyncPutQueue::Close() {
  // Without a connection, the remaining puts fail at once.
  CallContext call({.timeout = kReplyMargin});
  std::ignore = WaitForSubmittedPuts(call);
  put_table_.PrintFailures(this);
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  put_submitted_.notify_one();
}

Status AsyncPutQueue::AcquireSlot(std::string_view stream, CallContext& call) {
  const auto count_stream_slots = [&]() -> size_t {
    const auto entry = slot_counts_by_stream_.find(stream);
    return entry == slot_counts_by_stream_.end() ? 0 : entry->second;
  };
  std::unique_lock lock(mutex_);
  const Result<bool> has_slot = call.WaitUntil(lock, slot_released_, [&] {
    if (used_slot_count_ < kMaxPutCount) return true;
    const auto thread = slot_counts_by_thread_.find(std::this_thread::get_id());
    return count_stream_slots() < kReservedPutCount &&
           (used_slot_count_ < kMaxCountWithReserves || thread == slot_counts_by_thread_.end() ||
            thread->second < kReservedPutCount);
  });
  ROSTRUM_RETURN_IF_ERROR(has_slot);
  if (!*has_slot) {
    return MakeError(ErrorCode::kBackpressure,
                     "the client still had {} asynchronous puts running at the timeout, {} of them "
                     "to stream {:?}",
                     used_slot_count_, count_stream_slots(), stream);
  }
  if (!is_thread_running_) {
    ROSTRUM_RETURN_IF_ERROR(
        StartBackgroundThread("rostrum-put", [self = shared_from_this()] { self->RunThread(); }));
    is_thread_running_ = true;
  }
  ++used_slot_count_;
  ++slot_counts_by_stream_[std::string(stream)];
  ++slot_counts_by_thread_[std::this_thread::get_id()];
  return {};
}

void AsyncPutQueue::ReleaseSlot(std::string_view stream, std::thread::id thread) {
  if (--slot_counts_by_thread_.at(thread) == 0) slot_counts_by_thread_.erase(thread);
  --used_slot_count_;
  const auto entry = slot_counts_by_stream_.find(stream);
  if (--entry->second == 0) slot_counts_by_stream_.erase(entry);
}

void AsyncPutQueue::ResolveFuture(PutFuture::Impl& future, std::string_view name,
                                  Result<VersionInfo> result) {
  std::function<void()> mark_observed;
  if (!result.ok()) {
    mark_observed = put_table_.RecordFailure(
        this, MakeError(result.code(), "the asynchronous put of {:?} failed: {}", name,
                        result.status().message()));
  }
  future.SetResult(std::move(result), std::move(mark_observed));
}

void AsyncPutQueue::EndPut(Put& put, Result<VersionInfo> result) {
  const std::string name = std::exchange(put.operation, nullptr)->name();
  const bool lacks_capacity = result.code() == ErrorCode::kBackpressure;
  ResolveFuture(*put.future, name, std::move(result));
  put_table_.RecordEnd();
  const std::lock_guard lock(mutex_);
  for (Removal& removal : removals_) {
    if (lacks_capacity && removal.put_numbers.contains(put.number)) {
      removal.refused_puts.emplace_back(put.future);
    }
  }
  running_puts_.erase(put.number);
  ReleaseSlot(GetStreamName(name), put.thread);
}

void AsyncPutQueue::RunThread() {
  std::list<Put> puts;
  TimePoint next_check_time;
  TimePoint next_cancellation_time;
  while (true) {
    {
      std::unique_lock lock(mutex_);
      const auto has_work = [&] { return !puts.empty() || has_submitted_puts_; };
      while (!has_work()) {
        put_submitted_.wait_for(lock, kThreadIdleTimeout, [&] {
          return has_work() || (is_closed_ && used_slot_count_ == 0);
        });
        is_thread_running_ = used_slot_count_ > 0;
        if (!is_thread_running_) return;
      }
      puts.splice(puts.end(), submitted_puts_);
      has_submitted_puts_ = false;
    }
    if (Clock::now() >= next_cancellation_time) {  // Each new attempt needs another notice.
      next_cancellation_time = Clock::now() + kCheckInterval;
      CancelCapacityWaits(puts);
    }
    const bool should_check_timeouts = Clock::now() >= next_check_time;
    if (should_check_timeouts) next_check_time = Clock::now() + kFailoverPollInterval;
    const size_t finished_count = puts.remove_if([&](Put& put) {
      const auto& commit = put.operation->commit();
      const bool is_waiting = commit && !commit->HasReply() && !commit->connection()->HasFailed();
      if (is_waiting && !should_check_timeouts) return false;
      PutOperation::Outcome outcome = put.operation->Advance(put.call);
      if (outcome) EndPut(put, std::move(*outcome));
      return outcome.has_value();
    });
    if (finished_count > 0) slot_released_.notify_all();
    if (!puts.empty()) WaitForProgress(puts);
  }
}

void AsyncPutQueue::WaitForProgress(const std::list<Put>& puts) {
  Connection* connection = nullptr;
  Duration max_wait_time = kCheckInterval;
  for (const Put& put : puts) {
    const auto& commit = put.operation->commit();
    if (commit && connection == nullptr) connection = commit->connection().get();
    if (commit && connection == commit->connection().get()) continue;
    max_wait_time = kFailoverPollInterval;
    if (commit) std::exchange(connection, commit->connection().get())->ProcessAvailableReplies();
  }
  if (connection == nullptr) return std::this_thread::sleep_for(max_wait_time);

  const auto has_reply = [](const Put& put) {
    const auto& commit = put.operation->commit();
    return commit && commit->HasReply();
  };
  connection->ProcessReplies(
      [&] { return has_submitted_puts_ || std::ranges::any_of(puts, has_reply); }, max_wait_time);
}

}  // namespace rostrum::client
