#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "directory/state/word_list.h"

namespace rostrum {

// An arithmetic progression.
struct Progression {
  uint64_t first = 0;
  uint64_t last = 0;
  uint64_t stride = 1;

  bool Contains(uint64_t number) const {
    return first <= number && number <= last && (number - first) % stride == 0;
  }
};

// Returns `progressions` without the numbers from `first` to `last`.
std::vector<Progression> SubtractRange(const std::vector<Progression>& progressions, uint64_t first,
                                       uint64_t last);

// The most recent sequences or steps of one name, as arithmetic progressions. Evenly spaced numbers
// take constant memory and are never forgotten.
struct NumberHistory {
  static constexpr size_t kMaxProgressionCount = 128;

  // The first number, the last number and the stride of each progression, oldest first. The newest
  // progression has only its first word until it has a second number, so a name with one version
  // allocates nothing.
  WordList words;

  size_t GetProgressionCount() const;
  Progression GetProgression(size_t index) const;
  std::vector<Progression> ListProgressions() const;
  // True if older numbers may have been forgotten.
  bool IsFull() const { return GetProgressionCount() == kMaxProgressionCount; }
  // These two require a progression.
  uint64_t GetFirstNumber() const { return *words.begin(); }
  uint64_t GetLastNumber() const;
  bool Contains(uint64_t number) const;
  // Checks a history from outside the shard.
  bool IsValid() const;

  void Append(uint64_t number);
  // Adds an absent `number` to a history of increasing numbers, at its position.
  void InsertNumber(uint64_t number);
  // Keeps the last kMaxProgressionCount of `progressions`.
  void AssignProgressions(std::span<const Progression> progressions);
  // Requires two progressions.
  Progression ExtractFirstProgression();
  // Erases the numbers from `first` to `last`.
  void EraseRange(uint64_t first, uint64_t last);
};

}  // namespace rostrum
