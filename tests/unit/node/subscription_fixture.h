// Runs the real subscription code of shards and nodes on a simulated network, over fake records.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "client/held_event_table.h"
#include "directory/subscription/subscription_service.h"
#include "fluid_network.h"
#include "node/put/consumer_change_router.h"
#include "node/subscription/subscription_feed.h"
#include "support/simulated_network.h"

namespace rostrum {

// One shard's applied state.
class FakeEventSource : public EventSource {
 public:
  struct StoredVersion {
    uint64_t size = 0;
    EventKind kind = EventKind::kData;
    bool is_acknowledged = false;  // By every group.
    ObjectId object;
    bool is_returned = false;
  };

  explicit FakeEventSource(const ClusterMap& map) : map_(map) {}

  const ClusterMap& GetAppliedMap() const override { return map_; }
  void VisitNames(std::string_view pattern, std::string_view start_after,
                  const std::function<bool(std::string_view)>& visit) const override;
  Version GetLatestVersion(std::string_view name) const override;
  std::optional<VersionEvent> FindNextEvent(std::string_view name, std::string_view group,
                                            Version position) const override;
  RecoveryGeneration GetShardGeneration() const override { return generation_; }

  void AdvanceGeneration() { generation_ = GetSuccessor(generation_); }
  std::map<std::string, std::vector<StoredVersion>, std::less<>>& names() { return names_; }
  uint64_t lookup_count() const { return lookup_count_; }

 private:
  const ClusterMap& map_;
  std::map<std::string, std::vector<StoredVersion>, std::less<>> names_;
  RecoveryGeneration generation_{};
  mutable uint64_t lookup_count_ = 0;
};

struct ReceivedEvent {
  std::string name;
  Version version = 0;
  Version last_version = version;
  EventKind kind = EventKind::kData;
  uint32_t delivery_count = 1;

  bool operator==(const ReceivedEvent&) const = default;
};

// A client with one subscription.
struct TestConsumer {
  size_t node_index = 0;
  session::SubscribeRequest request;
  std::optional<client::HeldEventTable> table;
  bool acknowledges = true;
  bool may_repeat_versions = false;  // With a higher `delivery_count`.
  bool is_stalled = false;           // It begins no poll meanwhile.
  Duration processing_time{};
  double processing_noise = 0;  // The standard deviation of its logarithm.
  // If set, it processes events in a pool of this many threads, and polls meanwhile.
  size_t thread_count = 0;
  std::vector<TimePoint> thread_end_times;
  std::vector<TimePoint> start_times;  // When the processing of each event began.
  std::vector<ReceivedEvent> events;
  std::vector<size_t> batch_sizes;
  bool has_ended = false;
  std::unique_ptr<SubscriptionFeed> feed;
  TaskGroup tasks;
};

class SubscriptionFixture : public testing::Test {
 protected:
  // Node i is in domain i % domain_count, and node i leads shard i.
  void StartCluster(size_t node_count, size_t shard_count = 4, size_t domain_count = 4);
  void ChangeLeader(size_t shard_index, size_t node_index);
  void SetSuspect(size_t node_index, bool is_suspect);
  void MarkDegraded(size_t node_index);
  void CloseStream(const std::string& stream);
  void DeleteStream(const std::string& stream);

  void CommitVersion(const std::string& name, uint64_t size = 100, size_t producer_index = 0,
                     ObjectId object = {});
  // Asks for the consumers, sends the object to the first one's node, and commits it. If that is in
  // the producer's domain, a standby replica precedes the commit.
  void StartPut(const std::string& name, uint64_t size, size_t producer_index);
  // Asks for the plan of a put that never sends its object.
  void StartAbandonedPut(const std::string& name, uint64_t size);
  std::vector<std::string> ListProblems();
  // Commits one version of "<stream>/0" to "<stream>/<name_count - 1>". Node i produces name i.
  void CommitBurst(const std::string& stream, size_t name_count, uint64_t size = 100);
  void Acknowledge(const ReceivedEvent& event);
  // Makes a version that the group has acknowledged as lost readable again.
  void ReturnVersion(const std::string& name, Version version);
  // Recovers the version's shard from a log that lacks its acknowledgement.
  void LoseAcknowledgement(const std::string& name, Version version, size_t leader_index);
  void RetryParkedVersions();
  FakeEventSource::StoredVersion& GetVersion(const std::string& name, Version version);
  std::vector<NodeId> FindConsumers(const std::string& name);
  uint64_t GetLookupCount() const;
  // Returns the bytes that have passed the links in `link_rates_`.
  double CountTransferredBytes() const;

  TestConsumer& Subscribe(size_t node_index, std::vector<std::string> patterns,
                          std::string group = "", StartPosition start = StartPosition::kEarliest);
  void ResumeOnNode(TestConsumer& consumer, size_t node_index);
  // Polls until the subscription ends, and checks P3 for every event.
  void StartPolling(TestConsumer& consumer);
  void PollOnce(TestConsumer& consumer);
  // Sends one poll with the table's report, and keeps `consumer.request` up to date.
  Task<Result<SubscriptionFeed::PollResult>> SendPoll(TestConsumer& consumer, Duration timeout);
  // Returns false if the table does not list `event` as returned.
  static bool Nack(TestConsumer& consumer, const ReceivedEvent& event);
  static void Unsubscribe(TestConsumer& consumer);
  // Starts one polling member of the group "g" on each of the first `member_count` nodes.
  void StartMembers(size_t member_count, const std::string& pattern);
  void ClearEvents();

  static NodeId GetNodeId(size_t node_index) { return NodeId{node_index + 1}; }

  SimulatedLoop loop_;
  SimulatedNetwork network_{loop_};
  std::map<std::string, ErrorCode> open_errors_;  // By name.
  std::set<std::string> stalled_names_;           // Their objects do not arrive.
  uint64_t prefetched_bytes_ = 0;
  std::map<NodeId, double> link_rates_;  // Bytes per second into a node. Others take no time.
  std::map<NodeId, double> send_rates_;  // Out of a node.
  // If set, returns the rate of a further link between two nodes, or null.
  std::function<const double*(NodeId producer, NodeId consumer)> find_shared_link_;
  // If set, returns the least time that a put's transfer takes, whatever the receiver's link.
  std::function<Duration(const std::string& name)> get_path_time_;
  double flow_unfairness_ = 0;  // The standard deviation of the logarithm of a flow's weight.
  bool puts_wait_for_predecessor_ = false;  // Otherwise only their commits do.
  std::vector<NodeId> planned_nodes_;       // The first consumer's node of each put.
  size_t standby_count_ = 0;                // The puts whose replica was not their delivery.
  // If set, returns whether a consumer's node declines a put, which then takes a standby replica.
  std::function<bool(NodeId node)> declines_delivery_;
  uint64_t prefetch_budget_bytes_ = kGiB;
  GroupTunables tunables_;
  session::SubscribeRequest request_defaults_;  // For the options of a queue.

 private:
  struct Node {
    Node(SimulatedNetwork& network, NodeId id, const GroupTunables& tunables);

    Rpc& rpc;
    ClusterView view;
    LeaderClient leaders;
    std::unique_ptr<SubscriptionService> service;
    ConsumerChangeRouter consumer_changes{rpc};
  };
  struct Transfer {
    FluidNetwork::Flow flow;
    double path_rate = 0;
  };
  struct Shard {
    FakeEventSource source;
    std::unique_ptr<raft::Group> group;
    std::unique_ptr<ShardSubscriptions> subscriptions;
  };

  Shard& GetShard(std::string_view name) { return shards_[ToInteger(map_.GetShard(name))]; }
  void PublishSnapshot();
  void PublishMap();
  Task<> RunPut(std::string name, uint64_t size, size_t producer_index);
  Task<std::optional<NodeId>> QueryConsumer(FindConsumersRequest request);
  // Starts or continues the transfer of an object of `producer` to `node`.
  Transfer& StartTransfer(NodeId producer, NodeId node, ObjectId object, uint64_t size);
  Task<> FetchObject(NodeId node, ObjectDescriptor object);
  std::optional<uint64_t> GetReceivedBytes(NodeId node, ObjectId object) const;
  Task<> PrefetchObject(NodeId node, VersionRecord record);
  Task<Result<OpenedObject>> OpenObject(NodeId node, VersionRecord record);
  Duration DrawProcessingTime(const TestConsumer& consumer);
  Task<> AcknowledgeAt(TimePoint time, ReceivedEvent event);
  Task<bool> ConsumeBatch(TestConsumer& consumer);
  Task<> ConsumeEvents(TestConsumer& consumer);

  ClusterMap map_;
  ClusterSnapshot snapshot_;
  std::deque<Node> nodes_;
  std::deque<Shard> shards_;
  uint64_t object_count_ = 0;
  std::map<ObjectId, NodeId> producers_;
  std::map<std::pair<NodeId, ObjectId>, Transfer> transfers_;
  FluidNetwork links_{loop_};
  std::map<std::string, uint64_t> started_put_counts_;
  TaskGroup puts_;

 protected:
  std::deque<TestConsumer> consumers_;  // Destroyed before the nodes.
};

}  // namespace rostrum
