#pragma once

#include <deque>
#include <map>
#include <set>

#include "node/subscription/subscription_channel.h"

namespace rostrum {

// Ends the deliveries of one group member that no AckNotice ends. It applies the client's reports
// and `ack_timeout`, and asks the shards about the events whose notices it may have missed.
class DeliveryMonitor {
 public:
  using ChannelMap = std::map<RaftGroupId, SubscriptionChannel>;

  DeliveryMonitor(const ChannelContext& context, ChannelMap& channels);
  DeliveryMonitor(const DeliveryMonitor&) = delete;
  DeliveryMonitor& operator=(const DeliveryMonitor&) = delete;

  // Returns true if it has changed a channel.
  bool ApplyReport(const DeliveryReport& report);
  // Call it after each change of the DeliveryTable.
  void OnTableChanged();
  // Call it whenever a poll waits for a delivery to end, to have the shards asked sooner. Returns
  // the time of the next call, if the poll lasts.
  TimePoint CheckBlockingEvents();
  void EndPoll() { next_check_time_ = {}; }  // The next poll may follow an acknowledgement.

 private:
  struct Check {
    DeliveryId id = 0;
    bool precedes_release = false;
  };

  RaftGroupId GetShard(DeliveryId id) const;
  void RequestRelease(DeliveryId id, bool may_park);
  void ReleaseEvent(DeliveryId id);
  void EnqueueCheck(Check check);
  bool HasUnreportedEvents() const;
  void CheckUnreportedEvents();
  Task<> RunChecks(RaftGroupId shard);
  Task<Status> RemoveFinishedEvents(FindFinishedEventsRequest request);
  Task<> RunTimers();

  EventLoop& loop_;
  const ChannelContext& context_;
  DeliveryTable& table_;
  ChannelMap& channels_;
  std::map<RaftGroupId, std::deque<Check>> checks_;  // RunChecks runs for each of these shards.
  std::set<DeliveryId> rolled_back_ids_;
  TimePoint next_check_time_;
  TimePoint wake_time_;  // Of RunTimers.
  TimePoint idle_check_time_ = kNoDeadline;
  Notifier changed_;
  TaskGroup tasks_;
};

}  // namespace rostrum
