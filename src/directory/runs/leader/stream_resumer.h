#pragma once

#include <functional>
#include <string>

#include "directory/leader_context.h"

namespace rostrum {

// Calls `resume` for each stream whose runs pass `filter`, because the previous leader may have
// left its work unfinished. Each such call can reach every shard, so beyond the first few they are
// paced, and the streams that are likely to be in use come first.
Task<> ResumeStreams(const LeaderContext& context, bool (*filter)(const StreamRuns&),
                     std::function<void(const std::string&)> resume);

}  // namespace rostrum
