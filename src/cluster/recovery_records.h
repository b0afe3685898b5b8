// What a recovery and later cold starts need outside the consensus logs. The files have the id of
// their space in their names, so a node of a replaced space cannot affect the new one.
#pragma once

#include <filesystem>
#include <string_view>

#include "cluster/recovery_messages.h"
#include "protocol/recovery_generation.h"
#include "rostrum/status.h"

namespace rostrum {

// A marker is a file that records a committed bootstrap, which keeps the voters that the recovery
// has abandoned from electing a leader. This raises `generations` to those marked in `directory`,
// which need not exist.
Status ReadGenerationMarkers(const std::filesystem::path& directory, std::string_view space_id,
                             RaftGroupGenerations& generations);

// Writes fail if the parent of `directory` does not exist.
Status WriteGenerationMarkers(const std::filesystem::path& directory, std::string_view space_id,
                              const RaftGroupGenerations& generations);

// After a failure, it marks the earlier tables as outdated, if the directory still permits that.
Status WriteStreamTable(const std::filesystem::path& directory, std::string_view space_id,
                        const StreamTable& table);
Result<StreamTable> ReadStreamTable(const std::filesystem::path& directory,
                                    std::string_view space_id);

}  // namespace rostrum
