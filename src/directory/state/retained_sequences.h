#pragma once

#include <cstdint>
#include <optional>

#include "directory/state/number_history.h"

namespace rostrum {

// Decides whether a name's integer sequence has survived a rollback, if the name's SequenceSteps no
// longer has the step of that sequence. Snapshots and archives store it, so only append to its
// fields.
struct RetainedSequences {
  // The integers up to `max_number`, at a rollback to `step`.
  struct Bound {
    uint64_t max_number = 0;
    int64_t step = 0;
  };

  // The integers that committed without a step. No rollback undoes them.
  NumberHistory stepless_numbers;
  // Of those that `stepless_numbers` lacks, because they are too old or preceded the first step.
  std::optional<uint64_t> max_forgotten_stepless_number;
  // An integer that NameRow::sequences lacks may have survived, unless its step is higher.
  std::optional<Bound> erased;
  // An integer that NameRow::sequences has may have been rolled back, if its step is higher.
  std::optional<Bound> retained;
};

}  // namespace rostrum
