// The steps that a name has put: the recent ones in a NumberHistory, and the others in OldSteps.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "directory/state/number_history.h"
#include "directory/state/sparse_field.h"

namespace rostrum {

// Includes both ends. An empty range has neither.
struct StepRange {
  std::optional<int64_t> lowest;
  std::optional<int64_t> highest;

  bool Contains(int64_t step) const { return lowest <= step && step <= highest; }
};

// The progressions that have left a NumberHistory, at about two bytes per unevenly spaced step. It
// is bounded, and knows what it has forgotten. Snapshots and archives store it, so only append to
// it.
struct OldSteps {
  static constexpr size_t kMaxByteCount = 4096;

  // For each progression, oldest first: its distance from the previous one, its number of strides,
  // and the stride, as varints.
  Bytes packed_progressions;
  uint64_t progression_count = 0;
  uint64_t last_number = 0;   // Of the newest progression.
  StepRange bounds;           // `lowest` was put, and no step above `highest` was.
  StepRange forgotten;        // Has the steps that have left `packed_progressions`.
  bool is_unordered = false;  // One of those did not exceed the step before it.
};

// These two implement ShardRules::kRelease3. They never fill `recent`, so a full one stems from an
// earlier release, which forgot the lower steps.
void AppendStep(NumberHistory& recent, SparseField<OldSteps>& old, int64_t step);
void EraseStepsAfter(NumberHistory& recent, SparseField<OldSteps>& old, int64_t step);

// A view of both parts. It unpacks the old progressions at most once.
class StepHistory {
 public:
  StepHistory(const NumberHistory& recent, const OldSteps& old) : recent_(recent), old_(old) {}

  // False for a forgotten step.
  bool Contains(int64_t step) const;
  // See OldSteps.
  StepRange GetBounds() const;
  StepRange GetForgottenRange() const;
  // True if every recent step is higher, so that the name is not expected to put `step` later.
  bool HasPassedStep(int64_t step) const;
  // True if the steps were put in increasing order.
  bool IsOrdered() const;

 private:
  const std::vector<Progression>& GetOldProgressions() const;

  const NumberHistory& recent_;
  const OldSteps& old_;
  mutable std::vector<Progression> old_progressions_;
  mutable std::optional<bool> is_ordered_;
};

}  // namespace rostrum
