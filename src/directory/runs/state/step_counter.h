#pragma once

#include <cstddef>
#include <map>
#include <string>

#include "directory/state/shard_state.h"
#include "protocol/run_messages.h"

namespace rostrum {

// Returns the names of the inputs, by their pinned objects.
std::map<ObjectId, std::string> ListPinnedInputs(const OutputRow& output);

// Answers a CountStepsRequest in slices, between which log entries may apply.
//
// A pattern for a whole stream reads the StepIndex, and visits only the versions of the steps that
// it assesses, each step in one slice. Any other pattern visits the highest steps of each matching
// name.
class StepCounter {
 public:
  static constexpr size_t kSliceSize = 4096;  // In versions and names.

  StepCounter(const ShardState& state, CountStepsRequest request);

  // Returns false once the counts are final.
  bool CountNextSlice();
  const StepCounts& counts() const { return counts_; }

 private:
  // The position within the current pattern.
  struct Cursor {
    int64_t step = 0;
    size_t step_count = 0;
    std::string last_name;
  };

  // These return true at the end of the pattern.
  bool CountIndexedSteps(std::string_view stream);
  bool CountNames(const std::string& pattern);

  void ListSupersededSteps(std::string_view stream);

  // Returns null for a step below the `limit` highest ones.
  StepCount* FindCount(VersionId id);
  void AssessVersion(VersionId id, StepCount& count);

  const ShardState& state_;
  const Catalog& catalog_;
  CountStepsRequest request_;
  size_t pattern_index_ = 0;
  Cursor cursor_;
  size_t visit_count_ = 0;  // In the current slice.
  StepCounts counts_;
};

}  // namespace rostrum
