#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "protocol/cluster_map.h"
#include "protocol/session_messages.h"

namespace rostrum {

// Every node holds every declared stream.
inline constexpr size_t kMaxStreamCount = 4096;
inline constexpr size_t kMaxConsumerGroupCount = 64;
// A shard learns of a deletion from its entry. The map keeps the newest entries, and also older
// ones until every shard has applied them.
inline constexpr size_t kMaxDeletedStreamCount = 1024;
inline constexpr size_t kMaxUnappliedDeletionCount = 4 * kMaxDeletedStreamCount;
// A consumer group without members, by which a recovery suspends retirement. It does not count
// toward kMaxConsumerGroupCount.
inline constexpr std::string_view kRecoveryHoldGroup = "recovery-hold";

// Adds kRecoveryHoldGroup to every stream that has a retention condition.
void HoldRetirement(ClusterMap& map);

StreamOptions MergeUpdate(StreamOptions options, const StreamUpdate& update);
// Returns the validated result of MergeUpdate.
Result<StreamOptions> ApplyUpdate(const ClusterMap& map, StreamOptions options,
                                  const StreamUpdate& update);

// Creates, updates, closes, reopens or deletes `stream`. `map.epoch` is the epoch under which the
// change will commit. After an error, `map` is unchanged. Every shard has applied `applied_epoch`,
// which defaults to `map.epoch`. A first creation stores `exempts_earlier_versions`.
Status ChangeStream(ClusterMap& map, const std::string& stream, const session::StreamChange& change,
                    std::optional<Epoch> applied_epoch = std::nullopt,
                    bool exempts_earlier_versions = false);

}  // namespace rostrum
