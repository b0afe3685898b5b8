// The replicated state of the controller. docs/formats/controller.md describes its encoding.
#pragma once

#include <algorithm>
#include <deque>
#include <string>
#include <vector>

#include "protocol/map_delta.h"
#include "rostrum/status.h"

namespace rostrum {

struct RequestOutcome {
  PutId id;
  Status status;
  std::string stream;
};

// The only log command. The leader decides, and the log records the result, so that replaying a log
// does not depend on the placement or validation rules of a build.
struct ControllerCommand {
  MapDelta delta;
  std::vector<RequestOutcome> outcomes;
};

struct ControllerState {
  // A duplicate of a stream change arrives within its timeout, long before this many others.
  static constexpr size_t kMaxOutcomeCount = 16384;

  ClusterMap map;
  std::deque<RequestOutcome> outcomes;  // Of the latest stream changes, oldest first.
  uint64_t change_count = 0;            // Of all stream changes that have had an outcome.

  // True if `stream` may have had a change beyond the first `known_change_count`.
  bool HasLaterChange(const std::string& stream, uint64_t known_change_count) const {
    const uint64_t later_count = change_count - known_change_count;
    return later_count > outcomes.size() ||
           std::any_of(outcomes.end() - static_cast<ptrdiff_t>(later_count), outcomes.end(),
                       [&](const RequestOutcome& outcome) { return outcome.stream == stream; });
  }

  // Returns false, without a change, if `command` is not based on the current epoch.
  bool ApplyCommand(const ControllerCommand& command) {
    if (!ApplyMapDelta(map, command.delta)) return false;
    outcomes.insert(outcomes.end(), command.outcomes.begin(), command.outcomes.end());
    change_count += command.outcomes.size();
    while (outcomes.size() > kMaxOutcomeCount) outcomes.pop_front();
    return true;
  }
};

}  // namespace rostrum
