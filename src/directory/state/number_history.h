#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>

#include "directory/state/word_list.h"

namespace rostrum {

// The most recent sequences or steps of one name, as arithmetic progressions. Evenly spaced numbers
// take constant memory and are never forgotten.
struct NumberHistory {
  static constexpr size_t kMaxRunCount = 128;

  // The first number, the last number and the stride of each run, oldest first. The newest run has
  // only its first word until it has a second number, so a name with one version allocates nothing.
  WordList words;

  size_t GetRunCount() const;
  // True if older numbers may have been forgotten.
  bool IsFull() const { return GetRunCount() == kMaxRunCount; }
  // These two require a run.
  uint64_t GetFirstNumber() const { return *words.begin(); }
  uint64_t GetLastNumber() const;
  bool Contains(uint64_t number) const;
  // True if a number, read as signed, is at least `step`.
  bool HasReached(int64_t step) const;
  // Returns the lowest and the highest number, read as signed.
  std::pair<std::optional<int64_t>, std::optional<int64_t>> GetStepBounds() const;
  // True if Contains may be true for `step` although it was never appended.
  bool IsSummarized(int64_t step) const;
  // Checks a history from outside the shard.
  bool IsValid() const;

  void Append(uint64_t number);
  // Like Append, but instead of forgetting old steps below all the recent ones, it summarizes them
  // in the first run, which may then also contain the steps between them.
  void AppendStep(int64_t step);
  void EraseStepsAfter(int64_t step);
  // Erases the numbers from `first` to `last`.
  void EraseRange(uint64_t first, uint64_t last);
};

}  // namespace rostrum
