#include "node/subscription/group_member.h"

#include <algorithm>
#include <ranges>

namespace rostrum {
namespace {

// A report offers more names while the assigner accepts most of them.
constexpr size_t kMinOfferCount = 8;
constexpr size_t kMaxOfferCount = 512;
constexpr size_t kMaxArrivalCount = 4096;

bool DiffersSignificantly(uint64_t reported, uint64_t current) {
  return std::max(reported, current) - std::min(reported, current) > reported / 8;
}

}  // namespace

GroupMember::GroupMember(const ChannelContext& context, ChannelMap& channels,
                         const GroupTunables& tunables, const session::SubscribeRequest& request,
                         std::function<void()> on_eviction)
    : loop_(context.rpc.loop()),
      context_(context),
      channels_(channels),
      tunables_(tunables),
      description_{request.patterns, context.view.local_node(), request.host, request.process_id},
      on_eviction_(std::move(on_eviction)),
      max_offer_count_(kMinOfferCount),
      first_advice_(loop_),
      changed_(loop_) {
  tasks_.Spawn(RunReports());
  tasks_.Spawn(WatchAssigner());
}

void GroupMember::LeaveAssigner() {
  if (std::exchange(has_left_, true)) return;
  const RemoveMemberNotice notice{GetAssignerShard(), context_.spec.group, context_.spec.id,
                                  context_.spec.attempt};
  context_.leaders.SendNotice(notice.shard, notice);
}

void GroupMember::MarkEnded() {
  has_ended_ = true;
  needs_prompt_report_ = true;
  changed_.NotifyAll();
}

SilentMemberNotice GroupMember::MakeSilenceNotice() const {
  return {GetAssignerShard(),
          context_.spec.group,
          context_.spec.id,
          description_.node,
          description_.host,
          description_.process_id,
          context_.delivery_table.held_count()};
}

SubscriptionChannel* GroupMember::FindChannel(const std::string& name) {
  const auto channel = channels_.find(context_.view.map().GetShard(name));
  return channel == channels_.end() ? nullptr : &channel->second;
}

bool GroupMember::HasEvent(const NameMove& move) const {
  return context_.queue.HasObject(move.name, move.late_object);
}

TimePoint GroupMember::RecordPoll() {
  DeliveryTable& delivery_table = context_.delivery_table;
  // The time before the first poll is no service time.
  if (!std::exchange(poll_time_, loop_.GetTime())) delivery_table.DiscardBusyTime();
  if (!delivery_table.HasWithheldNames()) return kNoDeadline;
  if (!loop_.HasPassed(next_overdue_check_time_)) return next_overdue_check_time_;
  // On a degraded node, the client's own puts delay its acknowledgement.
  const ClusterView& view = context_.view;
  const Duration min_hold_time =
      view.IsDegraded(view.local_node()) ? view.settings().failure_timeout / 2 : Duration();
  for (const std::string& name : delivery_table.TakeOverdueNames(min_hold_time)) {
    if (SubscriptionChannel* channel = FindChannel(name)) channel->KeepName(name);
    needs_prompt_report_ = true;
    changed_.NotifyAll();
  }
  return next_overdue_check_time_ = loop_.MakeDeadline(tunables_.min_gain / 2);
}

void GroupMember::BeginWait() {
  is_waiting_ = true;
  OnStateChanged();
}

void GroupMember::EndPoll(bool is_idle) {
  is_waiting_ = false;
  if (poll_time_) poll_time_ = loop_.GetTime();
  // A client that polls with a short timeout is about to poll again.
  idle_end_time_ = is_idle ? loop_.MakeDeadline(tunables_.idle_report_interval / 4) : TimePoint();
  OnStateChanged();
}

void GroupMember::OnObjectArrived(ObjectId object) {
  if (arrived_objects_.size() < kMaxArrivalCount)
    arrived_objects_.emplace_back(object, loop_.GetTime());
  changed_.NotifyAll();
}

void GroupMember::OnChannelUpdate() {
  // The shard ignores the change for a version whose event it has already sent.
  std::erase_if(replans_, [this](const auto& replan) {
    const auto& [move, expiry] = replan;
    SubscriptionChannel* const channel = FindChannel(move.name);
    if (channel == nullptr || !HasEvent(move)) return loop_.HasPassed(expiry);
    channel->ReturnName(move.name, move.member);
    return true;
  });
  for (SubscriptionChannel& channel : channels_ | std::views::values) {
    // Otherwise the next report of progress is soon enough.
    needs_prompt_report_ |= channel.TakeNewPlan() && advice_.expected_objects.empty();
  }
  OnStateChanged();
}

void GroupMember::OnStateChanged() {
  context_.delivery_table.UpdateBusyTime(/*has_other_work=*/!is_waiting_ &&
                                         !context_.queue.IsEmpty());
  // A member whose versions have all gone elsewhere is no slower for that.
  if (context_.queue.IsEmpty() && context_.delivery_table.held_count() == 0)
    context_.delivery_table.DiscardBusyTime();
  changed_.NotifyAll();
}

Task<> GroupMember::WatchAssigner() {
  std::optional<NodeId> leader = context_.view.FindLeader(GetAssignerShard());
  while (true) {
    co_await context_.view.WaitForChange();
    const std::optional<NodeId> current_leader = context_.view.FindLeader(GetAssignerShard());
    if (std::exchange(leader, current_leader) == current_leader) continue;
    needs_prompt_report_ = true;
    changed_.NotifyAll();
  }
}

Task<> GroupMember::RunReports() {
  while (!has_left_) {
    const ReportMemberRequest report = BuildReport();
    const TimePoint deadline = loop_.MakeDeadline(context_.view.settings().failure_timeout);
    Result<MemberAdvice> advice = co_await context_.leaders.Call(report.shard, report, deadline);
    if (has_left_) break;
    is_registered_ = advice.ok();
    if (advice.code() == ErrorCode::kNotFound && !report.description) continue;
    first_advice_.SetValue(true);
    if (advice.ok()) {
      ApplyAdvice(std::move(*advice));
    } else {
      co_await Sleep(loop_, context_.view.settings().GetSuspicionTimeout());
      continue;
    }
    // The pause also hides changes that last for less than it.
    for (bool is_due = false; !is_due && !has_left_;) {
      if (!HasSignificantChange()) co_await changed_.Wait(GetNextReportTime());
      // A sole member's reports matter only once another one joins.
      const bool is_alone = advice_.member_count < 2;
      co_await Sleep(loop_, is_alone ? tunables_.min_queue_time
                                     : tunables_.GetReportInterval(advice_.member_count));
      is_due = HasSignificantChange() || loop_.HasPassed(GetNextReportTime());
    }
  }
}

MemberState GroupMember::MeasureState() const {
  MemberState state{.queued_count = context_.queue.event_count(),
                    .is_waiting = is_waiting_ || !loop_.HasPassed(idle_end_time_),
                    .has_ended = has_ended_};
  context_.delivery_table.DescribeState(state);
  for (const SubscriptionChannel& channel : channels_ | std::views::values) {
    state.load += channel.summary().shard_load;
    state.name_count += channel.summary().name_count;
  }
  if (poll_time_) state.last_poll_age = is_waiting_ ? Duration() : loop_.GetTime() - *poll_time_;
  return state;
}

// Another member can become idle at any time, so a member with a backlog keeps asking.
TimePoint GroupMember::GetNextReportTime() const {
  const Duration idle_interval = tunables_.GetIdleReportInterval(advice_.member_count);
  if (!context_.queue.IsEmpty() || !advice_.expected_objects.empty()) {
    Duration interval = idle_interval / 4;
    if (!context_.queue.IsEmpty()) {
      interval = std::min(interval,
                          std::max(advice_.median_service_time / 8, tunables_.min_queue_time / 2));
    }
    if (!advice_.expected_objects.empty())
      interval = std::min(interval, tunables_.progress_interval);
    return report_time_ + interval;
  }
  const bool has_unreported_work =
      context_.delivery_table.held_count() > 1 ||
      MeasureState().completed_count != reported_state_.completed_count;
  return report_time_ + (has_unreported_work ? idle_interval / 4 : idle_interval);
}

bool GroupMember::HasSignificantChange() const {
  if (needs_prompt_report_) return true;
  const MemberState state = MeasureState();
  return !arrived_objects_.empty() || state.is_waiting != reported_state_.is_waiting ||
         DiffersSignificantly(reported_state_.queued_count + reported_state_.held_count,
                              state.queued_count + state.held_count) ||
         DiffersSignificantly(reported_state_.load, state.load) ||
         // The assigner would take a member that works at a steady level for one that hangs.
         (reported_state_.busy_time && state.completed_count != reported_state_.completed_count);
}

ReportMemberRequest GroupMember::BuildReport() {
  needs_prompt_report_ = false;
  reported_state_ = MeasureState();
  report_time_ = loop_.GetTime();
  ReportMemberRequest report{.shard = GetAssignerShard(),
                             .group = context_.spec.group,
                             .member = context_.spec.id,
                             .attempt = context_.spec.attempt,
                             .state = reported_state_,
                             .backlog_offers = ListBacklogOffers()};
  for (const auto& [object, time] : std::exchange(arrived_objects_, {})) {
    report.arrivals.push_back({object, report_time_ - time});
  }
  for (const ExpectedObject& expected : advice_.expected_objects) {
    report.progress.push_back(context_.queue.MeasureProgress(expected));
  }
  if (!is_registered_) report.description = description_;
  if (advice_.requests_name_offers) report.name_offers = ListNameOffers();
  return report;
}

std::vector<BacklogOffer> GroupMember::ListBacklogOffers() {
  const DeliveryTable& delivery_table = context_.delivery_table;
  const Duration min_wait_time = std::clamp(advice_.median_service_time / 2,
                                            tunables_.min_queue_time, tunables_.max_queue_time);
  std::vector<BacklogOffer> offers =
      context_.queue.ListBacklogOffers(max_offer_count_, min_wait_time);
  for (BacklogOffer& offer : offers) offer.is_held = delivery_table.IsHeld(offer.name);
  std::ranges::stable_sort(offers, {}, [](const BacklogOffer& offer) {
    return std::pair(offer.is_held, -offer.wait_time);
  });
  if (!delivery_table.CanHandOverHeldNames()) {
    std::erase_if(offers, [](const BacklogOffer& offer) { return offer.is_held; });
  } else if (offers.empty() && reported_state_.completed_count > 0 &&
             loop_.HasPassed(next_lagging_offer_time_)) {
    // A member that feeds a thread pool has its backlog in the client.
    if (const auto event = delivery_table.FindLaggingName(min_wait_time)) {
      offers.push_back({.name = event->name,
                        .wait_time = loop_.GetTime() - event->delivery_time,
                        .is_held = true});
    }
  }
  return offers;
}

std::vector<NameOffer> GroupMember::ListNameOffers() {
  std::vector<NameOffer> offers;
  for (SubscriptionChannel& channel : channels_ | std::views::values) {
    channel.ListNameOffers(std::max(max_offer_count_ / channels_.size(), kMinOfferCount), offers);
  }
  std::ranges::sort(offers, std::greater(), &NameOffer::rate);
  // The next version of a held name may have to wait.
  const auto held_offers = std::ranges::stable_partition(offers, [this](const NameOffer& offer) {
    return !context_.delivery_table.IsHeld(offer.name);
  });
  if (!context_.delivery_table.CanHandOverHeldNames())
    offers.erase(held_offers.begin(), offers.end());
  return offers;
}

void GroupMember::ApplyAdvice(MemberAdvice advice) {
  if (advice.is_evicted) return on_eviction_();
  description_.history = advice.history;
  for (const NameMove& move : advice.moves) {
    SubscriptionChannel* channel = FindChannel(move.name);
    if (channel == nullptr) continue;
    if (move.late_object != ObjectId{} && !HasEvent(move)) {
      channel->ReplanVersion(move.name, move.late_object, move.member);
      replans_.emplace_back(move, loop_.MakeDeadline(tunables_.idle_report_interval));
    } else if (!move.includes_backlog) {
      channel->RetargetName(move.name, move.member);
    } else if (context_.queue.HasEvents(move.name)) {
      channel->ReturnName(move.name, move.member);
    } else if (reported_state_.queued_count == 0) {
      channel->RetargetName(move.name, move.member);
      next_lagging_offer_time_ = loop_.MakeDeadline(reported_state_.oldest_held_age);
    }
  }
  for (SubscriptionChannel& channel : channels_ | std::views::values) {
    channel.SetWeight(advice.weight);
  }
  max_offer_count_ = std::clamp(4 * advice.moves.size(), kMinOfferCount, kMaxOfferCount);
  needs_prompt_report_ |=
      !advice.moves.empty() || (advice.requests_name_offers && !advice_.requests_name_offers);
  const bool has_moves = !advice.moves.empty();
  advice_ = std::move(advice);
  if (has_moves) context_.on_update();
}

}  // namespace rostrum
