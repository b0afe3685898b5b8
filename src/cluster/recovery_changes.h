// The changes that `rostrum recover` makes to the cluster map, under the conventions of
// map_changes.h.
#pragma once

#include "cluster/recovery_messages.h"

namespace rostrum {

// The first change of a controller that `bootstrap_voter` has bootstrapped again.
void RebootstrapController(ClusterMap& map, RecoveryGeneration generation, NodeId bootstrap_voter);

// True unless `evidence` shows that `map` has every confirmed stream change.
bool MayLackStreamChanges(const ClusterMap& map, const StreamEvidence& evidence);

Status ApplyRecoveryChange(ClusterMap& map, const FenceShardsRequest& request);
Status ApplyRecoveryChange(ClusterMap& map, const AssignBootstrapVotersRequest& request);
Status ApplyRecoveryChange(ClusterMap& map, const DiscardUnknownCopiesRequest& request);

}  // namespace rostrum
