#include "client/async_ack_queue.h"

#include <unistd.h>

#include <atomic>
#include <map>

#include "client/background_thread.h"

namespace rostrum {

struct client::AsyncAckQueue::Batch {
  Status WaitUntilDone(CallContext& call) {
    if (is_done) return {};
    if (getpid() != process_id) {
      return {ErrorCode::kOutcomeUnknown, "the acknowledgement is running in the parent process"};
    }
    std::unique_lock lock(mutex);
    const Result<bool> has_ended = call.WaitUntil(lock, done, [this] { return is_done.load(); });
    ROSTRUM_RETURN_IF_ERROR(has_ended);
    if (*has_ended) return {};
    return {ErrorCode::kOutcomeUnknown, "an acknowledgement was still running at the timeout"};
  }

  struct Failure {
    Status status;
    std::function<void()> on_observed;
  };

  const pid_t process_id = getpid();
  std::vector<AckRequest> requests;
  TimePoint deadline;  // The latest among `requests`.
  std::mutex mutex;
  std::condition_variable done;
  std::atomic<bool> is_done = false;
  std::map<size_t, Failure> failures;  // By index. Immutable once `is_done` is set.
};

class AckFuture::Impl {
 public:
  Impl(std::shared_ptr<client::AsyncAckQueue::Batch> batch, size_t index)
      : batch_(std::move(batch)), index_(index) {}

  bool IsDone() const { return !batch_ || batch_->is_done; }

  Status Wait(client::CallContext& call) {
    if (!batch_) return {};
    ROSTRUM_RETURN_IF_ERROR(batch_->WaitUntilDone(call));
    const auto failure = batch_->failures.find(index_);
    if (failure == batch_->failures.end()) return {};
    if (!is_observed_.exchange(true)) failure->second.on_observed();
    return failure->second.status;
  }

 private:
  const std::shared_ptr<client::AsyncAckQueue::Batch> batch_;  // Null if there was nothing to do.
  const size_t index_;
  std::atomic<bool> is_observed_ = false;
};

bool AckFuture::IsDone() const { return impl_->IsDone(); }

Status AckFuture::Wait(const CallOptions& call) const {
  client::CallContext context(call);
  return impl_->Wait(context);
}

namespace client {

AckFuture AsyncAckQueue::MakeCompletedFuture() {
  return AckFuture(std::make_shared<AckFuture::Impl>(nullptr, 0));
}

Result<AckFuture> AsyncAckQueue::Submit(AckRequest request, CallContext& call) {
  if (put_table_.IsExiting()) {  // Nothing would wait for the thread.
    ROSTRUM_RETURN_IF_ERROR(SendAcknowledgements(*session_, {&request, 1}, call).front());
    return MakeCompletedFuture();
  }
  std::unique_lock lock(mutex_);
  const Result<bool> has_capacity = call.WaitUntil(lock, batch_taken_, [this] {
    return !next_batch_ || next_batch_->requests.size() < kMaxAcksPerBatch;
  });
  ROSTRUM_RETURN_IF_ERROR(has_capacity);
  if (!*has_capacity) {
    return MakeError(ErrorCode::kUnavailable,
                     "{} earlier acknowledgements were still queued at the timeout",
                     kMaxAcksPerBatch);
  }
  if (!is_thread_running_) {
    ROSTRUM_RETURN_IF_ERROR(
        StartBackgroundThread("rostrum-ack", [self = shared_from_this()] { self->RunThread(); }));
    is_thread_running_ = true;
  }
  if (!next_batch_) {
    last_batch_ = next_batch_ = std::make_shared<Batch>();
    batch_added_.notify_one();
  }
  put_table_.RecordStart(call.deadline());
  next_batch_->deadline = std::max(next_batch_->deadline, call.deadline());
  next_batch_->requests.push_back(std::move(request));
  return AckFuture(
      std::make_shared<AckFuture::Impl>(next_batch_, next_batch_->requests.size() - 1));
}

Status AsyncAckQueue::WaitForSubmittedAcks(CallContext& call) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Batch> batch = last_batch_;
  lock.unlock();
  return batch ? batch->WaitUntilDone(call) : Status();
}

void AsyncAckQueue::RunThread() {
  constexpr Duration kIdleTimeout = std::chrono::milliseconds(100);
  std::unique_lock lock(mutex_);
  while (batch_added_.wait_for(lock, kIdleTimeout, [this] { return next_batch_ != nullptr; })) {
    const std::shared_ptr<Batch> batch = std::exchange(next_batch_, nullptr);
    batch_taken_.notify_all();
    lock.unlock();
    SendBatch(*batch);
    lock.lock();
  }
  is_thread_running_ = false;
}

void AsyncAckQueue::SendBatch(Batch& batch) {
  const std::vector<AckRequest> requests = std::move(batch.requests);
  CallContext call(batch.deadline, {});
  const std::vector<Status> statuses = SendAcknowledgements(*session_, requests, call);
  for (size_t index = 0; index < statuses.size(); ++index) {
    if (statuses[index].ok()) continue;
    const Status status =
        MakeError(statuses[index].code(), "the acknowledgement of version {} of {:?} failed: {}",
                  requests[index].first_version, requests[index].name, statuses[index].message());
    batch.failures[index] = {status, put_table_.RecordFailure(failure_owner_, status)};
  }
  for (size_t count = 0; count < requests.size(); ++count) put_table_.RecordEnd();
  const std::lock_guard lock(batch.mutex);
  batch.is_done = true;
  batch.done.notify_all();
}

}  // namespace client
}  // namespace rostrum
