#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace rostrum {

// The most recent sequences or steps of one name, as arithmetic progressions. Evenly spaced numbers
// take constant memory and are never forgotten.
struct NumberHistory {
  static constexpr size_t kMaxRunCount = 128;

  struct Run {
    uint64_t first = 0;
    uint64_t last = 0;
    uint64_t stride = 1;
  };

  std::vector<Run> runs;  // Oldest first.

  bool Contains(uint64_t number) const;
  void Append(uint64_t number);
};

}  // namespace rostrum
