// Durable records of the committed foundings of `rostrum recover`. They keep the voters that a
// recovery has abandoned from electing leaders with their old logs at a later cold start.
#pragma once

#include <filesystem>

#include "protocol/recovery_generation.h"
#include "rostrum/status.h"

namespace rostrum {

// Raises `generations` to those marked in `directory`, which need not exist.
Status ReadGenerationMarkers(const std::filesystem::path& directory, GroupGenerations& generations);

// Fails with kNotFound if the parent of `directory` does not exist.
Status WriteGenerationMarkers(const std::filesystem::path& directory,
                              const GroupGenerations& generations);

}  // namespace rostrum
