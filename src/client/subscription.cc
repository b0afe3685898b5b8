#include <atomic>
#include <condition_variable>
#include <mutex>

#include "base/scope_exit.h"
#include "client/client_impl.h"
#include "client/event_stream.h"
#include "client/idle_timer.h"
#include "client/pattern_check.h"
#include "protocol/group_messages.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

// A group member that has not polled for this long gives its buffered events back.
constexpr Duration kMaxBufferTime = std::chrono::milliseconds(200);
// The same for a download that it has already given back once, which must be able to finish.
constexpr Duration kMaxLoadBufferTime = std::chrono::seconds(10);

Status ValidateSubscribeOptions(const SubscribeOptions& options) {
  if (options.group.empty()) {
    if (!options.max_in_flight && !options.ack_timeout && !options.max_deliveries) return {};
    return {ErrorCode::kInvalidArgument,
            "max_in_flight, ack_timeout and max_deliveries need a group"};
  }
  if (options.max_in_flight == 0U || options.max_deliveries == 0U) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is 0; it must be at least 1",
                     options.max_in_flight == 0U ? "max_in_flight" : "max_deliveries");
  }
  if (options.ack_timeout && *options.ack_timeout <= Duration::zero()) {
    return MakeError(ErrorCode::kInvalidArgument, "ack_timeout is {} s; it must be positive",
                     ToSeconds(*options.ack_timeout));
  }
  return ValidateGroupName(options.group);
}

}  // namespace

// Makes an EventStream safe across threads and forks. Threads poll one at a time. A forked child
// becomes a new subscriber, which starts after the events that the parent had returned.
class Subscription::Impl {
 public:
  Impl(std::shared_ptr<Client::Impl> client, std::vector<std::string> patterns,
       SubscribeOptions options)
      : client_(std::move(client)),
        options_(std::move(options)),
        request_{.patterns = std::move(patterns),
                 .group = options_.group,
                 .start = options_.start,
                 .complete_steps = options_.complete_steps,
                 .max_in_flight = options_.max_in_flight.value_or(0),
                 .max_deliveries = options_.max_deliveries.value_or(0),
                 .ack_timeout = options_.ack_timeout.value_or(Duration())} {}

  ~Impl() {
    if (client::IsExitingDuringCall()) {
      client::AbandonInherited(state_);
    } else {
      state_->idle_timer.reset();
      state_->load_idle_timer.reset();
      WaitForAsyncAcks();
    }
  }

  Status Open(client::CallContext& call) {
    std::unique_ptr<client::EventStream> stream = CreateStream();
    ROSTRUM_RETURN_IF_ERROR(stream->Subscribe(call));
    const std::lock_guard lock(mutex_);
    request_ = stream->request();
    start_epoch_ = request_.start_epoch;
    state_->stream = std::move(stream);
    return {};
  }

  Result<std::optional<Event>> Poll(const CallOptions& options) {
    client::CallContext call({options.timeout, [&] {
                                return is_closed_ ||
                                       (options.is_interrupted && options.is_interrupted());
                              }});
    Result<std::optional<Event>> event = PollExclusively(call);
    if (event.code() == ErrorCode::kCancelled && is_closed_) return std::optional<Event>();
    return event;
  }

  bool HasEnded() const { return has_ended_; }

  Status Ack(const Event& event, const CallOptions& call) {
    if (options_.group.empty() || event.kind == EventKind::kRollback) return {};
    const Result<AckRequest> request = MakeAck(event);
    ROSTRUM_RETURN_IF_ERROR(request);
    client::CallContext context(call);
    return client::SendAcknowledgements(*client_->GetSession(), {&*request, 1}, context).front();
  }

  Result<AckFuture> AckAsync(const Event& event, const CallOptions& call) {
    if (options_.group.empty() || event.kind == EventKind::kRollback) {
      return client::AsyncAckQueue::MakeCompletedFuture();
    }
    Result<AckRequest> request = MakeAck(event);
    ROSTRUM_RETURN_IF_ERROR(request);
    client::CallContext context(call);
    has_async_acks_ = true;
    return client_->GetAsyncAcks().Submit(std::move(*request), context);
  }

  Status Nack(const Event& event, const CallOptions& call) {
    if (options_.group.empty() || event.kind == EventKind::kRollback) {
      return {ErrorCode::kInvalidArgument,
              "nack needs a subscription with a group, and an event other than a rollback"};
    }
    ROSTRUM_RETURN_IF_ERROR(MakeAck(event));
    std::unique_lock lock(mutex_);
    if (is_closed_) return {};
    const std::optional<DeliveryId> id = table_.FindReturnedEvent(event);
    if (!id) {
      table_.RecordUntrackedNack(event);
      return {};
    }
    if (table_.IsInherited(*id)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "version {} of {:?} was received before this process was forked; only the "
                       "process that polled an event can nack it",
                       event.version, event.name);
    }
    session::NackRequest request{request_.subscription, table_.RecordNack(*id)};
    lock.unlock();
    const Result<bool> is_accepted = client_->Call(std::move(request), call);
    lock.lock();
    if (is_accepted.ok() && *is_accepted) table_.ConfirmNack(*id);
    return is_accepted.status();
  }

  Status ReportUndecodable(const Event& event, const CallOptions& call) {
    if (options_.max_deliveries) return Nack(event, call);  // Nothing else bounds the repeats.
    const std::lock_guard lock(mutex_);
    if (const auto id = table_.FindReturnedEvent(event)) table_.ExemptFromLimit(*id);
    return {};
  }

  void Close() {
    if (client::IsExitingDuringCall()) return;
    WaitForAsyncAcks();
    std::unique_ptr<client::EventStream> stream;  // Destroyed after the lock is released.
    const std::lock_guard lock(mutex_);
    has_ended_ = true;
    is_closed_ = true;
    stream = std::move(state_->stream);
  }

 private:
  struct ProcessState {
    std::unique_ptr<client::EventStream> stream;       // The polling thread takes it for the call.
    std::optional<client::IdleTimer> idle_timer;       // Only the polling thread uses it.
    std::optional<client::IdleTimer> load_idle_timer;  // Likewise.
    bool is_polling = false;
    std::condition_variable poll_finished;
  };

  Result<AckRequest> MakeAck(const Event& event) const {
    return client::MakeEventAck(event, options_.group,
                                event.epoch == 0 ? start_epoch_ : Epoch{event.epoch});
  }

  // Once this member has left, another one would repeat the versions that they cover.
  void WaitForAsyncAcks() {
    if (!has_async_acks_.exchange(false)) return;
    client::CallScope scope;  // A destructor cannot be unwound.
    scope.Enter();
    client::CallContext call(CallOptions{});
    std::ignore = client_->GetAsyncAcks().WaitForSubmittedAcks(call);
  }

  std::unique_ptr<client::EventStream> CreateStream() {
    return std::make_unique<client::EventStream>(client_->GetSession(), request_, options_.copy,
                                                 table_, mutex_);
  }

  Result<std::optional<Event>> PollExclusively(client::CallContext& call) {
    std::unique_ptr<client::EventStream> stream;  // Destroyed after the lock is released.
    std::unique_lock lock(mutex_);
    const Result<bool> is_available =
        call.WaitUntil(lock, state_->poll_finished, [this] { return !state_->is_polling; });
    ROSTRUM_RETURN_IF_ERROR(is_available);
    if (!*is_available || has_ended_) return std::optional<Event>();
    state_->is_polling = true;
    // pthread_cancel destroys `stream`, and the next poll subscribes again.
    const ScopeExit end_poll([&] {
      if (!lock) lock.lock();
      state_->is_polling = false;
      state_->poll_finished.notify_one();
    });
    stream = std::move(state_->stream);
    lock.unlock();

    if (!stream) {
      stream = CreateStream();
      const std::lock_guard request_lock(mutex_);
      request_.subscription = stream->request().subscription;
    }
    Result<std::optional<Event>> result = stream->Poll(call);
    if (!options_.group.empty() && stream->HasBufferedEvents()) {
      RestartIdleTimer(state_->idle_timer, /*is_forced=*/false);
      if (stream->HasCancelledLoads())
        RestartIdleTimer(state_->load_idle_timer, /*is_forced=*/true);
    }

    lock.lock();
    if (result.ok() && *result) {
      Event& event = **result;
      event.group = options_.group;
      event.space_id = client_->space_id();
      if (event.kind == EventKind::kRollback) {
        request_.rollback_positions = stream->request().rollback_positions;
      }
    }
    if (request_.start_epoch < stream->request().start_epoch) {
      request_.start_epoch = stream->request().start_epoch;
      request_.deleted_streams = stream->request().deleted_streams;
    }
    if (stream->HasEnded()) has_ended_ = true;
    if (!is_closed_) state_->stream = std::move(stream);
    return result;
  }

  void RestartIdleTimer(std::optional<client::IdleTimer>& timer, bool is_forced) {
    if (!timer) {
      timer.emplace(is_forced ? kMaxLoadBufferTime : kMaxBufferTime,
                    [this, is_forced] { ReturnBufferedEvents(is_forced); });
    }
    timer->Restart();
  }

  void ReturnBufferedEvents(bool is_forced) {
    std::unique_ptr<client::EventStream> stream;  // Destroyed after the lock is released.
    std::unique_lock lock(mutex_);
    if (state_->is_polling || !state_->stream) return;
    state_->is_polling = true;
    stream = std::move(state_->stream);
    lock.unlock();
    stream->ReturnBufferedEvents(is_forced);
    lock.lock();
    if (!is_closed_) state_->stream = std::move(stream);
    state_->is_polling = false;
    state_->poll_finished.notify_one();
  }

  void DetachFromParent() {
    client::AbandonInherited(state_);
    state_ = std::make_unique<ProcessState>();
    table_.MarkInherited();
  }

  const std::shared_ptr<Client::Impl> client_;
  const SubscribeOptions options_;
  Epoch start_epoch_{};  // For events that the caller has built. Constant after Open.
  std::atomic<bool> has_ended_ = false;
  std::atomic<bool> is_closed_ = false;
  std::atomic<bool> has_async_acks_ = false;

  std::mutex mutex_;
  // Starts after the events that Poll has returned. Only the polling thread modifies it.
  session::SubscribeRequest request_;
  client::HeldEventTable table_{/*is_group_member=*/!options_.group.empty()};
  std::unique_ptr<ProcessState> state_ = std::make_unique<ProcessState>();
  client::ForkGuard fork_guard_{mutex_, {.in_child = [this] { DetachFromParent(); }}};
};

Result<std::optional<Event>> Subscription::Poll(const CallOptions& call) {
  return impl_->Poll(call);
}

bool Subscription::HasEnded() const { return impl_->HasEnded(); }

Status Subscription::Ack(const Event& event, const CallOptions& call) {
  return impl_->Ack(event, call);
}

Result<AckFuture> Subscription::AckAsync(const Event& event, const CallOptions& call) {
  return impl_->AckAsync(event, call);
}

Status Subscription::Nack(const Event& event, const CallOptions& call) {
  return impl_->Nack(event, call);
}

Status Subscription::ReportUndecodable(const Event& event, const CallOptions& call) {
  return impl_->ReportUndecodable(event, call);
}

void Subscription::Close() { impl_->Close(); }

Result<Subscription> Client::Subscribe(const std::vector<std::string>& patterns,
                                       const SubscribeOptions& options, const CallOptions& call) {
  if (patterns.empty()) return Status(ErrorCode::kInvalidArgument, "patterns is empty");
  ROSTRUM_RETURN_IF_ERROR(ValidateSubscribeOptions(options));
  client::CallContext context(call);
  ROSTRUM_RETURN_IF_ERROR(client::CheckPatterns(*impl_, patterns, context));
  auto subscription = std::make_shared<Subscription::Impl>(impl_, patterns, options);
  ROSTRUM_RETURN_IF_ERROR(subscription->Open(context));
  return Subscription(std::move(subscription));
}

}  // namespace rostrum
