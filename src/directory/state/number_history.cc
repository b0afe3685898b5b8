#include "directory/state/number_history.h"

#include <algorithm>
#include <iterator>
#include <span>
#include <vector>

#include "base/bytes.h"

namespace rostrum {
namespace {

constexpr size_t kWordsPerProgression = 3;

}  // namespace

std::vector<Progression> SubtractRange(const std::vector<Progression>& progressions, uint64_t first,
                                       uint64_t last) {
  std::vector<Progression> parts;
  for (const Progression& progression : progressions) {
    const auto round_down = [&](uint64_t bound) {
      return bound >= progression.last ? progression.last
                                       : bound - (bound - progression.first) % progression.stride;
    };
    if (progression.first < first)
      parts.push_back({progression.first, round_down(first - 1), progression.stride});
    if (progression.last > last) {
      parts.push_back(
          {progression.first > last ? progression.first : round_down(last) + progression.stride,
           progression.last, progression.stride});
    }
  }
  return parts;
}

Progression NumberHistory::GetProgression(size_t index) const {
  const uint64_t* progression = words.begin() + index * kWordsPerProgression;
  return progression + 1 == words.end()
             ? Progression{progression[0], progression[0]}
             : Progression{progression[0], progression[1], progression[2]};
}

std::vector<Progression> NumberHistory::ListProgressions() const {
  std::vector<Progression> progressions(GetProgressionCount());
  for (size_t index = 0; index < progressions.size(); ++index)
    progressions[index] = GetProgression(index);
  return progressions;
}

size_t NumberHistory::GetProgressionCount() const {
  return DivideRoundingUp(words.size(), kWordsPerProgression);
}

uint64_t NumberHistory::GetLastNumber() const {
  return GetProgression(GetProgressionCount() - 1).last;
}

bool NumberHistory::Contains(uint64_t number) const {
  for (size_t index = 0; index < GetProgressionCount(); ++index) {
    if (GetProgression(index).Contains(number)) return true;
  }
  return false;
}

bool NumberHistory::IsValid() const {
  if (words.size() % kWordsPerProgression > 1 || GetProgressionCount() > kMaxProgressionCount)
    return false;
  for (size_t index = 0; index < GetProgressionCount(); ++index) {
    if (GetProgression(index).stride == 0) return false;
  }
  return true;
}

void NumberHistory::AssignProgressions(std::span<const Progression> progressions) {
  words.clear();
  for (const Progression& progression :
       progressions.last(std::min(progressions.size(), kMaxProgressionCount))) {
    for (const uint64_t word : {progression.first, progression.last, progression.stride})
      words.push_back(word);
  }
}

void NumberHistory::EraseRange(uint64_t first, uint64_t last) {
  AssignProgressions(SubtractRange(ListProgressions(), first, last));
}

void NumberHistory::Append(uint64_t number) {
  if (!words.empty()) {
    Progression progression = GetProgression(GetProgressionCount() - 1);
    if (number == progression.last) return;
    if (words.size() % kWordsPerProgression == 1) {
      if (number > progression.last) progression.stride = number - progression.last;
      words.push_back(progression.last);
      words.push_back(progression.stride);
    }
    if (number > progression.last && number - progression.last == progression.stride) {
      words.GetMutableElements()[words.size() - 2] = number;
      return;
    }
  }
  if (IsFull()) ExtractFirstProgression();
  words.push_back(number);
}

void NumberHistory::InsertNumber(uint64_t number) {
  if (words.empty() || number >= GetLastNumber()) return Append(number);
  std::vector<Progression> progressions = SubtractRange(ListProgressions(), number, UINT64_MAX);
  if (!progressions.empty() && (progressions.back().first == progressions.back().last ||
                                number - progressions.back().last == progressions.back().stride)) {
    progressions.back() = {progressions.back().first, number, number - progressions.back().last};
  } else {
    progressions.push_back({number, number});
  }
  std::ranges::copy(SubtractRange(ListProgressions(), 0, number), std::back_inserter(progressions));
  AssignProgressions(progressions);
}

Progression NumberHistory::ExtractFirstProgression() {
  const Progression progression = GetProgression(0);
  for (size_t count = 0; count < kWordsPerProgression; ++count)
    words.GetMutableElements().erase(words.begin());
  return progression;
}

}  // namespace rostrum
