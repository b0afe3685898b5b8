#include "directory/state/step_history.h"

#include <algorithm>
#include <span>

#include "protocol/codec.h"

namespace rostrum {
namespace {

// Returns true if the steps of `progression` increase, and exceed all those of `range`.
bool ExtendRange(StepRange& range, const Progression& progression) {
  const auto first = static_cast<int64_t>(progression.first);
  const auto last = static_cast<int64_t>(progression.last);
  const bool is_ordered = range.highest < first && first <= last;
  range = {std::min({first, last, range.lowest.value_or(first)}),
           std::max({first, last, range.highest.value_or(first)})};
  return is_ordered;
}

bool ExtendRange(StepRange& range, const NumberHistory& history) {
  bool is_ordered = true;
  for (size_t index = 0; index < history.GetProgressionCount(); ++index)
    is_ordered &= ExtendRange(range, history.GetProgression(index));
  return is_ordered;
}

void PackProgression(OldSteps& old, const Progression& progression) {
  Encoder encoder(old.packed_progressions);
  encoder.Write(static_cast<int64_t>(progression.first - old.last_number));
  encoder.Write((progression.last - progression.first) / progression.stride);
  encoder.Write(progression.stride);
  old.last_number = progression.last;
  ++old.progression_count;
}

void RepackProgressions(OldSteps& old, std::span<const Progression> progressions) {
  old.packed_progressions = Bytes();
  old.progression_count = 0;
  old.last_number = 0;
  for (const Progression& progression : progressions) PackProgression(old, progression);
}

// `old` can come from an archive.
std::vector<Progression> UnpackProgressions(const OldSteps& old) {
  std::vector<Progression> progressions(
      std::min<uint64_t>(old.progression_count, OldSteps::kMaxByteCount));
  Decoder decoder(old.packed_progressions);
  uint64_t last_number = 0;
  for (Progression& progression : progressions) {
    progression.first = last_number + decoder.ReadValue<int64_t>();
    const auto stride_count = decoder.ReadValue<uint64_t>();
    progression.stride = std::max<uint64_t>(decoder.ReadValue<uint64_t>(), 1);
    last_number = progression.last = progression.first + stride_count * progression.stride;
  }
  return progressions;
}

void MoveOldestProgression(NumberHistory& recent, OldSteps& old) {
  constexpr size_t kMaxBytesPerProgression = 30;
  if (old.packed_progressions.size() + kMaxBytesPerProgression > OldSteps::kMaxByteCount) {
    const std::vector<Progression> progressions = UnpackProgressions(old);
    const size_t forgotten_count = progressions.size() / 8;
    for (const Progression& progression : std::span(progressions).first(forgotten_count))
      old.is_unordered |= !ExtendRange(old.forgotten, progression);
    RepackProgressions(old, std::span(progressions).subspan(forgotten_count));
  }
  const Progression progression = recent.ExtractFirstProgression();
  ExtendRange(old.bounds, progression);
  PackProgression(old, progression);
}

void ConvertFullHistory(NumberHistory& recent, SparseField<OldSteps>& old) {
  if (!recent.IsFull()) return;
  const StepRange forgotten = StepHistory(recent, old.GetValue()).GetForgottenRange();
  old.GetMutableValue().forgotten = forgotten;
  MoveOldestProgression(recent, old.GetMutableValue());
}

std::vector<Progression> SubtractStepsAfter(std::vector<Progression> progressions, int64_t step) {
  if (step < -1) progressions = SubtractRange(progressions, step + 1, UINT64_MAX);
  return SubtractRange(progressions, std::max<int64_t>(step + 1, 0), INT64_MAX);
}

}  // namespace

void AppendStep(NumberHistory& recent, SparseField<OldSteps>& old, int64_t step) {
  ConvertFullHistory(recent, old);
  recent.Append(step);
  if (recent.IsFull()) MoveOldestProgression(recent, old.GetMutableValue());
}

void EraseStepsAfter(NumberHistory& recent, SparseField<OldSteps>& old, int64_t step) {
  if (step == INT64_MAX) return;
  ConvertFullHistory(recent, old);
  recent.AssignProgressions(SubtractStepsAfter(recent.ListProgressions(), step));
  if (std::max(old->bounds.highest, old->forgotten.highest) <= step) return;
  OldSteps& steps = old.GetMutableValue();
  RepackProgressions(steps, SubtractStepsAfter(UnpackProgressions(steps), step));
  for (StepRange* range : {&steps.bounds, &steps.forgotten}) {
    if (range->highest > step) range->highest = step;
    if (range->lowest > step) *range = {};
  }
}

const std::vector<Progression>& StepHistory::GetOldProgressions() const {
  if (old_progressions_.empty()) old_progressions_ = UnpackProgressions(old_);
  return old_progressions_;
}

bool StepHistory::Contains(int64_t step) const {
  return recent_.Contains(step) || step == old_.bounds.lowest ||
         (old_.bounds.Contains(step) &&
          std::ranges::any_of(GetOldProgressions(), [&](const Progression& progression) {
            return progression.Contains(step);
          }));
}

StepRange StepHistory::GetBounds() const {
  StepRange bounds = old_.bounds;
  ExtendRange(bounds, recent_);
  return bounds;
}

StepRange StepHistory::GetForgottenRange() const {
  if (!recent_.IsFull() || old_.bounds.lowest) return old_.forgotten;
  return {INT64_MIN, std::max(GetBounds().lowest.value(), INT64_MIN + 1) - 1};
}

bool StepHistory::HasPassedStep(int64_t step) const {
  StepRange range;
  ExtendRange(range, recent_);
  return step < range.lowest;
}

bool StepHistory::IsOrdered() const {
  if (is_ordered_) return *is_ordered_;
  StepRange range = old_.forgotten;
  bool is_ordered = !old_.is_unordered;
  for (const Progression& progression : GetOldProgressions())
    is_ordered &= ExtendRange(range, progression);
  return is_ordered_.emplace(is_ordered && ExtendRange(range, recent_));
}

}  // namespace rostrum
