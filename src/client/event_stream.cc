#include "client/event_stream.h"

#include <unistd.h>

#include <algorithm>
#include <set>
#include <string_view>
#include <thread>

#include "base/host.h"
#include "client/get/object_loader.h"
#include "client/subscription_positions.h"
#include "protocol/group_messages.h"

namespace rostrum::client {
namespace {

// A recovery step gets at least this long, so that polls with a short timeout make progress too.
constexpr Duration kMinRecoveryTimeout = std::chrono::milliseconds(500);

// Between polls, a subscription follows the client back to its preferred node.
constexpr Duration kMaxPollTimeout = std::chrono::seconds(2);

// While some names are stalled, polls alternate with checks of their loads.
constexpr Duration kStalledPollTimeout = std::chrono::milliseconds(10);
constexpr Duration kLocateTimeout = std::chrono::seconds(5);
// For a load that has failed in this process, as for lack of memory.
constexpr Duration kLocalFailureRetryDelay = std::chrono::milliseconds(250);
constexpr size_t kMaxBufferedEventCount = 16384;
constexpr ptrdiff_t kMaxLoadCount = 16;
constexpr uint32_t kMaxDirectAttemptCount = 2;
// A download that stalls on the polling thread starts again in the background.
constexpr uint64_t kMaxRestartedBytes = 64 * kMiB;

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
                         bool copy, HeldEventTable& table, std::mutex& table_mutex)
    : session_(std::move(session)),
      copy_(copy),
      table_(table),
      table_mutex_(table_mutex),
      request_(std::move(request)) {
  request_.subscription = SubscriptionId{GenerateRandomId()};
  request_.host = GetHostName();
  request_.process_id = getpid();
  CallTable(&HeldEventTable::DiscardBufferedEvents);  // Those of a previous stream.
}

Status EventStream::Subscribe(CallContext& call) {
  while (true) {
    Result<std::shared_ptr<Connection>> connection = session_->connections->GetConnection(call);
    ROSTRUM_RETURN_IF_ERROR(connection);
    if (is_subscribed_ && *connection == connection_) return {};
    Unsubscribe(/*will_resume=*/true);
    connection_ = std::move(*connection);
    if (!request_.group.empty()) connection_->StartHeartbeats();
    if (!copy_) arrivals_.emplace(connection_, *session_->workers);

    CallContext subscribe_call = ExtendForRecovery(call);
    request_.timeout = subscribe_call.GetRemainingTime();
    session::SubscribeRequest request = request_;
    request.report = CallTable(&HeldEventTable::BeginResumption);
    HeldEventTable::PageCursor cursor;
    const auto read_page = [&] {
      return CallTable(&HeldEventTable::ReadPage, cursor, Clock::now());
    };
    const auto reply = SendSubscription(connection_, std::move(request), read_page, subscribe_call);
    ++request_.attempt;
    if (IsConnectionFailure(reply.status(), *connection_)) continue;
    if (reply.code() == ErrorCode::kOutcomeUnknown) {
      return {ErrorCode::kUnavailable, reply.status().message()};
    }
    ROSTRUM_RETURN_IF_ERROR(reply);
    if (request_.start != StartPosition::kEarliest) {
      CallTable(&HeldEventTable::SetStartPositions, reply->message.positions);
    }
    if (request_.start_epoch == Epoch{}) request_.start_epoch = reply->message.start_epoch;
    request_.has_started_at_latest |= request_.start == StartPosition::kLatest;
    request_.start = StartPosition::kEarliest;
    request_.rollback_positions = reply->message.rollback_positions;
    is_subscribed_ = true;
    return {};
  }
}

void EventStream::RemoveDiscardedEvents() {
  std::vector<DeliveryId> ids;
  {
    const std::lock_guard lock(table_mutex_);
    if (std::exchange(discard_count_, table_.discard_count()) == table_.discard_count()) return;
    for (const BufferedEvent& buffered : events_) {
      if (!table_.IsBuffered(buffered.id)) ids.push_back(buffered.id);
    }
  }
  std::erase_if(events_, [&](const BufferedEvent& buffered) {
    if (!std::ranges::binary_search(ids, buffered.id)) return false;
    if (buffered.load) load_sources_.extract(buffered.source_node);
    return true;
  });
}

void EventStream::SendReport() {
  if (!is_subscribed_) return;  // The resumption has a report.
  connection_->Send(session::ReportDeliveriesNotice{request_.subscription,
                                                    CallTable(&HeldEventTable::TakeReport)});
}

Result<bool> EventStream::IsAcknowledgedByGroup(const Event& event, CallContext& call) {
  if (request_.group.empty()) return false;
  CallContext check_call = ExtendForRecovery(call);
  const auto reply = session_->connections->Call(
      session::IsAcknowledgedRequest{
          {{}, event.name, request_.group, event.version, Epoch{event.epoch}}},
      check_call);
  if (reply.code() == ErrorCode::kLost) return false;
  ROSTRUM_RETURN_IF_ERROR(reply);
  return reply->message;
}

void EventStream::Unsubscribe(bool will_resume) {
  // The positions do not cover the reply to an abandoned poll, so its events are sent again.
  poll_.reset();
  is_subscribed_ = false;
  if (connection_) {
    connection_->Send(session::UnsubscribeNotice{
        request_.subscription, CallTable(&HeldEventTable::TakeReport), will_resume});
  }
}

Result<std::optional<Event>> EventStream::Poll(CallContext& call) {
  uint32_t failure_count = 0;
  while (!HasEnded()) {
    RemoveDiscardedEvents();
    Status status = events_.empty() && rollbacks_.empty() ? ReceiveEvents(call) : Status();
    if (events_.empty() && !rollbacks_.empty()) return std::optional(TakeRollbackEvent());
    Result<std::optional<Event>> event = TakeLoadedEvent(call);
    if (!event.ok() || *event) return event;
    if (!events_.empty()) status = ReceiveBesideStalledEvents(call);
    if (!status.ok() && !IsTransient(status)) return status;
    if (call.HasExpired()) break;
    if (!status.ok()) ROSTRUM_RETURN_IF_ERROR(call.SleepBeforeRetry(++failure_count));
  }
  return std::optional<Event>();
}

void EventStream::ReturnBufferedEvents(bool is_forced) {
  // The reply to an outstanding poll would receive them again.
  if (!is_subscribed_ || poll_ || events_.empty()) return;
  if (cancelled_loads_.size() >= kMaxBufferedEventCount) cancelled_loads_.clear();
  std::vector<DeliveryId> ids;
  for (const BufferedEvent& buffered : events_) {
    const Event& event = buffered.event;
    if (is_forced || buffered.attempt_count == 0 ||
        cancelled_loads_.emplace(event.name, event.version).second) {
      ids.push_back(buffered.id);
    }
  }
  CallTable(&HeldEventTable::DiscardEvents, ids);
  RemoveDiscardedEvents();
  SendReport();
}

Status EventStream::ReceiveEvents(CallContext& call) {
  ROSTRUM_RETURN_IF_ERROR(Subscribe(call));
  if (!poll_) {
    const session::PollRequest request{request_.subscription,
                                       std::min(call.GetRemainingTime(), kMaxPollTimeout),
                                       CallTable(&HeldEventTable::TakeReport)};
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
  CallTable(&HeldEventTable::RecordRollback, rollback);
  return {.kind = EventKind::kRollback,
          .name = rollback.stream,
          .step = rollback.step,
          .pattern = rollback.pattern};
}

void EventStream::BufferEvents(Received<session::PollReply> reply) {
  DeliveryId id = CallTable(&HeldEventTable::ApplyReply, reply.message);
  bool needs_download = false;
  has_received_all_ = reply.message.has_ended;
  request_.start_epoch = reply.message.start_epoch;
  request_.deleted_streams = std::move(reply.message.deleted_streams);
  rollbacks_.assign(reply.message.rollbacks.begin(), reply.message.rollbacks.end());
  for (session::EventReply& event : reply.message.events) {
    BufferedEvent& buffered = events_.emplace_back();
    buffered.id = id++;
    buffered.event = {event.kind, std::move(event.name), event.version, event.last_version};
    buffered.event.step = event.step;
    buffered.event.epoch = ToInteger(event.epoch);
    buffered.event.delivery_count = event.delivery_count;
    if (!event.object) continue;
    buffered.object_id = event.object->object.id;
    ReceivedObject location{std::move(*event.object), reply.connection};
    if (const auto* shared = std::get_if<session::SharedLocation>(&location.message.location)) {
      location.pins.insert(reply.pins.extract(shared->pin));
    }
    const auto* remote = std::get_if<session::RemoteLocation>(&location.message.location);
    if (remote != nullptr && !remote->nodes.empty()) {
      buffered.source_node = remote->nodes.front().GetId();
    }
    needs_download |= remote != nullptr;
    if (arrivals_) location.known_checksums = arrivals_->TakeChecksums(location.message);
    buffered.location = std::move(location);
  }
  RemoveDiscardedEvents();
  if (needs_download && ReportsEachEvent()) SendReport();
}

// No other member can have the events that this one takes. One more hides a single silent holder.
// Further ones wait until the loads have been silent for longer than a slow link or disk explains.
bool EventStream::IsMemberBusyLoading() const {
  if (request_.group.empty() || load_sources_.size() < 2) return false;
  const TimePoint min_progress_time =
      Clock::now() - session_->connections->GetSpaceAccess().suspicion_timeout;
  return std::ranges::any_of(events_, [&](const BufferedEvent& buffered) {
    return buffered.load && buffered.attempt_count <= kMaxDirectAttemptCount &&
           buffered.load->progress_time() > min_progress_time;
  });
}

Status EventStream::ReceiveBesideStalledEvents(CallContext& call) {
  const TimePoint deadline = std::min(call.deadline(), Clock::now() + kStalledPollTimeout);
  ROSTRUM_RETURN_IF_ERROR(call.CheckInterruption());
  if (has_received_all_ || !rollbacks_.empty() || events_.size() >= kMaxBufferedEventCount ||
      IsMemberBusyLoading()) {
    std::this_thread::sleep_until(deadline);
    return {};
  }
  CallContext short_call = call.WithDeadline(deadline);
  return ReceiveEvents(short_call);
}

Result<std::optional<Event>> EventStream::TakeLoadedEvent(CallContext& call) {
  std::set<std::string_view> stalled_names;
  Status repeated_error;  // The other names' events precede it.
  for (auto buffered = events_.begin(); buffered != events_.end(); ++buffered) {
    if (stalled_names.contains(buffered->event.name)) {
      buffered->location.reset();  // It holds a pin or the object's bytes.
      continue;
    }
    Result<bool> is_loaded = LoadEventObject(*buffered, call);
    // Another member may have consumed the version since the node sent its event.
    if (buffered->has_retired_during_load) {
      const Result<bool> is_acknowledged = IsAcknowledgedByGroup(buffered->event, call);
      if (is_acknowledged.ok() && *is_acknowledged) {
        CallTable(&HeldEventTable::DiscardEvents, std::vector{buffered->id});
        RemoveDiscardedEvents();
        return TakeLoadedEvent(call);
      }
      if (!is_acknowledged.ok()) is_loaded = is_acknowledged;
      if (IsTransient(is_acknowledged.status())) is_loaded = false;
    }
    if (is_loaded.code() == ErrorCode::kCancelled) return is_loaded.status();
    if (!is_loaded.ok()) {
      if (NackUnloadableEvent(*buffered)) {
        events_.erase(buffered);
        return is_loaded.status();
      }
      if (!std::exchange(buffered->has_reported_error, true)) return is_loaded.status();
      repeated_error = is_loaded.status();
    } else if (*is_loaded) {
      if (!CallTable(&HeldEventTable::MarkReturned, buffered->id, Clock::now())) {
        RemoveDiscardedEvents();  // Another thread has nacked an earlier version.
        return TakeLoadedEvent(call);
      }
      std::optional<Event> event = std::move(buffered->event);
      if (event->kind == EventKind::kLost) {
        session_->read_versions.ForgetVersions(event->name, event->version, event->last_version);
      }
      events_.erase(buffered);
      if (HasCancelledLoads()) cancelled_loads_.erase({event->name, event->version});
      if (ReportsEachEvent()) SendReport();
      return event;
    }
    stalled_names.insert(buffered->event.name);
  }
  ROSTRUM_RETURN_IF_ERROR(repeated_error);
  return std::optional<Event>();
}

// Without `max_deliveries`, nothing bounds the repeats, so one delayed retry limits their rate.
bool EventStream::NackUnloadableEvent(const BufferedEvent& buffered) {
  if (!ReportsEachEvent() || buffered.has_retired_during_load || buffered.load ||
      (request_.max_deliveries == 0 && !buffered.has_reported_error)) {
    return false;
  }
  {
    const std::lock_guard lock(table_mutex_);
    if (!table_.MarkReturned(buffered.id, Clock::now())) return false;
    table_.RecordNack(buffered.id);
  }
  cancelled_loads_.erase({buffered.event.name, buffered.event.version});
  SendReport();
  return true;
}

Result<bool> EventStream::LoadEventObject(BufferedEvent& buffered, CallContext& call) {
  Event& event = buffered.event;
  if (event.kind != EventKind::kData) return true;
  Result<Object> object = Status();
  if (std::optional<Result<Object>> result = LoadUnlessStalled(buffered, call)) {
    object = std::move(*result);
  } else {
    if (!buffered.load && !StartLoad(buffered)) return false;
    Result<bool> has_ended = buffered.load->WaitWhileProgressing(call);
    if (!has_ended.ok() || !*has_ended) return has_ended;
    object = std::exchange(buffered.load, nullptr)->TakeResult();
    load_sources_.extract(buffered.source_node);
  }

  if (object.ok()) {
    session_->version_checksums.RecordVersion(object->info);
    session_->read_versions.RecordRead(event.name, event.version, buffered.object_id);
    event.sequence = MakeSequence(object->info, request_.group);
    event.object = std::move(*object);
  } else if (object.code() == ErrorCode::kLost) {
    event.kind = EventKind::kLost;
  } else if (object.code() == ErrorCode::kRetired || object.code() == ErrorCode::kNotFound) {
    event.kind = EventKind::kRetired;  // It is not found after the deletion of its stream.
    buffered.has_retired_during_load = true;
  } else if (IsTransient(object.status())) {
    buffered.location.reset();
    buffered.retry_time = Clock::now() + CallContext::GetRetryDelay(buffered.attempt_count);
    return false;
  } else if (object.code() == ErrorCode::kCancelled) {
    return object.status();
  } else {
    buffered.location.reset();
    buffered.retry_time = Clock::now() + kLocalFailureRetryDelay;
    return MakeError(object.code(), "cannot load version {} of {:?}: {}", event.version, event.name,
                     object.status().message());
  }
  return true;
}

std::optional<Result<Object>> EventStream::LoadUnlessStalled(BufferedEvent& buffered,
                                                             CallContext& call) {
  if (!buffered.location) return std::nullopt;
  const session::ObjectReply& reply = buffered.location->message;
  const auto* remote = std::get_if<session::RemoteLocation>(&reply.location);
  // The time to connect would look like a stall.
  if (remote != nullptr &&
      (reply.object.size > kMaxRestartedBytes || remote->nodes.empty() ||
       !session_->bulk_client.IsConnected(remote->nodes.front(), reply.object.size))) {
    return std::nullopt;
  }
  std::atomic<bool> has_received_bytes = false;
  bool is_cancelled = false;
  bool is_stalled = false;
  const auto should_stop = [&] {
    is_cancelled |= !call.CheckInterruption().ok();
    is_stalled |= remote != nullptr && !has_received_bytes.exchange(false);
    return is_cancelled || is_stalled;
  };
  // The timeout bounds the wait for an event. If it also ended a download that makes progress,
  // short polls would never deliver a large object.
  CallContext load_call({kNoTimeout, should_stop});
  load_call.SetReceiveFlag(&has_received_bytes);
  Result<Object> object = LoadObject(*session_, *buffered.location, {.copy = copy_},
                                     ++buffered.attempt_count, load_call);
  if (object.code() == ErrorCode::kCancelled && is_stalled && !is_cancelled) return std::nullopt;
  return object;
}

bool EventStream::StartLoad(BufferedEvent& buffered) {
  // Retries leave half of the threads to objects that have not failed yet.
  const ptrdiff_t max_load_count = buffered.attempt_count == 0 ? kMaxLoadCount : kMaxLoadCount / 2;
  // Each source can always have one load, so that silent ones do not block the others.
  if (Clock::now() < buffered.retry_time || (std::ssize(load_sources_) >= max_load_count &&
                                             load_sources_.contains(buffered.source_node))) {
    return false;
  }
  load_sources_.insert(buffered.source_node);
  const Event& event = buffered.event;
  const session::GetRequest request{
      .name = event.name,
      .selector = {event.version},
      .start_epoch = Epoch{event.epoch},
      .ignores_group_loss = true,
      .needs_node_copy = buffered.attempt_count >= kMaxDirectAttemptCount};
  buffered.load = std::make_unique<BackgroundLoad>(
      [session = session_, request, location = std::exchange(buffered.location, std::nullopt),
       copy = copy_,
       attempt_number = ++buffered.attempt_count](CallContext& call) -> Result<Object> {
        CallContext get_call = call.WithDeadline(Clock::now() + kLocateTimeout * attempt_number);
        const Result<ReceivedObject> reply =
            location ? *location : session->connections->Call(request, get_call);
        ROSTRUM_RETURN_IF_ERROR(reply);
        return LoadObject(*session, *reply, {.copy = copy}, attempt_number, call);
      });
  if (load_sources_.count(buffered.source_node) > 1) buffered.load->AssumeStalled();
  return true;
}

}  // namespace rostrum::client
