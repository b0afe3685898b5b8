#pragma once

#include <boost/container/flat_set.hpp>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/leader_client.h"
#include "node/subscription/delivery_table.h"
#include "node/subscription/subscription_queue.h"
#include "protocol/position_table.h"
#include "protocol/subscription_messages.h"

namespace rostrum {

// What the channels of one subscription share.
struct ChannelContext {
  Rpc& rpc;
  ClusterView& view;
  LeaderClient& leaders;
  const SubscriptionSpec& spec;
  SubscriptionQueue& queue;
  std::function<void()> on_update;  // A channel has received a batch or changed its status.
  DeliveryTable& delivery_table;    // Only a group member uses it.
  const std::set<std::string, std::less<>>& deleted_streams;
};

// Fetches one subscription's events from one shard, through any change of its leader.
class SubscriptionChannel {
 public:
  SubscriptionChannel(const ChannelContext& context, RaftGroupId shard);
  SubscriptionChannel(const SubscriptionChannel&) = delete;
  SubscriptionChannel& operator=(const SubscriptionChannel&) = delete;
  ~SubscriptionChannel();

  void SetInitialPosition(const std::string& name, Version position, Version skipped_position);
  void Start();
  // Discards the events that the client has not received, and registers again with the present
  // spec.
  void ResetPositions();

  // Drops a group member's queued and held events of the deleted streams.
  void ForgetDeletedStreams();

  // Returns the flow control credit of an event that the client has received. Returns false if the
  // notice of its acknowledgement may have been missed.
  bool OnDelivered(const ShardEvent& event);
  // Treats `name` as saturated until its next delivery.
  void MarkStalled(const std::string& name);
  void SetWeight(uint32_t weight);
  void SetAwaitingEnd(bool is_awaiting_end);
  void MarkEnded();

  // These pass a NameChange to the shard. ReturnName discards the queued events.
  void RetargetName(const std::string& name, SubscriptionId member);
  void ReturnName(const std::string& name, std::optional<SubscriptionId> member,
                  std::vector<FailedDelivery> failures = {});
  void ReplanVersion(const std::string& name, ObjectId object, SubscriptionId member);
  void KeepName(const std::string& name);
  // Withdraws the name's events from `version`, and has them delivered again: by another member, if
  // a poll has returned one of them.
  void RewindName(const std::string& name, Version version);
  // Appends up to `max_count` of the member's names. Successive calls continue with others.
  void ListNameOffers(size_t max_count, std::vector<NameOffer>& offers);
  // Returns no value unless the shard was lost and has not registered the subscription since.
  // Then returns the time at which its voters seemed to be back.
  std::optional<TimePoint> FindRecoveryStartTime();

  // Returns the positions that the client can forget since the last call.
  std::map<std::string, Version> TakeFinishedPositions() {
    return std::exchange(finished_positions_, {});
  }

  // Returns whether a batch since the last call has announced a plan.
  bool TakeNewPlan() { return std::exchange(has_new_plan_, false); }

  bool HasQueuedEvents() const { return used_credit_ > 0; }
  RecoveryGeneration generation() const { return generation_; }
  bool IsRegistered() const { return token_.has_value(); }
  // The error of the latest attempt to register, unless that is a loss which has ended since.
  Status status() const;
  // Like `status`, but a loss lasts until the shard has registered the subscription again.
  const Status& registration_status() const { return status_; }
  // The latest batch, without its events and releases.
  const EventBatch& summary() const { return summary_; }

 private:
  struct NameState {
    Version received_position = 0;
    Version delivered_position = 0;
    Version skipped_position = 0;
    Version registered_position = 0;  // The `received_position` at the last registration.
    ByteRate claimed_rate = 0;
    uint64_t queued_cost = 0;
    uint64_t return_number = 0;  // The shard's events are outdated until it confirms this change.
    NodeId producer{};
    uint32_t used_credit = 0;
    bool is_stalled = false;
    bool is_leaving = false;
  };

  Task<> Run();
  // Fails with kNotFound if the leader has changed between two pages.
  Task<Result<SubscriberToken>> SendRegistration();
  // Replaces the names of `page` with those that follow them.
  void FillNextPage(RegisterSubscriberRequest& page) const;
  // Returns once the leader no longer knows the registration.
  Task<> FetchBatches();
  Task<> SendRequest(std::optional<Result<EventBatch>>& reply);
  uint64_t GetCredit() const;
  // True if the leader would act differently on a new request than on the outstanding one.
  bool IsRequestOutdated() const;
  void RenewOutdatedRequest();

  NameState& GetState(const std::string& name);
  void SetReceivedPosition(const std::string& name, NameState& state, Version position);
  void VerifyHeldEvents();
  bool IsDeletedForGroup(const std::string& name) const;
  // Returns false if it has to register again, because the shard has been recovered.
  bool AcceptGeneration(RecoveryGeneration generation);
  void ApplyBatch(EventBatch batch);
  void ApplyReleases(const std::map<std::string, Version>& releases);
  void AddChange(NameChange change);
  void DiscardEvents(const std::string& name, NameState& state);
  void SetQueuedCost(const std::string& name, NameState& state, uint64_t cost);

  const ChannelContext& context_;
  RaftGroupId shard_;
  std::map<std::string, NameState> names_;  // Outside a group, only those with queued events.
  PositionTable received_positions_;        // Of all names, outside a group.
  boost::container::flat_set<std::string> saturated_names_;
  uint64_t used_credit_ = 0;
  uint32_t weight_ = kDefaultMemberWeight;
  std::vector<NameChange> changes_;  // Those that the shard has not confirmed.
  uint64_t change_count_ = 0;
  uint64_t sent_change_count_ = 0;
  uint64_t confirmed_change_count_ = 0;
  std::string next_offered_name_;
  bool is_awaiting_end_ = false;
  bool has_ended_ = false;
  bool has_new_plan_ = false;
  bool is_registration_outdated_ = false;

  Status status_;
  std::optional<TimePoint> recovery_start_time_;
  std::optional<SubscriberToken> token_;
  uint64_t sequence_ = 0;
  FetchEventsRequest request_;
  EventBatch summary_;
  std::map<std::string, Version> released_positions_;
  std::vector<std::string> released_held_names_;
  std::map<std::string, Version> finished_positions_;
  RecoveryGeneration generation_{};
  Notifier changed_;
  TaskGroup tasks_;
};

}  // namespace rostrum
