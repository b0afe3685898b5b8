// Reads and restores what a name has apart from its live versions, for archives and checkpoints.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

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

// Divides a NameState::history into pages of bounded size and work, which must be applied in order.
Result<std::vector<HistoryPage>> SplitNameHistory(ByteView history);

// By name, the fragments of its history that have arrived.
using PartialHistories = std::map<std::string, Bytes>;

// Applies `request.history_page`, which may be repeated. After the last page, returns the history
// for RestoreNameState.
Result<std::optional<Bytes>> RestoreHistoryPage(Catalog& catalog, const ClusterMap& map,
                                                const RestoreNameRequest& request,
                                                PartialHistories& partial_histories);

}  // namespace rostrum
