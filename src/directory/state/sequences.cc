#include "directory/state/sequences.h"

#include "base/errors.h"

namespace rostrum {
namespace {

Status CheckEventSequence(const NameRow& name, const Sequence& sequence) {
  using enum EventSequenceSet::Membership;
  const auto membership = name.details->event_sequences->GetMembership(sequence);
  if (membership == kAbsent) return {};
  return MakeError(membership == kPresent ? ErrorCode::kAlreadyExists : ErrorCode::kStaleSequence,
                   "the sequence of input version {} {} for name {:?}", sequence.number,
                   membership == kPresent ? "has already committed" : "is too old to check",
                   name.name());
}

Status MakeTooOldError(const NameRow& name, uint64_t sequence) {
  return MakeError(ErrorCode::kStaleSequence, "sequence {} of name {:?} is too old to check",
                   sequence, name.name());
}

// The name has no record that `sequence` has committed.
Status CheckAbsentInteger(const NameRow& name, uint64_t sequence, std::optional<int64_t> step) {
  const SequenceSteps& steps = name.details->sequence_steps.GetValue();
  if (name.sequences.GetProgressionCount() == 0) {
    // A rollback can erase every sequence that the name remembers.
    if (sequence < steps.min_checkable_number) return MakeTooOldError(name, sequence);
  } else if (const uint64_t highest_sequence = name.sequences.GetLastNumber();
             sequence < highest_sequence &&
             sequence < steps.min_repeatable_number.value_or(UINT64_MAX)) {
    return MakeError(ErrorCode::kStaleSequence,
                     "sequence {} of name {:?} is below the highest committed sequence, {}, and "
                     "either never committed or is too old to check",
                     sequence, name.name(), highest_sequence);
  }
  const RetainedSequences& survivors = name.details->retained_sequences.GetValue();
  const bool may_have_survived = sequence <= survivors.max_forgotten_stepless_number ||
                                 (survivors.erased && sequence <= survivors.erased->max_number &&
                                  step <= survivors.erased->step);
  return may_have_survived ? MakeTooOldError(name, sequence) : Status();
}

}  // namespace

bool IsKnownSurvivor(const NameRow& name, uint64_t number) {
  return name.details->retained_sequences->stepless_numbers.Contains(number) ||
         name.details->sequence_steps->HasInteger(number);
}

Status CheckSequence(const NameRow& name, const CommitRequest& request, ShardRules rules) {
  const uint64_t sequence = request.sequence.value();
  if (request.sequence_source.id != 0) {
    return CheckEventSequence(name, {request.sequence_source, sequence});
  }
  const std::optional<int64_t> step = request.metadata.step;
  const RetainedSequences& survivors = name.details->retained_sequences.GetValue();
  // The usual sequence exceeds all others, and needs no search.
  const bool is_remembered = name.sequences.GetProgressionCount() > 0 &&
                             sequence <= name.sequences.GetLastNumber() &&
                             name.sequences.Contains(sequence);
  if (!is_remembered && !survivors.stepless_numbers.Contains(sequence))
    return CheckAbsentInteger(name, sequence, step);
  // Callers take kAlreadyExists for success, and acknowledge their input.
  if (rules >= ShardRules::kRelease2 && step && step > name.GetSteps().GetBounds().highest) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "sequence {} of name {:?} has committed, but this put is no repeat: its step "
                     "{} exceeds every step of the name. Version numbers restart when a stream is "
                     "deleted, so pass the input's event.sequence instead of its version",
                     sequence, name.name(), *step);
  }
  if (survivors.retained && sequence <= survivors.retained->max_number &&
      step > survivors.retained->step && !IsKnownSurvivor(name, sequence)) {
    return MakeTooOldError(name, sequence);
  }
  return MakeError(ErrorCode::kAlreadyExists, "sequence {} of name {:?} has already committed",
                   sequence, name.name());
}

}  // namespace rostrum
