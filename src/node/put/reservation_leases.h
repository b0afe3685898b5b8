#pragma once

#include <vector>

#include "node/put/put_copies.h"
#include "protocol/reservation_messages.h"

namespace rostrum {

// The reservations of an uncommitted put for the replicas that its lineage replaces. Its destructor
// ends their leases.
class ReservationLeases {
 public:
  ReservationLeases(PutServices& services, ReserveReplicaRequest request)
      : services_(services), request_(std::move(request)) {}
  ReservationLeases(const ReservationLeases&) = delete;
  ReservationLeases& operator=(const ReservationLeases&) = delete;
  ~ReservationLeases();

  // Reserves each missing replica in a failure domain that has none of `copies`. Fails with
  // kBackpressure if a node has refused, and otherwise with kUnavailable.
  Task<Status> ReserveReplicas(const PutCopies& copies, TimePoint deadline);
  // While it is true, the reservations outlast this instance.
  void set_may_have_committed(bool may_have_committed) { may_have_committed_ = may_have_committed; }

 private:
  Task<> RenewLeases();

  PutServices& services_;
  const ReserveReplicaRequest request_;
  std::vector<NodeId> nodes_;
  bool may_have_committed_ = false;
  TaskGroup renewal_;
};

}  // namespace rostrum
