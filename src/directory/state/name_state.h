// Reads and restores what a name has apart from its live versions, for archives and checkpoints.
#pragma once

#include "directory/state/catalog.h"
#include "directory/state/recovery_table.h"
#include "directory/state/shard_commands.h"
#include "protocol/name_state_messages.h"

namespace rostrum {

NameStatePage ListNameStates(const Catalog& catalog, const ClusterMap& map,
                             const RecoveryTable& recovery, const ListNameStatesRequest& request);

// Changes nothing if it fails.
Result<NameId> RestoreNameState(Catalog& catalog, const ClusterMap& map,
                                const RestoreNameRequest& request, ShardRules rules);

}  // namespace rostrum
