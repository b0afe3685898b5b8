#pragma once

#include "directory/state/catalog_rows.h"
#include "directory/state/shard_commands.h"

namespace rostrum {

// Returns the final refusal of `request`, which has a sequence, if `name` may have committed that.
Status CheckSequence(const NameRow& name, const CommitRequest& request, ShardRules rules);

}  // namespace rostrum
