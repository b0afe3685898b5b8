#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/future.h"
#include "node/subscription/subscription_channel.h"
#include "protocol/session_messages.h"

namespace rostrum {

// Represents one subscription in its group: reports to the GroupAssigner, and passes its advice on
// to the shards.
//
// Only this node knows which events the client has not received. So it gives names away itself,
// and no move can repeat a version.
class GroupMember {
 public:
  using ChannelMap = std::map<RaftGroupId, SubscriptionChannel>;

  GroupMember(const ChannelContext& context, ChannelMap& channels, const GroupTunables& tunables,
              const session::SubscribeRequest& request, std::function<void()> on_eviction);
  GroupMember(const GroupMember&) = delete;
  GroupMember& operator=(const GroupMember&) = delete;
  ~GroupMember() { LeaveAssigner(); }

  Task<bool> WaitForFirstAdvice(TimePoint deadline) const { return first_advice_.Wait(deadline); }
  // Stops the reports.
  void LeaveAssigner();
  // The member takes no further event, but can still be listed and evicted.
  void MarkEnded();

  // Call it whenever a poll looks for events. Returns the time of the next call, if the poll lasts.
  TimePoint RecordPoll();
  // The poll blocks, although the member could take an event.
  void BeginWait();
  // `is_idle` means that it could have taken one, but returns none.
  void EndPoll(bool is_idle);
  void OnObjectArrived(ObjectId object);
  void OnChannelUpdate();
  SilentMemberNotice MakeSilenceNotice() const;

 private:
  RaftGroupId GetAssignerShard() const { return context_.view.map().GetShard(context_.spec.group); }
  SubscriptionChannel* FindChannel(const std::string& name);
  bool HasEvent(const NameMove& move) const;

  void OnStateChanged();
  Task<> RunReports();
  Task<> WatchAssigner();
  MemberState MeasureState() const;
  // Returns the time of the next report if nothing changes.
  TimePoint GetNextReportTime() const;
  bool HasSignificantChange() const;
  ReportMemberRequest BuildReport();
  std::vector<BacklogOffer> ListBacklogOffers();
  std::vector<NameOffer> ListNameOffers();
  void ApplyAdvice(MemberAdvice advice);

  EventLoop& loop_;
  const ChannelContext& context_;
  ChannelMap& channels_;
  const GroupTunables& tunables_;
  MemberDescription description_;
  std::function<void()> on_eviction_;

  bool is_waiting_ = false;
  std::optional<TimePoint> poll_time_;
  TimePoint idle_end_time_;
  TimePoint next_overdue_check_time_;
  TimePoint next_lagging_offer_time_;
  std::vector<std::pair<ObjectId, TimePoint>> arrived_objects_;
  std::vector<std::pair<NameMove, TimePoint>> replans_;  // The recent ones, with their expiry.

  bool is_registered_ = false;
  bool has_left_ = false;
  bool has_ended_ = false;
  bool needs_prompt_report_ = false;
  MemberState reported_state_;
  TimePoint report_time_;
  MemberAdvice advice_;
  size_t max_offer_count_;
  Future<bool> first_advice_;
  Notifier changed_;
  TaskGroup tasks_;
};

}  // namespace rostrum
