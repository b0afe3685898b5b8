#include "directory/state/sequence_steps.h"

#include <algorithm>

namespace rostrum {
namespace {

// Returns false if `run` cannot continue with `number` and `step`.
bool ExtendRun(SequenceSteps::Run& run, uint64_t number, int64_t step) {
  if (number <= run.GetNumber(run.count - 1) || step < run.GetStep(run.count - 1)) return false;
  if (run.count == 1) {
    run.number_stride = number - run.first_number;
    run.step_stride = static_cast<uint64_t>(step) - run.first_step;
  }
  if (number != run.GetNumber(run.count) || step != run.GetStep(run.count)) return false;
  ++run.count;
  return true;
}

}  // namespace

void SequenceSteps::Append(const Sequence& sequence, int64_t step,
                           std::optional<uint64_t> previous_number) {
  const auto last =
      std::ranges::find(runs.rbegin(), runs.rend(), sequence.source.id, &Run::source_id);
  if (last != runs.rend() &&
      (sequence.source.id != 0 || last->GetNumber(last->count - 1) == previous_number) &&
      ExtendRun(*last, sequence.number, step)) {
    return;
  }
  runs.push_back({sequence.source.id, sequence.number, step});
}

bool SequenceSteps::HasInteger(uint64_t number) const {
  return std::ranges::any_of(runs, [&](const Run& run) {
    return run.source_id == 0 && run.first_number <= number &&
           number <= run.GetNumber(run.count - 1) &&
           (number - run.first_number) % std::max<uint64_t>(run.number_stride, 1) == 0;
  });
}

void SequenceSteps::EvictRuns(size_t source_count) {
  // A put adds at most one run, so two evictions also follow a limit that has fallen.
  for (int count = 0; count < 2 && runs.size() > kMaxRunCount + kRunCountPerSource * source_count;
       ++count) {
    const auto run = std::ranges::min_element(runs, {}, &Run::GetLastStep);
    std::optional<int64_t>& max_step =
        run->source_id == 0 ? max_untracked_step : max_untracked_event_step;
    max_step = std::max(max_step, std::optional(run->GetLastStep()));
    runs.erase(run);
  }
}

std::vector<SequenceSteps::Run> SequenceSteps::ExtractAfterStep(int64_t step) {
  std::vector<Run> extracted_runs;
  for (Run& run : runs) {
    if (run.GetStep(run.count - 1) <= step) continue;
    const uint64_t kept_count =
        run.first_step > step
            ? 0
            : (static_cast<uint64_t>(step) - run.first_step) / run.step_stride + 1;
    extracted_runs.push_back({run.source_id, run.GetNumber(kept_count), run.GetStep(kept_count),
                              run.count - kept_count, run.number_stride, run.step_stride});
    run.count = kept_count;
  }
  std::erase_if(runs, [](const Run& run) { return run.count == 0; });
  return extracted_runs;
}

}  // namespace rostrum
