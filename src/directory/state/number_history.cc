#include "directory/state/number_history.h"

#include <algorithm>

namespace rostrum {

bool NumberHistory::Contains(uint64_t number) const {
  return std::ranges::any_of(runs, [&](const Run& run) {
    return run.first <= number && number <= run.last && (number - run.first) % run.stride == 0;
  });
}

void NumberHistory::Append(uint64_t number) {
  if (!runs.empty() && number >= runs.back().last) {
    Run& run = runs.back();
    if (number == run.last) return;
    if (run.first == run.last) run.stride = number - run.last;
    if (number - run.last == run.stride) {
      run.last = number;
      return;
    }
  }
  if (runs.size() == kMaxRunCount) runs.erase(runs.begin());
  runs.push_back({.first = number, .last = number});
}

}  // namespace rostrum
