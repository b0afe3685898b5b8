#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "directory/subscription/group_dispatcher.h"
#include "directory/subscription/pattern_index.h"
#include "directory/subscription/subscriber.h"
#include "directory/subscription/subscription_service.h"

namespace rostrum {

// The subscribers and groups of one shard for one term of leadership.
class SubscriberTable : public ShardSubscriptions {
 public:
  // `log_parking` is called for each version that the table parks.
  SubscriberTable(EventLoop& loop, ClusterView& view, const EventSource& source, RaftGroupId shard,
                  std::function<void(ParkVersionRequest)> log_parking = {});

  void OnVersionCommitted(const ObjectDescriptor& object, NodeId producer) override;
  void OnAcknowledged(std::string_view name, std::string_view group, VersionRange range) override;
  void OnVersionParked(const ParkVersionRequest& request) override;
  void OnParkedVersionsRetried(const RetryParkedRequest& request) override;
  void OnVersionReturned(std::string_view name) override;
  void OnMapApplied() override;
  void OnRunRecordApplied(std::string_view stream) override;
  RollbackHold ExpectRollback(const RollbackScope& scope) override;
  bool AdmitPut(std::string_view name, int64_t step) override {
    return pending_rollbacks_.AdmitPut(name, step);
  }
  std::vector<NodeId> FindConsumers(std::string_view name, uint64_t size, NodeId producer) override;
  std::set<NodeId> ListSubscriberNodes() const override;
  std::vector<std::string> ListProblems() override;

  // Returns the questions that the groups' assigners should answer before FindPlannedConsumers.
  std::vector<PlanVersionRequest> PreparePlans(const FindConsumersRequest& request);
  // `advised_members` has their answers, by group.
  std::vector<NodeId> FindPlannedConsumers(
      const FindConsumersRequest& request,
      const std::map<std::string, SubscriptionId>& advised_members);
  FinishedEvents FindFinishedEvents(const FindFinishedEventsRequest& request) const;
  const FailedDeliveries& failures() const { return failures_; }

  const EventSource& source() const { return source_; }

  Result<SubscriberToken> RegisterSubscriber(RegisterSubscriberRequest request);
  void UnregisterSubscriber(const UnregisterSubscriberNotice& notice);

  // Fails with kNotFound for an unknown token, and with kCancelled if `request` is superseded.
  Result<Subscriber*> FindRequester(const FetchEventsRequest& request);
  // Returns the puts whose consumers have changed, by their producers.
  std::vector<std::pair<NodeId, ObjectId>> AcceptRequest(Subscriber& subscriber,
                                                         const FetchEventsRequest& request);
  // Returns no value if there is nothing new to send, unless `is_required`.
  std::optional<EventBatch> BuildBatch(Subscriber& subscriber, bool is_required);

 private:
  using SubscriberMap = std::map<SubscriptionId, Subscriber>;

  bool IsDeletedFor(const SubscriptionSpec& spec, std::string_view pattern) const;
  void RemoveDeletedPatterns(Subscriber& subscriber);
  bool IsEventDeleted(std::string_view name, Epoch event_epoch) const;
  bool IsClosed(std::string_view pattern) const;
  Duration GetLease() const;
  Duration GetClaimPeriod() const;
  void StartClaimPeriod();
  TimePoint ComputeClaimDeadline() const;
  Result<SubscriberToken> ContinueRegistration(const RegisterSubscriberRequest& page);

  // Returns null unless `subscriber` is currently a member of its group.
  GroupDispatcher* FindGroup(const Subscriber& subscriber);
  void JoinGroup(Subscriber& subscriber);
  void ClaimNames(Subscriber& subscriber, const RegisterSubscriberRequest& page);
  void LeaveGroup(Subscriber& subscriber);
  SubscriberMap::iterator RemoveSubscriber(SubscriberMap::iterator entry);
  Task<> MonitorSubscribers();

  void RecordFailures(const Subscriber& subscriber, const std::vector<FailedDelivery>& failures);
  // Returns false if the version is not one that can be parked.
  bool ParkVersion(const ParkedVersion& parked);
  void ReleaseParkedVersion(const ParkedVersion& parked);
  void NotifyBacklogChange(std::string_view group, std::string_view name);
  Task<> MonitorParkedVersions();

  EventLoop& loop_;
  ClusterView& view_;
  const EventSource& source_;
  RaftGroupId shard_;
  TimePoint claim_start_time_;
  PendingRollbacks pending_rollbacks_;
  FailedDeliveries failures_{source_};
  std::function<void(ParkVersionRequest)> log_parking_;
  SubscriberMap subscribers_;
  // The highest attempt of each recently unregistered subscription, and when to forget it.
  std::map<SubscriptionId, uint32_t> closed_attempts_;
  std::deque<std::pair<TimePoint, SubscriptionId>> closed_attempt_expiries_;
  PatternIndex ungrouped_patterns_;
  std::map<std::string, GroupDispatcher, std::less<>> groups_;
  TaskGroup monitor_;
  TaskGroup parking_monitor_;
};

}  // namespace rostrum
