// Converts between a stream's runs on each shard and its RunHistory.
#pragma once

#include <span>
#include <vector>

#include "archive/archive_file.h"
#include "directory/runs/state/run_table.h"

namespace rostrum {

// Returns no value while a new run or a rollback has reached only some of `shards`.
std::optional<RunHistory> MergeRuns(std::span<const StreamRuns> shards);

// Returns the pending steps of each shard of `map`. A rollback subtracts a version, live or
// retired, on the shard of its name. The home shard takes the counts for which no name is found.
std::vector<PendingSteps> DividePendingSteps(const ArchiveManifest& stream, const ClusterMap& map);

// Fails if the runs of `stream` exceed the log entry that restores them.
Status CheckRunHistorySize(const ArchiveManifest& stream);

}  // namespace rostrum
