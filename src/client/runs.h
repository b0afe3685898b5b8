#pragma once

#include <optional>
#include <string_view>

#include "rostrum/status.h"
#include "rostrum/types.h"

namespace rostrum::client {

// Returns the run of a put to `name`: `run`, or the one that $ROSTRUM_RUN gives for its stream, or
// 0.
Result<RunId> ResolveRun(std::string_view name, std::optional<RunId> run);

}  // namespace rostrum::client
