#pragma once

#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "base/notifier.h"
#include "cluster/leader_client.h"
#include "node/replica/replica_claims.h"
#include "protocol/reservation_messages.h"
#include "store/store.h"

namespace rostrum {

// Holds the reservations that other nodes' puts with lineage have made here. No shard records them,
// so this node asks which are still needed. They end with its process, and the shards then make
// them again (ReservationRestorer).
class ReservationHolder {
 public:
  ReservationHolder(Rpc& rpc, ClusterView& view, LeaderClient& leaders, Store& store,
                    const ReplicaClaims& claims);

  // Releases the reservations that are no longer needed, sooner than it otherwise would.
  void RequestCheck();
  // Keep the result while this node stores a further replica of a version that relies on lineage.
  std::shared_ptr<void> RegisterConversion(ObjectId object, bool is_regenerated = false);
  void ReleaseReservation(ObjectId object);  // There may be none.

 private:
  struct Reservation {
    ObjectDescriptor object;
    TimePoint lease_end_time;  // Until then, the put may not have committed yet.
  };

  // The shards' last answer on the versions that have no live replica.
  struct RegenerationCheck {
    std::vector<std::pair<NodeId, Incarnation>> dead_nodes;  // The answer reflects their deaths.
    bool are_all_finished = false;
    TimePoint expiry_time;
    TimePoint next_check_time;
  };

  Result<EmptyReply> HandleReserveReplica(ReserveReplicaRequest request);
  Status AdmitReservation(const ReserveReplicaRequest& request);
  Result<ReservationPage> HandleListReservations(const ListReservationsRequest& request);
  void HandleEndLease(const EndReservationLeaseNotice& notice);
  // False while the reserved capacity may be all that the regenerations after a death can get.
  bool MayYieldToRegeneratedVersions();
  Task<> RunChecks();
  Task<> CheckRegenerations();
  Task<> CheckReservations();
  // Adds the shards that do not answer to `silent_shards`.
  Task<> CheckBatch(std::vector<ListDependentsRequest> requests, std::set<GroupId>& silent_shards);

  EventLoop& loop_;
  ClusterView& view_;
  LeaderClient& leaders_;
  Store& store_;
  const ReplicaClaims& claims_;
  std::map<ObjectId, Reservation> reservations_;
  uint64_t unchecked_bytes_ = 0;  // Reserved since the last check began.
  bool is_check_requested_ = false;
  RegenerationCheck regeneration_check_;
  bool is_regeneration_check_needed_ = false;
  Notifier check_requested_;
  TaskGroup checks_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
