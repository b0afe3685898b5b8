#include "node/subscription/subscription_feed.h"

#include <algorithm>
#include <set>

#include "base/errors.h"
#include "base/scope_exit.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

constexpr size_t kMaxPatternCount = 4096;
constexpr size_t kMaxEventsPerPoll = 256;
constexpr uint64_t kMaxBytesPerPoll = kMiB;
// An event in the client can move to another member only after a delay, so a group member's batch
// grows only while its client consumes the batch within this time.
constexpr Duration kMaxBatchConsumptionTime = std::chrono::milliseconds(5);
// A client waits for 2 s beyond its poll's timeout.
constexpr Duration kMaxShardRecoveryTime = std::chrono::milliseconds(1500);

Status ValidateRequest(const session::SubscribeRequest& request) {
  if (request.patterns.empty() || request.patterns.size() > kMaxPatternCount) {
    return MakeError(ErrorCode::kInvalidArgument, "patterns has {} elements; it must have 1 to {}",
                     request.patterns.size(), kMaxPatternCount);
  }
  for (const std::string& pattern : request.patterns) {
    ROSTRUM_RETURN_IF_ERROR(ValidatePattern(pattern));
  }
  return request.group.empty() ? Status() : ValidateGroupName(request.group);
}

// Returns the first reply, with the positions of all pages.
Task<Result<ResolveStartReply>> ResolveShardStart(LeaderClient& leaders,
                                                  ResolveStartRequest request, TimePoint deadline) {
  Result<ResolveStartReply> reply = co_await leaders.Call(request.shard, request, deadline);
  while (reply.ok() && !reply->next_cursor.empty()) {
    request.cursor = std::move(reply->next_cursor);
    Result<ResolveStartReply> page = co_await leaders.Call(request.shard, request, deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(page);
    reply->positions.merge(page->positions);
    reply->next_cursor = std::move(page->next_cursor);
  }
  co_return reply;
}

}  // namespace

SubscriptionFeed::SubscriptionFeed(Rpc& rpc, ClusterView& view, LeaderClient& leaders,
                                   ObjectAccess access, const GroupTunables& tunables)
    : loop_(rpc.loop()),
      tunables_(tunables),
      changed_(loop_),
      queue_(loop_, AddMemberHooks(std::move(access)), changed_),
      context_{rpc,
               view,
               leaders,
               spec_,
               queue_,
               [this] { OnChannelUpdate(); },
               delivery_table_,
               deleted_streams_} {}

ObjectAccess SubscriptionFeed::AddMemberHooks(ObjectAccess access) {
  access.is_acknowledged = std::bind_front(&SubscriptionFeed::IsAcknowledgedByGroup, this);
  access.on_arrival = [this](ObjectId object) {
    if (member_) member_->OnObjectArrived(object);
  };
  return access;
}

Task<bool> SubscriptionFeed::IsAcknowledgedByGroup(const ShardEvent& event) {
  if (spec_.group.empty()) co_return false;
  IsAcknowledgedRequest request{{}, event.name, spec_.group, event.version, event.epoch};
  const Result<bool> is_acknowledged = co_await context_.leaders.CallShard(request, kNoDeadline);
  co_return is_acknowledged.ok() && *is_acknowledged;
}

Task<Result<session::SubscribeReply>> SubscriptionFeed::Subscribe(
    session::SubscribeRequest request) {
  ROSTRUM_CO_RETURN_IF_ERROR(ValidateRequest(request));
  spec_ = {request.subscription, request.attempt, request.patterns, request.group};
  spec_.complete_steps = request.complete_steps;
  spec_.max_deliveries = request.max_deliveries;
  max_in_flight_ = request.group.empty() ? 0 : request.max_in_flight;
  // These options count from the moment at which the node passes an event on.
  const bool tracks_each_event =
      request.ack_timeout > Duration::zero() || request.max_deliveries > 0;
  max_batch_limit_ = tracks_each_event ? 1 : kMaxEventsPerPoll;
  if (tracks_each_event || max_in_flight_ > 0) delivery_table_.TrackAllDeliveries();
  has_ack_timeout_ = request.ack_timeout > Duration::zero();
  delivery_table_.set_ack_timeout(request.ack_timeout);
  delivery_table_.RestoreReport(request.report);
  initial_report_ = std::move(request.report);
  spec_.has_started_at_latest =
      request.has_started_at_latest || request.start == StartPosition::kLatest;
  const TimePoint deadline = loop_.MakeDeadline(request.timeout);
  const bool is_new = request.start_epoch == Epoch{};
  Result<session::SubscribeReply> reply =
      session::SubscribeReply{{}, request.start_epoch, request.rollback_positions};
  if (is_new) reply = co_await ResolveStart(request.start, deadline);
  ROSTRUM_CO_RETURN_IF_ERROR(reply);
  ROSTRUM_CO_RETURN_IF_ERROR(GetStatus());
  if (is_new && !spec_.group.empty()) request.skipped_positions = reply->positions;
  reply->positions.merge(request.positions);
  spec_.start_epoch = reply->start_epoch;
  spec_.rollback_positions = reply->rollback_positions;

  for (const RaftGroupId shard : ListShards()) channels_.try_emplace(shard, context_, shard);
  deleted_streams_.insert(request.deleted_streams.begin(), request.deleted_streams.end());
  RemoveDeletedPatterns();
  if (!is_new) {
    const Status status = co_await SkipForgottenDeletions(deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(status);
    ROSTRUM_CO_RETURN_IF_ERROR(GetStatus());
  }
  tasks_.Spawn(WatchDeletions());
  if (!spec_.group.empty()) {
    member_.emplace(context_, channels_, tunables_, request, [this] { Close(); });
  }
  session::AddPositionsRequest page{spec_.id,
                                    std::move(reply->positions),
                                    request.has_more_positions,
                                    std::move(request.in_flight_events),
                                    std::move(request.skipped_positions),
                                    std::move(request.untracked_versions)};
  AddPositions(page);
  reply->positions = std::move(page.positions);
  // A resumed subscription does not wait, so one shard's election delays only that shard's names.
  if (is_new) {
    const Status status = co_await WaitForRegistration(deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(status);
    unsent_positions_ = std::move(reply->positions);
    reply->positions = TakeStartPositions();
    reply->has_more_positions = !unsent_positions_.empty();
  }
  co_return reply;
}

void SubscriptionFeed::AddPositions(const session::AddPositionsRequest& page) {
  if (has_started_) return;
  for (const auto& [name, position] : page.positions) {
    const auto channel = channels_.find(context_.view.map().GetShard(name));
    if (channel == channels_.end()) continue;
    const auto skipped = page.skipped_positions.find(name);
    channel->second.SetInitialPosition(
        name, position, skipped == page.skipped_positions.end() ? 0 : skipped->second);
  }
  for (const InFlightEvent& event : page.in_flight_events) delivery_table_.RestoreDelivery(event);
  delivery_table_.RestoreUntrackedVersions(page.untracked_versions);
  if (page.has_more_positions) return;
  has_started_ = true;
  if (member_) monitor_.emplace(context_, channels_);
  ApplyReport(std::exchange(initial_report_, {}));
  for (auto& [shard, channel] : channels_) channel.Start();
}

std::vector<RaftGroupId> SubscriptionFeed::ListShards() const {
  const ClusterMap& map = context_.view.map();
  std::set<RaftGroupId> shards;
  for (const std::string& pattern : spec_.patterns) {
    if (!pattern.ends_with('*')) {
      shards.insert(map.GetShard(pattern));
      continue;
    }
    for (uint32_t index = 0; index < map.shards.size(); ++index) shards.insert(RaftGroupId{index});
  }
  return {shards.begin(), shards.end()};
}

Task<Result<session::SubscribeReply>> SubscriptionFeed::ResolveStart(StartPosition start,
                                                                     TimePoint deadline) {
  std::vector<Task<Result<ResolveStartReply>>> calls;
  for (const RaftGroupId shard : ListShards()) {
    calls.push_back(ResolveShardStart(context_.leaders, {shard, spec_.patterns, start}, deadline));
  }
  std::vector<Result<ResolveStartReply>> results = co_await RunAll(loop_, std::move(calls));
  session::SubscribeReply reply;
  // Any other start depends on what a lost shard has now.
  const bool skips_lost_shards = start == StartPosition::kEarliest &&
                                 std::ranges::any_of(results, &Result<ResolveStartReply>::ok);
  for (Result<ResolveStartReply>& result : results) {
    if (skips_lost_shards && result.code() == ErrorCode::kLost) continue;
    ROSTRUM_CO_RETURN_IF_ERROR(result);
    reply.positions.merge(result->positions);
    for (const auto& [stream, revision] : result->rollback_positions) {
      reply.rollback_positions[stream] = std::max(reply.rollback_positions[stream], revision);
    }
    // With the lowest epoch, no position can stem from a stream that was deleted before it.
    if (reply.start_epoch == Epoch{} || result->applied_epoch < reply.start_epoch) {
      reply.start_epoch = result->applied_epoch;
    }
  }
  co_return reply;
}

Task<Status> SubscriptionFeed::WaitForRegistration(TimePoint deadline) {
  const auto is_registered = [](const auto& entry) {
    return entry.second.IsRegistered() || entry.second.status().code() == ErrorCode::kLost;
  };
  while (GetStatus().ok() && !std::ranges::all_of(channels_, is_registered)) {
    if (loop_.HasPassed(deadline)) {
      co_return Status(ErrorCode::kUnavailable,
                       "a directory shard did not register the subscription before the timeout");
    }
    co_await changed_.Wait(deadline);
  }
  // The first puts after this call should find the member at its assigner.
  if (member_) {
    co_await member_->WaitForFirstAdvice(
        std::min(deadline, loop_.MakeDeadline(context_.view.settings().GetSuspicionTimeout())));
  }
  co_return GetStatus();
}

void SubscriptionFeed::RemoveDeletedPatterns() {
  std::erase_if(spec_.patterns, [&](std::string_view pattern) {
    return deleted_streams_.contains(GetStreamName(pattern));
  });
}

void SubscriptionFeed::AdvanceStartEpoch() {
  const ClusterMap& map = context_.view.map();
  if (map.epoch <= spec_.start_epoch) return;
  const size_t deleted_count = deleted_streams_.size();
  for (const std::string& pattern : spec_.patterns) {
    if (map.GetStream(pattern).deletion_epoch > spec_.start_epoch) {
      deleted_streams_.emplace(GetStreamName(pattern));
    }
  }
  RemoveDeletedPatterns();
  if (member_ && deleted_streams_.size() > deleted_count) {
    for (auto& [shard, channel] : channels_) channel.ForgetDeletedStreams();
    OnChannelUpdate();
  }
  const auto may_be_deleted = [&](std::string_view pattern) {
    return map.MayBeDeletedAfter(pattern, spec_.start_epoch);
  };
  if (std::ranges::none_of(spec_.patterns, may_be_deleted)) spec_.start_epoch = map.epoch;
}

Task<Status> SubscriptionFeed::SkipForgottenDeletions(TimePoint deadline) {
  AdvanceStartEpoch();
  const ClusterMap& map = context_.view.map();
  FindUndeletedStreamsRequest request{.start_epoch = spec_.start_epoch, .min_epoch = map.epoch};
  std::set<std::string> unverified_streams;
  for (const std::string& pattern : spec_.patterns) {
    if (!map.MayBeDeletedAfter(pattern, spec_.start_epoch)) continue;
    request.patterns.push_back(pattern);
    unverified_streams.emplace(GetStreamName(pattern));
  }
  if (unverified_streams.empty()) co_return Status();
  auto calls = context_.leaders.CallAllShards(request, deadline);
  const std::vector<Result<std::vector<std::string>>> results = co_await calls;
  Status error;
  for (const Result<std::vector<std::string>>& result : results) {
    if (result.ok()) {
      for (const std::string& stream : *result) unverified_streams.erase(stream);
    } else if (result.code() != ErrorCode::kLost) {
      error = result.status();
    }
  }
  if (!unverified_streams.empty()) co_return error;
  spec_.start_epoch = request.min_epoch;
  co_return Status();
}

// A shard refuses a registration whose start_epoch precedes a deletion that the map has forgotten.
Task<> SubscriptionFeed::WatchDeletions() {
  while (true) {
    AdvanceStartEpoch();
    co_await context_.view.WaitForChange();
  }
}

// Any queued event may have been rolled back, so all are fetched again. A shard sends none until it
// has applied the rollbacks in the spec.
void SubscriptionFeed::AcceptRollbacks() {
  bool has_rollback = false;
  for (const auto& [shard, channel] : channels_) {
    for (const RollbackEvent& rollback : channel.summary().rollbacks) {
      spec_.rollback_positions[rollback.stream] = rollback.revision;
      undelivered_rollbacks_.push_back(rollback);
      has_rollback = true;
    }
  }
  if (!has_rollback) return;
  for (auto& [shard, channel] : channels_) channel.ResetPositions();
}

void SubscriptionFeed::OnChannelUpdate() {
  AcceptRollbacks();
  if (member_) member_->OnChannelUpdate();
  if (monitor_) monitor_->OnTableChanged();
  changed_.NotifyAll();
}

Task<Result<SubscriptionFeed::PollResult>> SubscriptionFeed::Poll(TimePoint deadline) {
  const bool is_prompt = !loop_.HasPassed(last_delivery_time_ + kMaxBatchConsumptionTime);
  batch_limit_ = std::clamp<size_t>(is_prompt ? 2 * batch_limit_ : batch_limit_ / 2,
                                    spec_.group.empty() ? max_batch_limit_ : 1, max_batch_limit_);
  bool is_idle = false;
  const ScopeExit end_poll([&] {
    if (member_) member_->EndPoll(is_idle);
    if (monitor_) monitor_->EndPoll();
  });
  PollResult result;
  session::PollReply& reply = result.reply;
  while (!has_ended_) {
    reply.rollbacks = std::exchange(undelivered_rollbacks_, {});
    if (!reply.rollbacks.empty()) break;
    if (is_closed_ || queue_.IsEmpty()) {
      ROSTRUM_CO_RETURN_IF_ERROR(GetStatus());
      for (const auto& [shard, channel] : channels_) {
        ROSTRUM_CO_RETURN_IF_ERROR(channel.summary().refusal);
      }
    }
    const bool can_deliver = GetDeliveryAllowance() > 0;
    TimePoint wake_time = MarkStalledNames();
    if (member_) wake_time = std::min(wake_time, member_->RecordPoll());
    if (can_deliver) wake_time = std::min(wake_time, queue_.OpenNextObject());
    const size_t queued_count = queue_.event_count();
    TakeEvents(result);
    const bool is_drained = reply.events.empty() && GetProgress() != ShardProgress::kOpen;
    if (monitor_ && (!can_deliver || is_drained)) {
      wake_time = std::min(wake_time, monitor_->CheckBlockingEvents());
    }
    const bool can_end = is_drained && !ExpectsRepeat();
    UpdateAwaitingEnd(/*is_client_waiting=*/can_end);
    // A member may still return the events that it is about to receive.
    if (GetProgress() == ShardProgress::kEnded && (!member_ || can_end)) {
      EndSubscription();
    }
    is_idle = can_deliver && reply.events.empty();
    if (has_ended_ || !reply.events.empty()) break;
    if (queue_.event_count() < queued_count) continue;  // The group had acknowledged those.
    const TimePoint end_time = std::max(deadline, GetRecoveryDeadline());
    if (loop_.HasPassed(end_time)) break;
    if (member_ && can_deliver) member_->BeginWait();
    co_await changed_.Wait(std::min(wake_time, end_time));
  }
  // The other shards' events come first, and a lost shard never looks like an idle one.
  const bool has_deliverable_event = std::ranges::any_of(channels_, [](const auto& entry) {
    return entry.second.status().ok() && entry.second.HasQueuedEvents();
  });
  if (reply.events.empty() && reply.rollbacks.empty() && !has_deliverable_event && !has_ended_) {
    for (const auto& [shard, channel] : channels_)
      ROSTRUM_CO_RETURN_IF_ERROR(channel.registration_status());
  }
  reply.has_ended = has_ended_;
  reply.start_epoch = spec_.start_epoch;
  reply.deleted_streams.assign(deleted_streams_.begin(), deleted_streams_.end());
  for (auto& [shard, channel] : channels_) {
    reply.finished_positions.merge(channel.TakeFinishedPositions());
  }
  reply.withdrawn = delivery_table_.TakeWithdrawnEvents();
  co_return result;
}

// `ack_timeout` bounds the wait for the outcome of a returned task. Other kinds of event are never
// parked, so one that the application ignores would be repeated without end.
bool SubscriptionFeed::ExpectsRepeat() const {
  return delivery_table_.HasPendingEvents() ||
         (has_ack_timeout_ && delivery_table_.HasDataInFlight());
}

TimePoint SubscriptionFeed::GetRecoveryDeadline() {
  TimePoint deadline;
  for (auto& [shard, channel] : channels_) {
    const std::optional<TimePoint> start_time = channel.FindRecoveryStartTime();
    if (start_time) deadline = std::max(deadline, *start_time + kMaxShardRecoveryTime);
  }
  return deadline;
}

size_t SubscriptionFeed::GetDeliveryAllowance() const {
  if (max_in_flight_ == 0) return kMaxEventsPerPoll;
  return max_in_flight_ - std::min(max_in_flight_, delivery_table_.in_flight_count());
}

TimePoint SubscriptionFeed::MarkStalledNames() {
  if (queue_.IsEmpty()) return kNoDeadline;
  if (!loop_.HasPassed(next_stall_check_time_)) return next_stall_check_time_;
  for (const std::string& name : queue_.ListStalledNames()) {
    channels_.at(context_.view.map().GetShard(name)).MarkStalled(name);
  }
  return next_stall_check_time_ =
             loop_.MakeDeadline(context_.view.settings().GetSuspicionTimeout());
}

void SubscriptionFeed::TakeEvents(PollResult& result) {
  std::vector<session::EventReply>& events = result.reply.events;
  const size_t max_count = std::min(batch_limit_, GetDeliveryAllowance());
  for (uint64_t byte_count = 0; events.size() < max_count && byte_count < kMaxBytesPerPoll;) {
    std::optional<OpenedEvent> opened = queue_.TakeEvent(/*is_large_allowed=*/events.empty());
    if (!opened) break;
    ShardEvent& event = opened->event;
    SubscriptionChannel& channel = channels_.at(context_.view.map().GetShard(event.name));
    const bool is_verified = channel.OnDelivered(event);
    if (opened->is_acknowledged) continue;
    if (member_) {
      const DeliveryId id = delivery_table_.RecordDelivery(event, channel.generation(),
                                                           /*is_first_of_poll=*/events.empty());
      if (!is_verified) delivery_table_.MarkUnverified(id);
    }
    const uint64_t size = opened->object ? opened->object->record.object.size : 0;
    byte_count += size > kMaxInlineBytes ? kMaxBytesPerPoll : size + event.GetCost();
    events.push_back({event.kind, std::move(event.name), event.version, event.last_version,
                      std::nullopt, event.step, event.epoch, event.delivery_count,
                      event.was_skipped, channel.generation()});
    result.objects.push_back(std::move(opened->object));
  }
  if (events.empty()) return;
  batch_limit_ = events.size();
  last_delivery_time_ = loop_.GetTime();
  if (monitor_) monitor_->OnTableChanged();
}

Status SubscriptionFeed::GetStatus() const {
  if (is_closed_) return {ErrorCode::kCancelled, "the subscription is closed"};
  for (const auto& [shard, channel] : channels_) {
    if (channel.status().code() != ErrorCode::kLost) ROSTRUM_RETURN_IF_ERROR(channel.status());
  }
  return {};
}

ShardProgress SubscriptionFeed::GetProgress() const {
  if (channels_.empty() || !queue_.IsEmpty()) return ShardProgress::kOpen;
  ShardProgress progress = ShardProgress::kEnded;
  for (const auto& [shard, channel] : channels_) {
    progress = std::min(progress, channel.summary().progress);
  }
  return progress;
}

void SubscriptionFeed::UpdateAwaitingEnd(bool is_client_waiting) {
  const bool is_awaiting_end =
      is_client_waiting && GetProgress() != ShardProgress::kOpen && HoldsUnacknowledged();
  for (auto& [shard, channel] : channels_) channel.SetAwaitingEnd(is_awaiting_end);
}

// A member stays registered if its client may still be processing versions.
void SubscriptionFeed::EndSubscription() {
  has_ended_ = true;
  if (!HoldsUnacknowledged()) {
    if (member_) member_->LeaveAssigner();
    return tasks_.Spawn(UnregisterAfterEnd());
  }
  if (member_) member_->MarkEnded();
  for (auto& [shard, channel] : channels_) channel.MarkEnded();
}

Task<> SubscriptionFeed::UnregisterAfterEnd() {
  co_await Sleep(loop_, Duration::zero());  // Poll still reads the channels.
  channels_.clear();
}

bool SubscriptionFeed::HoldsUnacknowledged() const {
  return std::ranges::any_of(
      channels_, [](const auto& entry) { return entry.second.summary().holds_unacknowledged; });
}

bool SubscriptionFeed::ApplyReport(const DeliveryReport& report) {
  if (!monitor_ || is_closed_) return false;
  if (!report.released_ids.empty()) batch_limit_ = 1;
  if (monitor_->ApplyReport(report)) OnChannelUpdate();
  return true;
}

std::optional<SilentMemberNotice> SubscriptionFeed::MakeSilenceNotice() const {
  if (!member_ || has_ended_ || is_closed_) return std::nullopt;
  return member_->MakeSilenceNotice();
}

void SubscriptionFeed::Close(const session::UnsubscribeNotice& notice) {
  if (notice.report) {
    ApplyReport(*notice.report);
    delivery_table_.RecordFinalReport(notice.will_resume);
  }
  is_closed_ = true;
  if (member_) member_->LeaveAssigner();
  channels_.clear();
  changed_.NotifyAll();
}

}  // namespace rostrum
