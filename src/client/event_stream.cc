#include "client/event_stream.h"

#include <algorithm>

#include "client/get/object_loader.h"

namespace rostrum::client {
namespace {

// A recovery step gets at least this long, so that polls with a short timeout make progress too.
constexpr Duration kMinRecoveryTimeout = std::chrono::milliseconds(500);

// Between polls, a subscription follows the client back to its preferred node.
constexpr Duration kMaxPollTimeout = std::chrono::seconds(2);

CallContext ExtendForRecovery(const CallContext& call) {
  return call.WithDeadline(std::max(call.deadline(), Clock::now() + kMinRecoveryTimeout));
}

// Shards store the result, so this function must never change.
Sequence MakeSequence(const VersionInfo& input, std::string_view group) {
  const uint64_t hash = MixBits(MixBits(HashText(input.name) + input.origin) + HashText(group));
  return {{.id = hash | 1, .origin = input.origin}, input.version};
}

bool IsTransient(const Status& status) {
  return status.code() == ErrorCode::kUnavailable || status.code() == ErrorCode::kBackpressure ||
         status.code() == ErrorCode::kOutcomeUnknown;
}

}  // namespace

EventStream::EventStream(std::shared_ptr<Session> session, session::SubscribeRequest request,
                         bool copy)
    : session_(std::move(session)), copy_(copy), request_(std::move(request)) {
  request_.subscription = SubscriptionId{GenerateRandomId()};
}

Status EventStream::Subscribe(CallContext& call) {
  while (true) {
    Result<std::shared_ptr<Connection>> connection = session_->connections->GetConnection(call);
    ROSTRUM_RETURN_IF_ERROR(connection);
    if (is_subscribed_ && *connection == connection_) return {};
    Unsubscribe();
    connection_ = std::move(*connection);
    if (!copy_) arrivals_.emplace(connection_, *session_->workers);

    CallContext subscribe_call = ExtendForRecovery(call);
    request_.timeout = subscribe_call.GetRemainingTime();
    const auto reply = CallNode(connection_, request_, subscribe_call);
    ++request_.attempt;
    if (IsConnectionFailure(reply.status(), *connection_)) continue;
    if (reply.code() == ErrorCode::kOutcomeUnknown) {
      return {ErrorCode::kUnavailable, reply.status().message()};
    }
    ROSTRUM_RETURN_IF_ERROR(reply);
    if (request_.start != StartPosition::kEarliest) request_.positions = reply->message.positions;
    if (request_.start_epoch == Epoch{}) request_.start_epoch = reply->message.start_epoch;
    request_.start = StartPosition::kEarliest;
    request_.rollback_positions = reply->message.rollback_positions;
    is_subscribed_ = true;
    return {};
  }
}

void EventStream::Unsubscribe() {
  // The positions do not cover the reply to an abandoned poll, so its events are sent again.
  poll_.reset();
  is_subscribed_ = false;
  if (connection_) connection_->Send(session::UnsubscribeNotice{request_.subscription});
}

Result<std::optional<Event>> EventStream::Poll(CallContext& call) {
  uint32_t failure_count = 0;
  while (!HasEnded()) {
    if (events_.empty() && !rollbacks_.empty()) return std::optional(TakeRollbackEvent());
    Status status = events_.empty() ? ReceiveEvents(call) : Status();
    if (!events_.empty()) {
      status = LoadEventObject(events_.front(), call);
      if (status.ok()) {
        std::optional<Event> event = std::move(events_.front().event);
        events_.pop_front();
        return event;
      }
    }
    if (!status.ok() && !IsTransient(status)) return status;
    if (call.HasExpired()) break;
    if (!status.ok()) ROSTRUM_RETURN_IF_ERROR(call.SleepBeforeRetry(++failure_count));
  }
  return std::optional<Event>();
}

Status EventStream::ReceiveEvents(CallContext& call) {
  ROSTRUM_RETURN_IF_ERROR(Subscribe(call));
  if (!poll_) {
    const session::PollRequest request{request_.subscription,
                                       std::min(call.GetRemainingTime(), kMaxPollTimeout)};
    auto poll = PendingReply<session::PollReply>::Start(connection_, request);
    ROSTRUM_RETURN_IF_ERROR(poll);
    poll_ = std::move(*poll);
    poll_deadline_ = Clock::now() + request.timeout;
  }
  if (arrivals_) {
    ROSTRUM_RETURN_IF_ERROR(
        arrivals_->RunUntil([&poll = *poll_] { return poll.HasReply(); }, call));
  }
  // The node does not answer the poll of an interrupted call by this call's deadline.
  const bool outlasts_call = poll_deadline_ > AddTimeout(call.deadline(), kCheckInterval);
  CallContext wait_call =
      call.WithDeadline(outlasts_call ? call.deadline() - kReplyMargin : call.deadline());
  ROSTRUM_RETURN_IF_ERROR(poll_->Wait(wait_call));
  Result<Received<session::PollReply>> reply = poll_->TakeReply();
  poll_.reset();
  if (reply.code() == ErrorCode::kNotFound || reply.code() == ErrorCode::kCancelled) {
    is_subscribed_ = false;  // The node no longer serves the subscription.
    return {ErrorCode::kUnavailable, reply.status().message()};
  }
  ROSTRUM_RETURN_IF_ERROR(reply);
  BufferEvents(std::move(*reply));
  return {};
}

Event EventStream::TakeRollbackEvent() {
  const RollbackEvent rollback = std::move(rollbacks_.front());
  rollbacks_.pop_front();
  request_.rollback_positions[rollback.stream] = rollback.revision;
  return {.kind = EventKind::kRollback, .name = rollback.stream, .step = rollback.step};
}

void EventStream::BufferEvents(Received<session::PollReply> reply) {
  has_received_all_ = reply.message.has_ended;
  rollbacks_.assign(reply.message.rollbacks.begin(), reply.message.rollbacks.end());
  for (session::EventReply& event : reply.message.events) {
    request_.positions[event.name] = event.last_version;
    BufferedEvent& buffered = events_.emplace_back();
    buffered.event = {event.kind, std::move(event.name), event.version, event.last_version};
    buffered.event.step = event.step;
    if (!event.object) continue;
    ReceivedObject location{std::move(*event.object), reply.connection};
    if (const auto* shared = std::get_if<session::SharedLocation>(&location.message.location)) {
      location.pins.insert(reply.pins.extract(shared->pin));
    }
    if (arrivals_) location.known_checksums = arrivals_->TakeChecksums(location.message);
    buffered.location = std::move(location);
  }
}

Status EventStream::LoadEventObject(BufferedEvent& buffered, CallContext& call) {
  Event& event = buffered.event;
  if (event.kind != EventKind::kData) return {};
  if (!buffered.location) {
    CallContext get_call = ExtendForRecovery(call);
    Result<ReceivedObject> reply = session_->connections->Call(
        session::GetRequest{
            .name = event.name, .selector = {event.version}, .start_epoch = request_.start_epoch},
        get_call);
    // A published version is not found after the deletion of its stream.
    if (reply.code() == ErrorCode::kRetired || reply.code() == ErrorCode::kNotFound ||
        reply.code() == ErrorCode::kLost) {
      event.kind = reply.code() == ErrorCode::kLost ? EventKind::kLost : EventKind::kRetired;
      return {};
    }
    ROSTRUM_RETURN_IF_ERROR(reply);
    buffered.location = std::move(*reply);
  }
  // The timeout bounds the wait for an event. If it also ended a download that makes progress,
  // short polls would never deliver a large object.
  CallContext load_call = call.WithDeadline(kNoDeadline);
  Result<Object> object = LoadObject(*session_, *buffered.location, {.copy = copy_},
                                     ++buffered.attempt_count, load_call);
  if (object.code() == ErrorCode::kUnavailable) buffered.location.reset();
  ROSTRUM_RETURN_IF_ERROR(object);
  event.sequence = MakeSequence(object->info, request_.group);
  event.object = std::move(*object);
  return {};
}

}  // namespace rostrum::client
