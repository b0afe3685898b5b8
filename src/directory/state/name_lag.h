#pragma once

#include <string_view>

#include "directory/state/shard_state.h"
#include "protocol/admission_messages.h"

namespace rostrum {

// These two answer IsNameLaggingRequest and SkipOmittedStepsRequest.
NameLag GetNameLag(const ShardState& state, std::string_view name);
std::optional<int64_t> SkipOmittedSteps(const Catalog& catalog,
                                        const SkipOmittedStepsRequest& request);

// True if the versions of other names may be unable to retire until `name` has another one: it has
// no live version of a pending step, and one of the stream's groups has acknowledged all its live
// versions. Without groups, keep_steps takes their role.
bool IsNameLagging(const ShardState& state, std::string_view name);

}  // namespace rostrum
