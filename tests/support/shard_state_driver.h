#pragma once

#include <gtest/gtest.h>

#include <string>
#include <utility>
#include <vector>

#include "directory/runs/state/step_counter.h"
#include "directory/state/map_update.h"
#include "directory/state/shard_reader.h"
#include "directory/state/shard_snapshot.h"

namespace rostrum {

// Applies commands directly to a ShardState. Nodes 0 to 7 exist, and node i is in domain i % 4.
class ShardStateDriver {
 public:
  static constexpr uint64_t kNodeCount = 8;

  ShardStateDriver() {
    map.tolerated_failures = 1;
    map.shards.resize(1);
    for (uint64_t index = 0; index < kNodeCount; ++index) {
      map.nodes[NodeId{index}] = {
          .domain = DomainId{index % 4}, .incarnation = Incarnation{1}, .join_epoch = Epoch{1}};
    }
    PublishMap();
  }

  template <typename Command>
  Result<typename Command::Reply> Apply(Command command) {
    log.push_back({time, std::move(command), rules});
    replies.push_back(state.ApplyEntry(log.back()));
    return DecodeResult<typename Command::Reply>(replies.back());
  }

  void PublishMap() {
    map.epoch = GetSuccessor(map.epoch);
    ASSERT_TRUE(Apply(MakeMapUpdate(state.map(), map, memory_budget_bytes)).ok());
    if (refreshes_health) RefreshAllHealth(state);
  }
  static void RefreshAllHealth(ShardState& shard_state) {
    while (shard_state.replicas().HasStaleHealth()) shard_state.RefreshHealth();
  }
  void SetNodeState(uint64_t node, NodeState node_state) {
    map.nodes[NodeId{node}].state = node_state;
    PublishMap();
  }
  void ChangePhase(SpacePhase phase) {
    map.phase = phase;
    map.phase_epoch = GetSuccessor(map.epoch);
    PublishMap();
  }
  void RestartNode(uint64_t node) {
    Incarnation& incarnation = map.nodes[NodeId{node}].incarnation;
    incarnation = GetSuccessor(incarnation);
    map.nodes[NodeId{node}].join_epoch = GetSuccessor(map.epoch);
    SetNodeState(node, NodeState::kUp);
  }
  void DeclareStream(const std::string& stream, StreamOptions options) {
    map.streams[stream].options = std::move(options);
    map.streams[stream].state = StreamState::kOpen;
    PublishMap();
  }
  void DeleteStream(const std::string& stream) {
    map.streams[stream] = {.state = StreamState::kDeleted,
                           .deletion_epoch = GetSuccessor(map.epoch)};
    PublishMap();
  }
  void AdvanceTime(Duration duration) {
    time = std::max(time, state.time()) + duration;
    ASSERT_TRUE(Apply(TickCommand{}).ok());
  }

  void FinishSweep() {
    while (state.IsSweeping()) AdvanceTime({});
  }

  ReplicaClaim MakeClaim(uint64_t node, Durability durability = Durability::kMemory) {
    return {{NodeId{node}, map.nodes[NodeId{node}].incarnation, Generation{++counter_}},
            durability};
  }
  CommitRequest MakeCommit(std::string name, const std::vector<uint64_t>& nodes = {0, 1}) {
    ++counter_;
    CommitRequest request{.put = {ClientId{1}, counter_},
                          .object = {.id = {1, counter_}, .name = std::move(name), .size = 100},
                          .checksum = MixBits(counter_)};
    for (const uint64_t node : nodes) request.claims.push_back(MakeClaim(node));
    return request;
  }
  // Commits a new version on nodes 0 and 1, and returns its request.
  CommitRequest PutVersion(std::string name, std::optional<int64_t> step = std::nullopt) {
    CommitRequest request = MakeCommit(std::move(name));
    request.metadata.step = step;
    EXPECT_EQ(Apply(request)->outcome, CommitOutcome::kCommitted);
    return request;
  }
  static OfferReplicasRequest MakeOffer(const CommitRequest& put, const ReplicaClaim& claim,
                                        std::optional<ReplicaId> replaces = std::nullopt) {
    return {.offers = {{put.object.id, put.checksum, claim, replaces}}};
  }
  std::optional<Version> OfferReplica(const CommitRequest& put, const ReplicaClaim& claim,
                                      std::optional<ReplicaId> replaces = std::nullopt) {
    return Apply(MakeOffer(put, claim, replaces))->at(0);
  }
  ErrorCode AckVersions(std::string name, std::string group, Version first, Version last) {
    return Apply(AckRequest{{}, std::move(name), std::move(group), first, last, map.epoch}).code();
  }
  ErrorCode RetireVersion(std::string name, Version version) {
    return Apply(RetireRequest{{}, std::move(name), version, map.epoch}).code();
  }

  Result<VersionRecord> LookUp(std::string name, VersionSelector selector = {}) const {
    return reader.Read(LookupRequest{.name = std::move(name), .selector = selector});
  }
  StepCounts CountSteps(const CountStepsRequest& request) const {
    StepCounter counter(state, request);
    while (counter.CountNextSlice()) {
    }
    return counter.counts();
  }
  std::vector<Version> ListLiveVersions(const std::string& name) const {
    std::vector<Version> versions;
    for (Version version = 1; version <= reader.GetLatestVersion(name); ++version) {
      if (LookUp(name, {.version = version}).code() != ErrorCode::kRetired) {
        versions.push_back(version);
      }
    }
    return versions;
  }
  std::vector<uint64_t> ListHolders(std::string name) const {
    const Result<VersionRecord> record = LookUp(std::move(name));
    std::vector<uint64_t> nodes;
    for (const ReplicaId& replica : record->replicas) nodes.push_back(ToInteger(replica.node));
    return nodes;
  }
  std::vector<ReplicaId> ListPendingDrops() const {
    std::vector<ReplicaId> replicas;
    for (const DroppedReplica& drop : state.claims().ListDrops()) replicas.push_back(drop.replica);
    return replicas;
  }
  StreamStatus GetTotals(const std::string& stream) const {
    return state.counters().GetTotals()[stream];
  }

  ClusterMap map;
  uint64_t memory_budget_bytes = kGiB;
  bool refreshes_health = true;  // After every map change.
  Duration time{};
  ShardRules rules = kCurrentShardRules;
  ShardState state;
  ShardReader reader{state};
  std::vector<ShardLogEntry> log;
  std::vector<Bytes> replies;  // One per element of `log`.

 private:
  uint64_t counter_ = 0;
};

}  // namespace rostrum
