#include "directory/state/step_history.h"

#include <algorithm>
#include <span>

#include "protocol/codec.h"

namespace rostrum {
namespace {

// Returns true if the steps of `run` increase, and exceed all those of `range`.
bool ExtendRange(StepRange& range, const NumberRun& run) {
  const auto first = static_cast<int64_t>(run.first);
  const auto last = static_cast<int64_t>(run.last);
  const bool is_ordered = range.highest < first && first <= last;
  range = {std::min({first, last, range.lowest.value_or(first)}),
           std::max({first, last, range.highest.value_or(first)})};
  return is_ordered;
}

bool ExtendRange(StepRange& range, const NumberHistory& history) {
  bool is_ordered = true;
  for (size_t index = 0; index < history.GetRunCount(); ++index)
    is_ordered &= ExtendRange(range, history.GetRun(index));
  return is_ordered;
}

void PackRun(OldSteps& old, const NumberRun& run) {
  Encoder encoder(old.packed_runs);
  encoder.Write(static_cast<int64_t>(run.first - old.last_number));
  encoder.Write((run.last - run.first) / run.stride);
  encoder.Write(run.stride);
  old.last_number = run.last;
  ++old.run_count;
}

void RepackRuns(OldSteps& old, std::span<const NumberRun> runs) {
  old.packed_runs = Bytes();
  old.run_count = 0;
  old.last_number = 0;
  for (const NumberRun& run : runs) PackRun(old, run);
}

// `old` can come from an archive.
std::vector<NumberRun> UnpackRuns(const OldSteps& old) {
  std::vector<NumberRun> runs(std::min<uint64_t>(old.run_count, OldSteps::kMaxByteCount));
  Decoder decoder(old.packed_runs);
  uint64_t last_number = 0;
  for (NumberRun& run : runs) {
    run.first = last_number + decoder.ReadValue<int64_t>();
    const auto stride_count = decoder.ReadValue<uint64_t>();
    run.stride = std::max<uint64_t>(decoder.ReadValue<uint64_t>(), 1);
    last_number = run.last = run.first + stride_count * run.stride;
  }
  return runs;
}

void MoveOldestRun(NumberHistory& recent, OldSteps& old) {
  constexpr size_t kMaxBytesPerRun = 30;
  if (old.packed_runs.size() + kMaxBytesPerRun > OldSteps::kMaxByteCount) {
    const std::vector<NumberRun> runs = UnpackRuns(old);
    const size_t forgotten_count = runs.size() / 8;
    for (const NumberRun& run : std::span(runs).first(forgotten_count))
      old.is_unordered |= !ExtendRange(old.forgotten, run);
    RepackRuns(old, std::span(runs).subspan(forgotten_count));
  }
  const NumberRun run = recent.ExtractFirstRun();
  ExtendRange(old.bounds, run);
  PackRun(old, run);
}

void ConvertFullHistory(NumberHistory& recent, SparseField<OldSteps>& old) {
  if (!recent.IsFull()) return;
  const StepRange forgotten = StepHistory(recent, old.GetValue()).GetForgottenRange();
  old.GetMutableValue().forgotten = forgotten;
  MoveOldestRun(recent, old.GetMutableValue());
}

std::vector<NumberRun> SubtractStepsAfter(std::vector<NumberRun> runs, int64_t step) {
  if (step < -1) runs = SubtractRange(runs, step + 1, UINT64_MAX);
  return SubtractRange(runs, std::max<int64_t>(step + 1, 0), INT64_MAX);
}

}  // namespace

void AppendStep(NumberHistory& recent, SparseField<OldSteps>& old, int64_t step) {
  ConvertFullHistory(recent, old);
  recent.Append(step);
  if (recent.IsFull()) MoveOldestRun(recent, old.GetMutableValue());
}

void EraseStepsAfter(NumberHistory& recent, SparseField<OldSteps>& old, int64_t step) {
  if (step == INT64_MAX) return;
  ConvertFullHistory(recent, old);
  recent.AssignRuns(SubtractStepsAfter(recent.ListRuns(), step));
  if (std::max(old->bounds.highest, old->forgotten.highest) <= step) return;
  OldSteps& steps = old.GetMutableValue();
  RepackRuns(steps, SubtractStepsAfter(UnpackRuns(steps), step));
  for (StepRange* range : {&steps.bounds, &steps.forgotten}) {
    if (range->highest > step) range->highest = step;
    if (range->lowest > step) *range = {};
  }
}

const std::vector<NumberRun>& StepHistory::GetOldRuns() const {
  if (old_runs_.empty()) old_runs_ = UnpackRuns(old_);
  return old_runs_;
}

bool StepHistory::Contains(int64_t step) const {
  return recent_.Contains(step) || step == old_.bounds.lowest ||
         (old_.bounds.Contains(step) &&
          std::ranges::any_of(GetOldRuns(),
                              [&](const NumberRun& run) { return run.Contains(step); }));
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
  for (const NumberRun& run : GetOldRuns()) is_ordered &= ExtendRange(range, run);
  return is_ordered_.emplace(is_ordered && ExtendRange(range, recent_));
}

}  // namespace rostrum
