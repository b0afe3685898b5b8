#pragma once

#include <cstddef>
#include <cstdint>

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
  // Requires a run.
  uint64_t GetLastNumber() const;
  bool Contains(uint64_t number) const;
  // True if a number, read as signed, is at least `step`.
  bool HasReached(int64_t step) const;
  // Checks a history from outside the shard.
  bool IsValid() const;

  void Append(uint64_t number);
  // Erases the numbers from `first` to `last`.
  void EraseRange(uint64_t first, uint64_t last);
};

}  // namespace rostrum
