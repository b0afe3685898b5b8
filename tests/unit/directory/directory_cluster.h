// One directory shard on real Raft, with a simulated network, a scripted cluster map and holders
// that keep no bytes.
#pragma once

#include <gtest/gtest.h>

#include <chrono>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "cluster/leader_client.h"
#include "directory/directory_service.h"
#include "protocol/directory_messages.h"
#include "protocol/repair_batch_messages.h"
#include "support/simulated_network.h"
#include "support/simulated_storage.h"

namespace rostrum {

class FakeHolder {
 public:
  FakeHolder(Rpc& rpc, ClusterView& view)
      : loop_(rpc.loop()), view_(view), leaders_(rpc, view), handlers_(rpc.dispatcher()) {
    handlers_.Register(this, &FakeHolder::DropReplicas);
    handlers_.Register(this, &FakeHolder::ProbeCopies);
    handlers_.Register(this, &FakeHolder::ReplicateVersion);
    handlers_.Register(this, &FakeHolder::ReplicateBatch);
  }

  ReplicaClaim ClaimCopy(ObjectId object) {
    copies[object] = {view_.local_node(), view_.local_incarnation(), Generation{++claim_count_}};
    return {copies[object]};
  }

  Task<Result<OfferReplicasRequest::Reply>> OfferCopy(ObjectId object) {
    const OfferReplicasRequest request{.epoch = view_.map().epoch,
                                       .offers = {{.object = object, .claim = ClaimCopy(object)}}};
    return leaders_.Call(RaftGroupId{}, request, kNoDeadline);
  }

  std::map<ObjectId, ReplicaId> copies;
  std::vector<std::pair<TimePoint, VersionRecord>> replication_requests;
  Duration transfer_time = std::chrono::milliseconds(10);
  std::map<Version, TimePoint> overdue_times;
  std::vector<size_t> batch_sizes;
  bool is_full = false;

 private:
  Result<DropReplicasReply> DropReplicas(const DropReplicasRequest& request) {
    for (const DroppedReplica& drop : request.replicas) {
      const auto copy = copies.find(drop.object);
      if (copy != copies.end() && copy->second == drop.replica) copies.erase(copy);
    }
    return DropReplicasReply{};
  }

  Result<std::vector<ObjectId>> ProbeCopies(ProbeCopiesRequest request) {
    std::erase_if(request.objects, [this](ObjectId object) { return !copies.contains(object); });
    return std::move(request.objects);
  }

  Task<Result<LoadReport>> ReplicateVersion(ReplicateVersionRequest request) {
    if (is_full) co_return Status(ErrorCode::kBackpressure, "the node is full");
    replication_requests.emplace_back(loop_.GetTime(), request.record);
    if (request.time_until_overdue) {
      overdue_times.emplace(request.record.version,
                            loop_.MakeDeadline(*request.time_until_overdue));
    }
    co_await Sleep(loop_, transfer_time);
    auto offer = OfferCopy(request.record.object.id);
    const Result<OfferReplicasRequest::Reply> decisions = co_await offer;
    ROSTRUM_CO_RETURN_IF_ERROR(decisions);
    if (decisions->front()) co_return LoadReport{};
    copies.erase(request.record.object.id);
    co_return Status(ErrorCode::kNotFound, "the shard did not accept the replica");
  }

  Task<Result<std::vector<Status>>> ReplicateBatch(ReplicateBatchRequest batch) {
    batch_sizes.push_back(batch.requests.size());
    std::vector<Task<Result<LoadReport>>> tasks;
    tasks.reserve(batch.requests.size());
    for (const ReplicateVersionRequest& request : batch.requests)
      tasks.push_back(ReplicateVersion(request));
    auto all_tasks = RunAll(loop_, std::move(tasks));
    const std::vector<Result<LoadReport>> replies = co_await all_tasks;
    std::vector<Status> statuses(replies.size());
    std::ranges::transform(replies, statuses.begin(),
                           [](const auto& reply) { return reply.status(); });
    co_return statuses;
  }

  EventLoop& loop_;
  ClusterView& view_;
  LeaderClient leaders_;
  uint64_t claim_count_ = 0;
  RpcHandlers handlers_;
};

// Nodes 1 to 12, with node i in domain i % 4. Nodes 1, 2 and 3 vote, and node 12 sends requests.
class DirectoryClusterTest : public testing::Test {
 protected:
  static constexpr uint64_t kNodeCount = 12;
  static constexpr Duration kCallTimeout = std::chrono::seconds(60);

  struct Process {
    Process(SimulatedNetwork& network, NodeId node, LeaderAnnouncer announce_leader)
        : rpc(network.GetRpc(node, Plane::kConsensus)),
          view(rpc.loop(), node, SpaceSettings()),
          leaders(rpc, view),
          storage(rpc.loop()),
          host(raft::Host::Create(rpc, storage,
                                  {.election_timeout = view.settings().GetSuspicionTimeout()})),
          directory(DirectoryService::Create(rpc, view, *host, std::move(announce_leader))),
          holder(network.GetRpc(node, Plane::kData), view) {}

    Rpc& rpc;
    ClusterView view;
    LeaderClient leaders;
    SimulatedStorage storage;
    std::unique_ptr<raft::Host> host;
    std::unique_ptr<DirectoryService> directory;
    FakeHolder holder;
  };

  DirectoryClusterTest() {
    map_.tolerated_failures = 1;
    map_.shards = {{.voters = {NodeId{1}, NodeId{2}, NodeId{3}}}};
    for (uint64_t node = 1; node <= kNodeCount; ++node) StartNode(node);
    loop_.RunFor(std::chrono::seconds(5));
    EXPECT_EQ(GetShardStatus().voters.size(), 3);
    map_.is_ready = true;
    PublishMap();
  }

  // Starts a process without copies, as a new incarnation.
  void StartNode(uint64_t node) {
    const auto announce_leader = [this, node](RaftGroupId /*group*/, raft::Term /*term*/) {
      leader_ = NodeId{node};
      UpdateViews();
    };
    processes_[node] = std::make_unique<Process>(network_, NodeId{node}, announce_leader);
    RejoinNode(node);
  }
  void RejoinNode(uint64_t node) {
    NodeEntry& entry = map_.nodes[NodeId{node}];
    entry.domain = DomainId{node % 4};
    entry.incarnation = GetSuccessor(entry.incarnation);
    SetNodeState(node, NodeState::kUp);
  }
  void KillNode(uint64_t node) {
    network_.RemoveNode(NodeId{node}, SimulatedNetwork::FailureMode::kSilent);
    processes_.erase(node);
    SetNodeState(node, NodeState::kDead);
  }
  void SetNodeState(uint64_t node, NodeState state) {
    map_.nodes[NodeId{node}].state = state;
    PublishMap();
  }
  void SetPhase(SpacePhase phase) {
    map_.phase = phase;
    map_.phase_epoch = GetSuccessor(map_.epoch);
    PublishMap();
  }
  void PublishMap() {
    map_.epoch = GetSuccessor(map_.epoch);
    UpdateViews();
  }

  FakeHolder& GetHolder(uint64_t node) { return processes_.at(node)->holder; }

  template <typename Request>
  Task<Result<typename Request::Reply>> StartCall(const Request& request) {
    return processes_.at(kNodeCount)
        ->leaders.Call(RaftGroupId{}, request, loop_.MakeDeadline(kCallTimeout));
  }
  template <typename Request>
  Result<typename Request::Reply> CallShard(const Request& request) {
    return loop_.RunTask(StartCall(request));
  }

  ObjectId PutVersion(std::string name, const std::vector<uint64_t>& nodes, uint64_t size = 1) {
    const ObjectId object{1, ++put_count_};
    CommitRequest request{.epoch = map_.epoch,
                          .put = {ClientId{1}, put_count_},
                          .object = {.id = object, .name = std::move(name), .size = size}};
    for (const uint64_t node : nodes) request.claims.push_back(GetHolder(node).ClaimCopy(object));
    EXPECT_EQ(CallShard(request)->outcome, CommitOutcome::kCommitted);
    return object;
  }
  Result<VersionRecord> LookUp(std::string name) {
    return CallShard(LookupRequest{.name = std::move(name)});
  }
  ShardStatus GetShardStatus() { return *CallShard(ShardStatusRequest{.epoch = map_.epoch}); }

  SimulatedLoop loop_;
  SimulatedNetwork network_{loop_};
  ClusterMap map_;
  std::map<uint64_t, std::unique_ptr<Process>> processes_;

 private:
  void UpdateViews() {
    ClusterSnapshot snapshot{.map = std::make_shared<ClusterMap>(map_),
                             .leaders = {{RaftGroupId{}, leader_}}};
    for (const auto& [node, process] : processes_) {
      snapshot.local_incarnation = map_.nodes[NodeId{node}].incarnation;
      process->view.Update(snapshot);
    }
  }

  NodeId leader_{1};
  uint64_t put_count_ = 0;
};

}  // namespace rostrum
