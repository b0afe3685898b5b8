#include "protocol/flush_roles.h"

#include <algorithm>

#include "base/hash.h"

namespace rostrum {

FlushRole ChooseFlushRole(ObjectId object, std::span<const ReplicaId> replicas, NodeId holder) {
  const auto compute_rank = [object](const ReplicaId& replica) {
    return MixBits(MixBits(object.origin + object.counter) ^ ToInteger(replica.node));
  };
  const NodeId first_holder = std::ranges::min(replicas, {}, compute_rank).node;
  if (holder != first_holder) return {.partner = first_holder, .is_first = false};
  for (const ReplicaId& replica : replicas) {
    if (replica.node != holder) return {.partner = replica.node};
  }
  return {};
}

}  // namespace rostrum
