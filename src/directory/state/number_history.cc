#include "directory/state/number_history.h"

#include <algorithm>
#include <span>
#include <vector>

#include "base/bytes.h"

namespace rostrum {
namespace {

constexpr size_t kWordsPerRun = 3;

struct Run {
  uint64_t first = 0;
  uint64_t last = 0;
  uint64_t stride = 1;

  bool Contains(uint64_t number) const {
    return first <= number && number <= last && (number - first) % stride == 0;
  }
};

Run GetRun(const NumberHistory& history, size_t index) {
  const uint64_t* words = history.words.begin() + index * kWordsPerRun;
  return words + 1 == history.words.end() ? Run{words[0], words[0]}
                                          : Run{words[0], words[1], words[2]};
}

}  // namespace

size_t NumberHistory::GetRunCount() const { return DivideRoundingUp(words.size(), kWordsPerRun); }

uint64_t NumberHistory::GetLastNumber() const { return GetRun(*this, GetRunCount() - 1).last; }

bool NumberHistory::Contains(uint64_t number) const {
  for (size_t index = 0; index < GetRunCount(); ++index) {
    if (GetRun(*this, index).Contains(number)) return true;
  }
  return false;
}

bool NumberHistory::HasReached(int64_t step) const {
  for (size_t index = 0; index < GetRunCount(); ++index) {
    const Run run = GetRun(*this, index);
    if (std::max<int64_t>(run.first, run.last) >= step) return true;
  }
  return false;
}

bool NumberHistory::IsValid() const {
  if (words.size() % kWordsPerRun > 1 || GetRunCount() > kMaxRunCount) return false;
  for (size_t index = 0; index < GetRunCount(); ++index) {
    if (GetRun(*this, index).stride == 0) return false;
  }
  return true;
}

void NumberHistory::EraseRange(uint64_t first, uint64_t last) {
  std::vector<Run> runs;
  for (size_t index = 0; index < GetRunCount(); ++index) {
    const Run run = GetRun(*this, index);
    const auto round_down = [&](uint64_t bound) {
      return bound >= run.last ? run.last : bound - (bound - run.first) % run.stride;
    };
    if (run.first < first) runs.push_back({run.first, round_down(first - 1), run.stride});
    if (run.last > last) {
      runs.push_back(
          {run.first > last ? run.first : round_down(last) + run.stride, run.last, run.stride});
    }
  }
  words.clear();
  for (const Run& run : std::span(runs).last(std::min(runs.size(), kMaxRunCount))) {
    for (const uint64_t word : {run.first, run.last, run.stride}) words.push_back(word);
  }
}

void NumberHistory::Append(uint64_t number) {
  if (!words.empty()) {
    Run run = GetRun(*this, GetRunCount() - 1);
    if (number == run.last) return;
    if (words.size() % kWordsPerRun == 1) {
      if (number > run.last) run.stride = number - run.last;
      words.push_back(run.last);
      words.push_back(run.stride);
    }
    if (number > run.last && number - run.last == run.stride) {
      words.GetMutableElements()[words.size() - 2] = number;
      return;
    }
  }
  while (GetRunCount() == kMaxRunCount) words.GetMutableElements().erase(words.begin());
  words.push_back(number);
}

}  // namespace rostrum
