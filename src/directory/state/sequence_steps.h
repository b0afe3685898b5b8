#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "rostrum/types.h"

namespace rostrum {

// The steps with which a name's most recent sequences committed, so that a rollback also finds the
// sequences of retired versions. Snapshots and archives store it, so only append to its fields.
struct SequenceSteps {
  static constexpr size_t kMaxProgressionCount = 128;
  static constexpr size_t kProgressionCountPerSource =
      2;  // In addition, for each source of events.
  static constexpr size_t kMaxOldProgressionBytes = 16384;

  // Sequences of one source, whose numbers and steps are both evenly spaced and do not fall.
  struct Progression {
    uint64_t source_id = 0;
    uint64_t first_number = 0;
    int64_t first_step = 0;
    uint64_t count = 1;
    uint64_t number_stride = 0;
    uint64_t step_stride = 0;

    uint64_t GetNumber(uint64_t index) const { return first_number + index * number_stride; }
    int64_t GetStep(uint64_t index) const {
      return static_cast<int64_t>(first_step + index * step_stride);
    }
    int64_t GetLastStep() const { return GetStep(count - 1); }
  };

  std::vector<Progression> progressions;  // Oldest first.
  // No integer sequence that `progressions` lacks has a higher step.
  std::optional<int64_t> max_untracked_step;
  // A lower integer sequence may have left NameRow::sequences.
  uint64_t min_checkable_number = 0;
  // Of a rollback, until a put with an integer sequence exceeds it.
  std::optional<int64_t> pending_rollback_step;
  // Set by a rollback, until an integer exceeds all that have survived it. From this one upwards,
  // an integer that NameRow::sequences lacks can commit, although a higher one has.
  std::optional<uint64_t> min_repeatable_number;
  // The highest steps of an event sequence that has left `progressions`, and of one whose version
  // has retired. A rollback below both may miss a sequence.
  std::optional<int64_t> max_untracked_event_step;
  std::optional<int64_t> max_retired_event_step;
  // The progressions of integers that have left `progressions`, encoded one after another, oldest
  // first.
  Bytes old_progressions;
  // While there are any, no integer sequence that both they and `progressions` lack has a higher
  // step.
  std::optional<int64_t> max_forgotten_step;

  // `previous_number` is the name's highest integer sequence below `sequence`. A progression of
  // integers spans no other committed integer.
  void Append(const Sequence& sequence, int64_t step, std::optional<uint64_t> previous_number);
  bool HasInteger(uint64_t number) const;
  // Evicts the progressions that end with the lowest steps, down to the limit.
  void EvictProgressions(size_t source_count, bool keeps_old_progressions);
  // Removes the integers above `step` from `old_progressions`. Returns the number that separates
  // those from the other untracked integers, if there is one: it is above the others, and not above
  // those.
  std::optional<uint64_t> RollBackOldProgressions(int64_t step);
  // Removes and returns the sequences whose step exceeds `step`.
  std::vector<Progression> ExtractAfterStep(int64_t step);
};

}  // namespace rostrum
