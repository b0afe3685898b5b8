#include "directory/state/sequence_steps.h"

#include <algorithm>
#include <utility>

#include "protocol/codec.h"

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

// Decodes `old_runs`, and passes each one and its end offset to `visit` until that returns false.
void VisitOldRuns(const Bytes& old_runs, const auto& visit) {
  Decoder decoder(old_runs);
  for (size_t offset = 0; offset < old_runs.size();) {
    const auto run = decoder.ReadValue<SequenceSteps::Run>();
    offset += Encode(run).size();
    if (!visit(run, std::min(offset, old_runs.size()))) return;
  }
}

void KeepOldRun(SequenceSteps& steps, const SequenceSteps::Run& run) {
  if (steps.old_runs.empty()) steps.max_forgotten_step = steps.max_untracked_step;
  Encoder(steps.old_runs).Write(run);
  size_t erased_bytes = 0;
  VisitOldRuns(steps.old_runs, [&](const SequenceSteps::Run& oldest, size_t end_offset) {
    if (steps.old_runs.size() - erased_bytes <= SequenceSteps::kMaxOldRunBytes) return false;
    steps.max_forgotten_step =
        std::max(steps.max_forgotten_step, std::optional(oldest.GetLastStep()));
    erased_bytes = end_offset;
    return true;
  });
  steps.old_runs.erase(steps.old_runs.begin(),
                       steps.old_runs.begin() + static_cast<ptrdiff_t>(erased_bytes));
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

void SequenceSteps::EvictRuns(size_t source_count, bool keeps_old_runs) {
  // A put adds at most one run, so two evictions also follow a limit that has fallen.
  for (int count = 0; count < 2 && runs.size() > kMaxRunCount + kRunCountPerSource * source_count;
       ++count) {
    const auto run = std::ranges::min_element(runs, {}, &Run::GetLastStep);
    if (keeps_old_runs && run->source_id == 0) KeepOldRun(*this, *run);
    std::optional<int64_t>& max_step =
        run->source_id == 0 ? max_untracked_step : max_untracked_event_step;
    max_step = std::max(max_step, std::optional(run->GetLastStep()));
    runs.erase(run);
  }
}

std::optional<uint64_t> SequenceSteps::RollBackOldRuns(int64_t step) {
  if (old_runs.empty() || max_untracked_step <= step) return std::nullopt;
  SequenceSteps old_steps;
  VisitOldRuns(std::exchange(old_runs, {}), [&](const Run& run, size_t /*end_offset*/) {
    old_steps.runs.push_back(run);
    return true;
  });
  const std::vector<Run> undone_runs = old_steps.ExtractAfterStep(step);
  std::optional<uint64_t> last_survivor;
  for (const Run& run : old_steps.runs) {
    Encoder(old_runs).Write(run);
    last_survivor = std::max(last_survivor, std::optional(run.GetNumber(run.count - 1)));
  }
  if (max_forgotten_step > step || undone_runs.empty()) {
    max_forgotten_step = std::min(max_forgotten_step, std::optional(step));
    return std::nullopt;
  }
  const uint64_t first_undone = std::ranges::min(undone_runs, {}, &Run::first_number).first_number;
  if (last_survivor >= first_undone) return std::nullopt;
  return last_survivor ? *last_survivor + 1 : first_undone;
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
