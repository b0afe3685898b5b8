#pragma once

#include <cstddef>
#include <string>

#include "protocol/cluster_map.h"
#include "protocol/session_messages.h"

namespace rostrum {

// Every node holds every declared stream.
inline constexpr size_t kMaxStreamCount = 4096;
inline constexpr size_t kMaxConsumerGroupCount = 64;

StreamOptions MergeUpdate(StreamOptions options, const StreamUpdate& update);
// Returns the validated result of MergeUpdate.
Result<StreamOptions> ApplyUpdate(const ClusterMap& map, StreamOptions options,
                                  const StreamUpdate& update);

// Creates, updates, closes, reopens or deletes `stream`. `map.epoch` is the epoch under which the
// change will commit. After an error, `map` is unchanged.
Status ChangeStream(ClusterMap& map, const std::string& stream,
                    const session::StreamChange& change);

}  // namespace rostrum
