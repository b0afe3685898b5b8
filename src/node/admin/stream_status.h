#pragma once

#include <map>
#include <string>

#include "protocol/directory_messages.h"

namespace rostrum {

// Adds the counts of one shard to those of the space.
inline void AddStreamStatuses(const ShardStatus& shard,
                              std::map<std::string, StreamStatus>& totals) {
  const auto add_usage = [](const StreamUsage& usage, StreamUsage& total) {
    total.version_count += usage.version_count;
    total.byte_count += usage.byte_count;
  };
  for (const auto& [name, stream] : shard.streams) {
    StreamStatus& total = totals[name];
    add_usage(stream.live, total.live);
    for (const auto& [group, usage] : stream.unacknowledged) {
      add_usage(usage, total.unacknowledged[group]);
    }
    total.under_protected_count += stream.under_protected_count;
    total.lost_count += stream.lost_count;
  }
}

}  // namespace rostrum
