// The replicated state of the controller. docs/formats/controller.md describes its encoding.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "cluster/recovery_messages.h"
#include "protocol/map_delta.h"
#include "rostrum/status.h"

namespace rostrum {

// The result of one stream change, with which a repetition of its request is answered.
struct RequestOutcome {
  PutId id;
  Status status;
  std::string stream;
};

// What `rostrum recover` has found outside the bootstrap voter's log. See
// RebootstrapControllerRequest.
struct BootstrapInputs {
  RecoveryGeneration generation{};
  ClusterMap map;
  StreamTable stream_table;
  StreamEvidence stream_evidence;
};

// The only log command. The leader decides, and the log records the result, so that replaying a log
// does not depend on the placement or validation rules of a build.
struct ControllerCommand {
  MapDelta delta;
  std::vector<RequestOutcome> outcomes;
  // Set, instead of the other fields, in the first command of a recovery's generation.
  std::optional<BootstrapInputs> bootstrap_inputs;
};

struct ControllerState {
  // A duplicate of a stream change arrives within its timeout, long before this many others.
  static constexpr size_t kMaxOutcomeCount = 16384;

  ClusterMap map;
  std::deque<RequestOutcome> outcomes;  // Of the latest stream changes, oldest first.
  uint64_t change_count = 0;            // Of all stream changes that have had an outcome.
  std::optional<BootstrapInputs> bootstrap_inputs;  // Until the map enters their generation.

  // True if `stream` may have had a change beyond the first `known_change_count`.
  bool HasLaterChange(const std::string& stream, uint64_t known_change_count) const {
    const uint64_t later_count = change_count - known_change_count;
    return later_count > outcomes.size() ||
           std::any_of(outcomes.end() - static_cast<ptrdiff_t>(later_count), outcomes.end(),
                       [&](const RequestOutcome& outcome) { return outcome.stream == stream; });
  }

  // Returns false, without a change, if `command` is not based on the current epoch.
  bool ApplyCommand(const ControllerCommand& command) {
    if (command.bootstrap_inputs) {
      MergeBootstrapInputs(*command.bootstrap_inputs);
      return true;
    }
    if (!ApplyMapDelta(map, command.delta)) return false;
    if (bootstrap_inputs && map.controller.generation >= bootstrap_inputs->generation)
      bootstrap_inputs.reset();
    outcomes.insert(outcomes.end(), command.outcomes.begin(), command.outcomes.end());
    change_count += command.outcomes.size();
    while (outcomes.size() > kMaxOutcomeCount) outcomes.pop_front();
    return true;
  }

  // An interrupted recovery may have found newer inputs than the one that repeats it.
  void MergeBootstrapInputs(const BootstrapInputs& inputs) {
    BootstrapInputs& merged = bootstrap_inputs ? *bootstrap_inputs : bootstrap_inputs.emplace();
    merged.generation = std::max(merged.generation, inputs.generation);
    if (merged.map.epoch < inputs.map.epoch) merged.map = inputs.map;
    if (merged.stream_table.epoch < inputs.stream_table.epoch)
      merged.stream_table = inputs.stream_table;
    merged.stream_evidence = inputs.stream_evidence;
  }
};

}  // namespace rostrum
