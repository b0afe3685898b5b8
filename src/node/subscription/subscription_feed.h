#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "node/subscription/group_member.h"
#include "node/subscription/subscription_channel.h"
#include "node/subscription/subscription_queue.h"
#include "protocol/session_messages.h"

namespace rostrum {

// One subscription on its client's node: merges the events of the shards and opens their objects.
class SubscriptionFeed {
 public:
  struct PollResult {
    std::vector<OpenedEvent> events;
    bool has_ended = false;
    std::vector<RollbackEvent> rollbacks;  // If there are any, there is no other event.
    session::SubscriptionPositions finished_positions;
    Epoch start_epoch{};  // See session::PollReply.
    std::vector<std::string> deleted_streams;
    std::optional<std::vector<InFlightEvent>> in_flight_events;
  };

  SubscriptionFeed(Rpc& rpc, ClusterView& view, LeaderClient& leaders, ObjectAccess access,
                   const GroupTunables& tunables = {});

  // Call it once. A new subscription is registered with its shards when this returns.
  Task<Result<session::SubscribeReply>> Subscribe(session::SubscribeRequest request);
  // See session::ReadStartPositionsRequest.
  session::SubscriptionPositions TakeStartPositions() {
    return session::TakePositionPage(unsent_positions_);
  }
  // Starts the channels once `is_last_page`.
  void AddPositions(const session::SubscriptionPositions& positions, bool is_last_page);
  // Returns many events with small objects or one with a large object, or none at `deadline`. While
  // no event is queued, fails with the error of a shard that refuses the subscription or is lost.
  Task<Result<PollResult>> Poll(TimePoint deadline);
  session::NackReply Nack(const session::NackRequest& request);
  // See session::ReturnEventsNotice.
  void TakeBackEvents(const std::map<std::string, Version>& first_versions);
  // Returns no value unless this is a group member that has not ended.
  std::optional<SilentMemberNotice> MakeSilenceNotice() const;
  // Leaves the group. Pending and later calls fail with kCancelled. For `returned_event_count`, see
  // session::UnsubscribeNotice.
  void Close(std::optional<uint64_t> returned_event_count = std::nullopt);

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

  std::vector<OpenedEvent> TakeEvents();
  // Returns how many further events the member's `max_in_flight` allows.
  size_t GetDeliveryAllowance() const;
  // The client lists its in-flight events for its next node, and adds each delivery. Returns a
  // replacement for that list once half of it is outdated.
  std::optional<std::vector<InFlightEvent>> RefreshClientList(size_t added_count);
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
  size_t client_list_size_ = 0;  // Of its in-flight events.
  TimePoint next_stall_check_time_;
  TimePoint last_delivery_time_;
  std::vector<RollbackEvent> undelivered_rollbacks_;
  Notifier changed_;
  DeliveryTable delivery_table_{loop_, tunables_};
  SubscriptionQueue queue_;
  ChannelContext context_;
  std::map<RaftGroupId, SubscriptionChannel> channels_;
  std::optional<GroupMember> member_;
  TaskGroup tasks_;
};

}  // namespace rostrum
