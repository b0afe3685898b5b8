#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "node/subscription/delivery_monitor.h"
#include "node/subscription/group_member.h"
#include "node/subscription/subscription_channel.h"
#include "node/subscription/subscription_queue.h"
#include "protocol/session_messages.h"

namespace rostrum {

// One subscription on its client's node: merges the events of the shards and opens their objects.
class SubscriptionFeed {
 public:
  struct PollResult {
    session::PollReply reply;                          // Its events lack their `object`.
    std::vector<std::optional<OpenedObject>> objects;  // One for each event.
  };

  SubscriptionFeed(Rpc& rpc, ClusterView& view, LeaderClient& leaders, ObjectAccess access,
                   const GroupTunables& tunables = {});

  // Call it once. A new subscription is registered with its shards when this returns.
  Task<Result<session::SubscribeReply>> Subscribe(session::SubscribeRequest request);
  // See session::ReadStartPositionsRequest.
  session::SubscriptionPositions TakeStartPositions() {
    return session::TakePositionPage(unsent_positions_);
  }
  // Starts the channels after the last page.
  void AddPositions(const session::AddPositionsRequest& page);
  // Returns many events with small objects or one with a large object, or none at `deadline`. While
  // no event is queued, fails with the error of a shard that refuses the subscription or is lost.
  Task<Result<PollResult>> Poll(TimePoint deadline);
  // Returns false, and does nothing, unless this is an open group member.
  bool ApplyReport(const DeliveryReport& report);
  // Returns no value unless this is a group member that has not ended.
  std::optional<SilentMemberNotice> MakeSilenceNotice() const;
  // Leaves the group. Pending and later calls fail with kCancelled.
  void Close(const session::UnsubscribeNotice& notice = {});

 private:
  // Returns `access` with the hooks of a group member.
  ObjectAccess AddMemberHooks(ObjectAccess access);
  Task<bool> IsAcknowledgedByGroup(const ShardEvent& event);
  std::vector<RaftGroupId> ListShards() const;
  Task<Result<session::SubscribeReply>> ResolveStart(StartPosition start, TimePoint deadline);
  Task<Status> WaitForRegistration(TimePoint deadline);
  void RemoveDeletedPatterns();
  void AdvanceStartEpoch();
  // Advances `start_epoch` past forgotten deletions, if names show that they affected no stream.
  Task<Status> SkipForgottenDeletions(TimePoint deadline);
  Task<> WatchDeletions();
  void OnChannelUpdate();
  void AcceptRollbacks();

  void TakeEvents(PollResult& result);
  // Returns how many further events the member's `max_in_flight` allows.
  size_t GetDeliveryAllowance() const;
  // True if an event that the client has could still be delivered to it again.
  bool ExpectsRepeat() const;
  // A shard that was lost has a short time to resume, during which a poll awaits it.
  TimePoint GetRecoveryDeadline();
  Status GetStatus() const;
  ShardProgress GetProgress() const;
  void UpdateAwaitingEnd(bool is_client_waiting);
  bool HoldsUnacknowledged() const;
  void EndSubscription();
  Task<> UnregisterAfterEnd();
  // Frees the credit of the names that have no reachable holder. Returns the time of the next call.
  TimePoint MarkStalledNames();

  EventLoop& loop_;
  const GroupTunables tunables_;
  SubscriptionSpec spec_;
  std::set<std::string, std::less<>> deleted_streams_;  // `spec_` has no pattern of these.
  session::SubscriptionPositions unsent_positions_;
  bool has_started_ = false;
  bool is_closed_ = false;
  bool has_ended_ = false;
  size_t batch_limit_ = 1;
  size_t max_batch_limit_ = 0;
  size_t max_in_flight_ = 0;
  bool has_ack_timeout_ = false;
  DeliveryReport initial_report_;  // Until the last page of a resumption.
  TimePoint next_stall_check_time_;
  TimePoint last_delivery_time_;
  std::vector<RollbackEvent> undelivered_rollbacks_;
  Notifier changed_;
  DeliveryTable delivery_table_{loop_, tunables_};
  SubscriptionQueue queue_;
  ChannelContext context_;
  std::map<RaftGroupId, SubscriptionChannel> channels_;
  std::optional<GroupMember> member_;
  std::optional<DeliveryMonitor> monitor_;  // Set with `member_`, once it has started.
  TaskGroup tasks_;
};

}  // namespace rostrum
