#pragma once

#include <map>
#include <string>

#include "directory/state/shard_commands.h"
#include "directory/state/stream_counters.h"

namespace rostrum {

inline constexpr size_t kMaxGroupsPerName = 1024;
// A group's acknowledgements of one name have at most this many ranges, and two per live version.
inline constexpr size_t kMaxRetiredAckRangeCount = 1024;

// Changes nothing if it fails.
Status RecordAcknowledgement(Catalog& catalog, StreamCounters& counters, const ClusterMap& map,
                             NameId name, const AckRequest& request, ShardRules rules);

// Returns each group's acknowledgements, without the live versions that it skipped as lost.
std::map<std::string, VersionSet> ListConsumedVersions(const NameRow& name);

}  // namespace rostrum
