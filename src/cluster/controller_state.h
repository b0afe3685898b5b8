// The replicated state of the controller. docs/formats/controller.md describes its encoding.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "protocol/map_delta.h"
#include "rostrum/status.h"

namespace rostrum {

struct RequestOutcome {
  PutId id;
  Status status;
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

  // Returns false, without a change, if `command` is not based on the current epoch.
  bool ApplyCommand(const ControllerCommand& command) {
    if (!ApplyMapDelta(map, command.delta)) return false;
    outcomes.insert(outcomes.end(), command.outcomes.begin(), command.outcomes.end());
    while (outcomes.size() > kMaxOutcomeCount) outcomes.pop_front();
    return true;
  }
};

}  // namespace rostrum
