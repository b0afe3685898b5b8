#include "directory/flush_role_sender.h"

#include <map>

#include "protocol/flush_roles.h"

namespace rostrum {

void SendFlushRoles(const LeaderContext& context, const OfferReplicasRequest& request) {
  const ShardState& state = context.state();
  std::map<NodeId, FlushRolesNotice> notices;
  std::vector<ReplicaId> replicas;
  for (const ReplicaOffer& offer : request.offers) {
    const std::optional<VersionId> id = state.catalog().FindObject(offer.object);
    if (!id) continue;
    replicas.clear();
    for (const Replica& replica : state.catalog().GetVersion(*id).replicas) {
      if (replica.IsLive(state.map()) && replica.condition == CopyCondition::kIntact &&
          state.map().FindNode(replica.node)->state == NodeState::kUp) {
        replicas.push_back(replica.GetId());
      }
    }
    if (replicas.size() < 2) continue;
    for (const ReplicaId& replica : replicas) {
      notices[replica.node].assignments.push_back(
          {offer.object, ChooseFlushRole(offer.object, replicas, replica.node)});
    }
  }
  for (const auto& [node, notice] : notices) context.rpc().Send(node, notice);
}

}  // namespace rostrum
