#pragma once

#include "directory/state/catalog_rows.h"
#include "directory/state/shard_commands.h"

namespace rostrum {

// True if the integer `number` has committed for certain, and no rollback up to the name's last
// RollBackHistory has undone it.
bool IsKnownSurvivor(const NameRow& name, uint64_t number);

// Returns the final refusal of `request`, which has a sequence, if `name` may have committed that.
Status CheckSequence(const NameRow& name, const CommitRequest& request, ShardRules rules);

}  // namespace rostrum
