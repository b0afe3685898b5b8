#pragma once

#include <gmock/gmock.h>

#include <array>

#include "node/replica/replica_holder.h"
#include "support/simulated_disk.h"
#include "support/simulated_transfer.h"
#include "support/test_objects.h"

namespace rostrum {

// Three real holders, each in its own failure domain, and a scripted coordinator and shard.
class ReplicaFixture : public testing::Test {
 protected:
  static constexpr size_t kHolderCount = 3;
  static constexpr NodeId kFirst{0};
  static constexpr NodeId kSecond{1};
  static constexpr NodeId kThird{2};
  static constexpr NodeId kCoordinator{3};
  static constexpr NodeId kShardLeader{4};

  struct HolderProcess {
    HolderProcess(Rpc& rpc, SimulatedBulkPlane& bulk_plane, SimulatedDisk& disk);

    ClusterView view;
    LeaderClient leaders;
    std::unique_ptr<Store> store;
    SimulatedTransfer transfer;
    TransferCounters inline_counters;
    ObjectFetcher fetcher;
    std::unique_ptr<ReplicaHolder> holder;
  };

  ReplicaFixture();

  HolderProcess& GetProcess(NodeId node) { return *processes_.at(ToInteger(node)); }
  SimulatedDisk& GetDisk(NodeId node) { return disks_.at(ToInteger(node)); }
  std::shared_ptr<Copy> FindCopy(NodeId node, const ObjectDescriptor& object) {
    return GetProcess(node).store->FindCopy(object.id);
  }

  void RestartAfterPowerLoss(NodeId node);
  void StartNewIncarnation(NodeId node);

  template <typename Request>
  Result<typename Request::Reply> Call(NodeId node, const Request& request) {
    return loop_.RunTask(coordinator_.Call(node, request, kNoDeadline));
  }

  static StoreReplicaRequest MakeStoreRequest(const ObjectDescriptor& object);
  // Stores and claims the first copy of a put that `node` coordinates.
  ReplicaId ClaimFirstCopy(NodeId node, const ObjectDescriptor& object,
                           Durability durability = Durability::kMemory);
  // Also ends the put as committed, with the object's counter as its version.
  const VersionRecord& CommitVersion(NodeId node, const ObjectDescriptor& object,
                                     Durability durability = Durability::kMemory);

  SimulatedLoop loop_;
  SimulatedNetwork network_{loop_};
  Rpc& coordinator_ = network_.GetRpc(kCoordinator, Plane::kData);
  ClusterMap map_;

  // The shard accepts the offers of these versions, and refuses all others.
  std::map<Version, VersionRecord> records_;
  bool are_versions_detached_ = false;  // They have retired, but lineage pins them.
  std::vector<ReplicaOffer> offers_;
  size_t offer_request_count_ = 0;
  std::vector<ReplicaId> bad_replicas_;

 private:
  void StartProcess(NodeId node);
  void RegisterShardHandlers();
  void PublishMap();

  SimulatedBulkPlane bulk_plane_{network_};
  std::array<SimulatedDisk, kHolderCount> disks_;
  std::array<std::unique_ptr<HolderProcess>, kHolderCount> processes_;
  RpcHandlers shard_{network_.GetRpc(kShardLeader, Plane::kConsensus).dispatcher()};
};

}  // namespace rostrum
