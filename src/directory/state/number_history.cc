#include "directory/state/number_history.h"

#include <algorithm>
#include <iterator>
#include <span>
#include <vector>

#include "base/bytes.h"

namespace rostrum {
namespace {

constexpr size_t kWordsPerRun = 3;

}  // namespace

std::vector<NumberRun> SubtractRange(const std::vector<NumberRun>& runs, uint64_t first,
                                     uint64_t last) {
  std::vector<NumberRun> parts;
  for (const NumberRun& run : runs) {
    const auto round_down = [&](uint64_t bound) {
      return bound >= run.last ? run.last : bound - (bound - run.first) % run.stride;
    };
    if (run.first < first) parts.push_back({run.first, round_down(first - 1), run.stride});
    if (run.last > last) {
      parts.push_back(
          {run.first > last ? run.first : round_down(last) + run.stride, run.last, run.stride});
    }
  }
  return parts;
}

NumberRun NumberHistory::GetRun(size_t index) const {
  const uint64_t* run = words.begin() + index * kWordsPerRun;
  return run + 1 == words.end() ? NumberRun{run[0], run[0]} : NumberRun{run[0], run[1], run[2]};
}

std::vector<NumberRun> NumberHistory::ListRuns() const {
  std::vector<NumberRun> runs(GetRunCount());
  for (size_t index = 0; index < runs.size(); ++index) runs[index] = GetRun(index);
  return runs;
}

size_t NumberHistory::GetRunCount() const { return DivideRoundingUp(words.size(), kWordsPerRun); }

uint64_t NumberHistory::GetLastNumber() const { return GetRun(GetRunCount() - 1).last; }

bool NumberHistory::Contains(uint64_t number) const {
  for (size_t index = 0; index < GetRunCount(); ++index) {
    if (GetRun(index).Contains(number)) return true;
  }
  return false;
}

bool NumberHistory::IsValid() const {
  if (words.size() % kWordsPerRun > 1 || GetRunCount() > kMaxRunCount) return false;
  for (size_t index = 0; index < GetRunCount(); ++index) {
    if (GetRun(index).stride == 0) return false;
  }
  return true;
}

void NumberHistory::AssignRuns(std::span<const NumberRun> runs) {
  words.clear();
  for (const NumberRun& run : runs.last(std::min(runs.size(), kMaxRunCount))) {
    for (const uint64_t word : {run.first, run.last, run.stride}) words.push_back(word);
  }
}

void NumberHistory::EraseRange(uint64_t first, uint64_t last) {
  AssignRuns(SubtractRange(ListRuns(), first, last));
}

void NumberHistory::Append(uint64_t number) {
  if (!words.empty()) {
    NumberRun run = GetRun(GetRunCount() - 1);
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
  if (IsFull()) ExtractFirstRun();
  words.push_back(number);
}

void NumberHistory::InsertNumber(uint64_t number) {
  if (words.empty() || number >= GetLastNumber()) return Append(number);
  std::vector<NumberRun> runs = SubtractRange(ListRuns(), number, UINT64_MAX);
  if (!runs.empty() &&
      (runs.back().first == runs.back().last || number - runs.back().last == runs.back().stride)) {
    runs.back() = {runs.back().first, number, number - runs.back().last};
  } else {
    runs.push_back({number, number});
  }
  std::ranges::copy(SubtractRange(ListRuns(), 0, number), std::back_inserter(runs));
  AssignRuns(runs);
}

NumberRun NumberHistory::ExtractFirstRun() {
  const NumberRun run = GetRun(0);
  for (size_t count = 0; count < kWordsPerRun; ++count)
    words.GetMutableElements().erase(words.begin());
  return run;
}

}  // namespace rostrum
