// Messages that reserve capacity for the replicas that a version with lineage lacks, so that it can
// take them when its workers close or its inputs retire, and that free a node's reserve again.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/admission_class.h"
#include "protocol/message.h"
#include "protocol/records.h"

namespace rostrum {

// From a put's coordinator. The node admits the reservation as it would a StoreReplicaRequest with
// these fields. A repetition renews its lease.
struct ReserveReplicaRequest {
  static constexpr MessageType kType{Plane::kData, "ReserveReplica"};
  using Reply = EmptyReply;

  ObjectDescriptor object;
  AdmissionClass admission;
  // From the version's shard instead. The node admits it as it would a conversion, without a lease.
  bool is_committed = false;
};

struct ReservationPage {
  std::vector<ObjectId> objects;
  std::optional<ObjectId> next_cursor;  // Empty on the last page.
  uint64_t unreserved_bytes = 0;        // Of the node's free capacity.
};

// Returns the node's reservations for the versions of `shard`, starting at `cursor`.
struct ListReservationsRequest {
  static constexpr MessageType kType{Plane::kData, "ListReservations"};
  using Reply = ReservationPage;

  GroupId shard{};
  ObjectId cursor;
};

struct EndReservationLeaseNotice {
  static constexpr MessageType kType{Plane::kData, "EndReservationLease"};

  ObjectId object;
  bool may_have_committed = false;  // If so, the reservation stays until its shard denies that.
};

// Returns those of `objects` whose versions still rely on their recipes.
struct ListDependentsRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ListDependents"};
  using Reply = std::vector<ObjectId>;

  GroupId shard{};
  std::vector<ObjectId> objects;
};

// From the holder of a regenerated copy. Deletes it if the version can be regenerated again and
// nobody is reading it. Returns the freed bytes.
struct EvictCopyRequest {
  static constexpr MessageType kType{Plane::kConsensus, "EvictCopy"};
  using Reply = uint64_t;

  GroupId shard{};
  ObjectId object;
};

}  // namespace rostrum
