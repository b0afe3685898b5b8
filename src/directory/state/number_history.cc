#include "directory/state/number_history.h"

#include <algorithm>
#include <numeric>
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

std::pair<std::optional<int64_t>, std::optional<int64_t>> NumberHistory::GetStepBounds() const {
  if (words.empty()) return {};
  int64_t lowest = INT64_MAX;
  int64_t highest = INT64_MIN;
  for (size_t index = 0; index < GetRunCount(); ++index) {
    const Run run = GetRun(*this, index);
    lowest = std::min(lowest, std::min<int64_t>(run.first, run.last));
    highest = std::max(highest, std::max<int64_t>(run.first, run.last));
  }
  return {lowest, highest};
}

bool NumberHistory::IsSummarized(int64_t step) const {
  return IsFull() && GetRun(*this, 0).Contains(step);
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

void NumberHistory::AppendStep(int64_t step) {
  if (!IsFull()) return Append(step);
  const Run oldest = GetRun(*this, 0);
  const bool is_repeat = GetLastNumber() == static_cast<uint64_t>(step);
  Append(step);
  const bool has_new_run = !is_repeat && words.size() % kWordsPerRun == 1;
  const Run next = GetRun(*this, 0);
  if (!has_new_run || std::max(oldest.last, next.last) > INT64_MAX) return;

  const auto get_stride = [](const Run& run) { return run.first == run.last ? 0 : run.stride; };
  const auto [first, second] = std::minmax(oldest.first, next.first);
  const uint64_t stride = std::max<uint64_t>(
      1, std::gcd(std::gcd(get_stride(oldest), get_stride(next)), second - first));
  // A step that is not below every recent one may still be put, and a get must wait for it.
  uint64_t end = std::max(oldest.last, next.last) + 1;
  for (size_t index = 1; index < GetRunCount(); ++index)
    end = std::min(end, GetRun(*this, index).first);
  if (end <= first) return;
  WordList::Elements& elements = words.GetMutableElements();
  elements[0] = first;
  elements[1] = end - 1 - (end - 1 - first) % stride;
  elements[2] = stride;
}

void NumberHistory::EraseStepsAfter(int64_t step) {
  if (step == INT64_MAX) return;
  if (step < -1) EraseRange(step + 1, UINT64_MAX);
  EraseRange(std::max<int64_t>(step + 1, 0), INT64_MAX);
}

}  // namespace rostrum
