#pragma once

#include <filesystem>

#include "rostrum/status.h"

namespace rostrum {

// Durably marks a node's `directory` with kFeatureLevel. Fails, without a change, if a later
// release has marked it. Call it before any other access to the directory's files.
Status RaiseFeatureLevelMarker(const std::filesystem::path& directory);

}  // namespace rostrum
