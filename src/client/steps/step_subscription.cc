#include <atomic>
#include <deque>

#include "base/scope_exit.h"
#include "client/put/put_sequencer.h"
#include "client/steps/step.h"
#include "client/steps/step_group_member.h"
#include "protocol/names.h"

namespace rostrum {

// Threads poll one at a time. A forked child that uses the subscription becomes a new member.
class StepSubscription::Impl : public std::enable_shared_from_this<Impl> {
 public:
  Impl(std::shared_ptr<Client::Impl> client, std::string_view stream, SubscribeStepsOptions options,
       session::StepCursor cursor)
      : client_(std::move(client)),
        stream_(stream),
        options_(std::move(options)),
        cursor_(std::move(cursor)) {}

  ~Impl() {
    if (client::IsExitingDuringCall()) client::AbandonInherited(state_);
    Close();
  }

  // Returns null without a group.
  Result<std::shared_ptr<client::StepGroupMember>> GetMember(client::CallContext& call) {
    std::unique_lock lock(mutex_);
    if (state_->member || options_.group.empty()) return state_->member;
    const Epoch epoch = cursor_.epoch;
    lock.unlock();
    const auto member = client::StepGroupMember::Join(
        client_->GetSession(), {stream_, options_.group, client::GenerateRandomId()},
        options_.reader, epoch, call);
    ROSTRUM_RETURN_IF_ERROR(member);
    lock.lock();
    if (!state_->member) state_->member = *member;
    std::shared_ptr<client::StepGroupMember> current_member = state_->member;
    lock.unlock();
    if (current_member != *member || is_closed_) (*member)->Leave();
    return current_member;
  }

  Result<std::optional<Step>> Poll(const CallOptions& options) {
    client::CallContext call({options.timeout, [&] {
                                return is_closed_ ||
                                       (options.is_interrupted && options.is_interrupted());
                              }});
    std::unique_lock lock(mutex_);
    const Result<bool> is_available =
        call.WaitUntil(lock, state_->poll_finished, [this] { return !state_->is_polling; });
    Result<std::optional<Step>> step = std::optional<Step>();
    if (!is_available.ok()) step = is_available.status();
    if (is_available.ok() && *is_available) {
      state_->is_polling = true;
      const ScopeExit end_poll([&] {
        lock.lock();
        state_->is_polling = false;
        state_->poll_finished.notify_one();
      });
      lock.unlock();
      step = PollExclusively(call);
    }
    if (step.code() == ErrorCode::kCancelled && is_closed_) return std::optional<Step>();
    return step;
  }

  bool HasEnded() const { return has_ended_; }
  uint64_t GetRetiredCount() const { return retired_count_; }
  uint64_t GetIncompleteCount() const { return incomplete_count_; }

  std::vector<SkippedStep> ListSkippedSteps() {
    const std::lock_guard lock(mutex_);
    return {skipped_steps_.begin(), skipped_steps_.end()};
  }

  void Close() {
    if (client::IsExitingDuringCall()) return;
    client::CallScope scope;
    scope.Enter();
    has_ended_ = true;
    is_closed_ = true;
    std::unique_lock lock(mutex_);
    const std::shared_ptr<client::StepGroupMember> member = state_->member;
    lock.unlock();
    if (member) member->Leave();
  }

 private:
  static constexpr size_t kMaxSkippedStepCount = 4096;

  struct ProcessState {
    std::shared_ptr<client::StepGroupMember> member;
    bool is_polling = false;
    std::condition_variable poll_finished;
  };

  Result<std::optional<Step>> PollExclusively(client::CallContext& call) {
    while (!has_ended_) {
      const auto member = GetMember(call);
      ROSTRUM_RETURN_IF_ERROR(member);
      const uint64_t earlier_incomplete_count = incomplete_count_;
      Result<std::optional<session::StepReply>> reply = RequestStep(member->get(), call);
      if (reply.code() != ErrorCode::kUnavailable) ROSTRUM_RETURN_IF_ERROR(reply);
      if (reply.ok() && *reply) {
        const auto acknowledge = [self = shared_from_this()](const session::StepReply& step,
                                                             const LostNames& lost_names,
                                                             client::CallContext& ack_call) {
          const auto current_member = self->GetMember(ack_call);
          if (!current_member.ok() || !*current_member) return current_member.status();
          return (*current_member)->AckStep(step, lost_names, ack_call);
        };
        return std::optional(
            Step::Impl::CreateStep(client_, stream_, std::move(**reply), acknowledge, call));
      }
      // A request that reports incomplete steps can end before the next complete one.
      if (call.HasExpired() && incomplete_count_ == earlier_incomplete_count) break;
    }
    return std::optional<Step>();
  }

  Result<std::optional<session::StepReply>> RequestStep(client::StepGroupMember* member,
                                                        client::CallContext& call) {
    // A request that outlasts an interrupted poll can take a lease, so each is short.
    constexpr Duration kMaxWaitTime = std::chrono::seconds(2);
    session::PollStepRequest request{
        .member = member == nullptr ? StepGroupMemberId{stream_} : member->id(),
        .shares_steps = member != nullptr && !options_.reader,
        .name_count = options_.name_count.value_or(0),
        .cursor = cursor_,
        .wait_time = kMaxWaitTime};
    if (member != nullptr) request.held_steps = member->ListHeldSteps();
    Result<session::PollStepRequest::Reply> reply = client_->Call(std::move(request), call);
    ROSTRUM_RETURN_IF_ERROR(reply);
    if (reply->step && member != nullptr) member->HoldStep(reply->step->key);
    const std::lock_guard lock(mutex_);
    for (const auto& [step, is_incomplete] : reply->skipped_steps) {
      ++(is_incomplete ? incomplete_count_ : retired_count_);
      if (skipped_steps_.size() == kMaxSkippedStepCount) skipped_steps_.pop_front();
      skipped_steps_.push_back({step, is_incomplete});
    }
    cursor_ = std::move(reply->cursor);
    if (reply->has_ended) has_ended_ = true;
    return std::move(reply->step);
  }

  void DetachFromParent() {
    client::AbandonInherited(state_);
    state_ = std::make_unique<ProcessState>();
  }

  const std::shared_ptr<Client::Impl> client_;
  const std::string stream_;
  const SubscribeStepsOptions options_;
  std::atomic<bool> has_ended_ = false;
  std::atomic<bool> is_closed_ = false;
  std::atomic<uint64_t> retired_count_ = 0;
  std::atomic<uint64_t> incomplete_count_ = 0;

  std::mutex mutex_;
  session::StepCursor cursor_;  // Only the polling thread modifies it.
  std::deque<SkippedStep> skipped_steps_;
  std::unique_ptr<ProcessState> state_ = std::make_unique<ProcessState>();
  client::ForkGuard fork_guard_{mutex_, {.in_child = [this] { DetachFromParent(); }}};
};

Result<std::optional<Step>> StepSubscription::Poll(const CallOptions& call) {
  return impl_->Poll(call);
}

bool StepSubscription::HasEnded() const { return impl_->HasEnded(); }
uint64_t StepSubscription::GetRetiredCount() const { return impl_->GetRetiredCount(); }
uint64_t StepSubscription::GetIncompleteCount() const { return impl_->GetIncompleteCount(); }
std::vector<SkippedStep> StepSubscription::ListSkippedSteps() const {
  return impl_->ListSkippedSteps();
}
void StepSubscription::Close() { impl_->Close(); }

Result<StepSubscription> Client::SubscribeSteps(std::string_view stream,
                                                const SubscribeStepsOptions& options,
                                                const CallOptions& call) {
  ROSTRUM_RETURN_IF_ERROR(client::ValidateStepSource(stream, options.name_count));
  if (!options.group.empty()) ROSTRUM_RETURN_IF_ERROR(ValidateGroupName(options.group));
  if (options.reader && (options.group.empty() || options.reader->rank >= options.reader->size)) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "reader is ({}, {}) and group is {:?}; a reader needs a group, and a rank below "
        "its size",
        options.reader->rank, options.reader->size, options.group);
  }
  client::CallContext context(call);
  const auto cursor = impl_->Call(session::BeginStepsRequest{std::string(stream)}, context);
  ROSTRUM_RETURN_IF_ERROR(cursor);
  auto subscription = std::make_shared<StepSubscription::Impl>(impl_, stream, options, *cursor);
  ROSTRUM_RETURN_IF_ERROR(subscription->GetMember(context));
  return StepSubscription(std::move(subscription));
}

}  // namespace rostrum
