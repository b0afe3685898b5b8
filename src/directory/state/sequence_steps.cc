#include "directory/state/sequence_steps.h"

#include <algorithm>
#include <utility>

#include "protocol/codec.h"

namespace rostrum {
namespace {

// Returns false if `progression` cannot continue with `number` and `step`.
bool ExtendProgression(SequenceSteps::Progression& progression, uint64_t number, int64_t step) {
  if (number <= progression.GetNumber(progression.count - 1) ||
      step < progression.GetStep(progression.count - 1))
    return false;
  if (progression.count == 1) {
    progression.number_stride = number - progression.first_number;
    progression.step_stride = static_cast<uint64_t>(step) - progression.first_step;
  }
  if (number != progression.GetNumber(progression.count) ||
      step != progression.GetStep(progression.count))
    return false;
  ++progression.count;
  return true;
}

// Decodes `old_progressions`, and passes each one and its end offset to `visit` until that returns
// false.
void VisitOldProgressions(const Bytes& old_progressions, const auto& visit) {
  Decoder decoder(old_progressions);
  for (size_t offset = 0; offset < old_progressions.size();) {
    const auto progression = decoder.ReadValue<SequenceSteps::Progression>();
    offset += Encode(progression).size();
    if (!visit(progression, std::min(offset, old_progressions.size()))) return;
  }
}

void KeepOldProgression(SequenceSteps& steps, const SequenceSteps::Progression& progression) {
  if (steps.old_progressions.empty()) steps.max_forgotten_step = steps.max_untracked_step;
  Encoder(steps.old_progressions).Write(progression);
  size_t erased_bytes = 0;
  VisitOldProgressions(
      steps.old_progressions, [&](const SequenceSteps::Progression& oldest, size_t end_offset) {
        if (steps.old_progressions.size() - erased_bytes <= SequenceSteps::kMaxOldProgressionBytes)
          return false;
        steps.max_forgotten_step =
            std::max(steps.max_forgotten_step, std::optional(oldest.GetLastStep()));
        erased_bytes = end_offset;
        return true;
      });
  steps.old_progressions.erase(
      steps.old_progressions.begin(),
      steps.old_progressions.begin() + static_cast<ptrdiff_t>(erased_bytes));
}

}  // namespace

void SequenceSteps::Append(const Sequence& sequence, int64_t step,
                           std::optional<uint64_t> previous_number) {
  const auto last = std::ranges::find(progressions.rbegin(), progressions.rend(),
                                      sequence.source.id, &Progression::source_id);
  if (last != progressions.rend() &&
      (sequence.source.id != 0 || last->GetNumber(last->count - 1) == previous_number) &&
      ExtendProgression(*last, sequence.number, step)) {
    return;
  }
  progressions.push_back({sequence.source.id, sequence.number, step});
}

bool SequenceSteps::HasInteger(uint64_t number) const {
  return std::ranges::any_of(progressions, [&](const Progression& progression) {
    return progression.source_id == 0 && progression.first_number <= number &&
           number <= progression.GetNumber(progression.count - 1) &&
           (number - progression.first_number) % std::max<uint64_t>(progression.number_stride, 1) ==
               0;
  });
}

void SequenceSteps::EvictProgressions(size_t source_count, bool keeps_old_progressions) {
  // A put adds at most one progression, so two evictions also follow a limit that has fallen.
  for (int count = 0;
       count < 2 &&
       progressions.size() > kMaxProgressionCount + kProgressionCountPerSource * source_count;
       ++count) {
    const auto progression = std::ranges::min_element(progressions, {}, &Progression::GetLastStep);
    if (keeps_old_progressions && progression->source_id == 0)
      KeepOldProgression(*this, *progression);
    std::optional<int64_t>& max_step =
        progression->source_id == 0 ? max_untracked_step : max_untracked_event_step;
    max_step = std::max(max_step, std::optional(progression->GetLastStep()));
    progressions.erase(progression);
  }
}

std::optional<uint64_t> SequenceSteps::RollBackOldProgressions(int64_t step) {
  if (old_progressions.empty() || max_untracked_step <= step) return std::nullopt;
  SequenceSteps old_steps;
  VisitOldProgressions(std::exchange(old_progressions, {}),
                       [&](const Progression& progression, size_t /*end_offset*/) {
                         old_steps.progressions.push_back(progression);
                         return true;
                       });
  const std::vector<Progression> undone_progressions = old_steps.ExtractAfterStep(step);
  std::optional<uint64_t> last_survivor;
  for (const Progression& progression : old_steps.progressions) {
    Encoder(old_progressions).Write(progression);
    last_survivor =
        std::max(last_survivor, std::optional(progression.GetNumber(progression.count - 1)));
  }
  if (max_forgotten_step > step || undone_progressions.empty()) {
    max_forgotten_step = std::min(max_forgotten_step, std::optional(step));
    return std::nullopt;
  }
  const uint64_t first_undone =
      std::ranges::min(undone_progressions, {}, &Progression::first_number).first_number;
  if (last_survivor >= first_undone) return std::nullopt;
  return last_survivor ? *last_survivor + 1 : first_undone;
}

std::vector<SequenceSteps::Progression> SequenceSteps::ExtractAfterStep(int64_t step) {
  std::vector<Progression> extracted_progressions;
  for (Progression& progression : progressions) {
    if (progression.GetStep(progression.count - 1) <= step) continue;
    const uint64_t kept_count =
        progression.first_step > step
            ? 0
            : (static_cast<uint64_t>(step) - progression.first_step) / progression.step_stride + 1;
    extracted_progressions.push_back(
        {progression.source_id, progression.GetNumber(kept_count), progression.GetStep(kept_count),
         progression.count - kept_count, progression.number_stride, progression.step_stride});
    progression.count = kept_count;
  }
  std::erase_if(progressions,
                [](const Progression& progression) { return progression.count == 0; });
  return extracted_progressions;
}

}  // namespace rostrum
