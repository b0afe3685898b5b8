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

}  // namespace

Status CheckSequence(const NameRow& name, const CommitRequest& request, ShardRules rules) {
  const uint64_t sequence = request.sequence.value();
  if (request.sequence_source.id != 0) {
    return CheckEventSequence(name, {request.sequence_source, sequence});
  }
  if (name.sequences.GetRunCount() == 0) {
    // A rollback can erase every sequence that the name remembers.
    if (sequence >= name.details->sequence_steps->min_checkable_number) return {};
    return MakeError(ErrorCode::kStaleSequence, "sequence {} of name {:?} is too old to check",
                     sequence, name.name());
  }
  const uint64_t highest_sequence = name.sequences.GetLastNumber();
  if (sequence > highest_sequence) return {};
  if (!name.sequences.Contains(sequence)) {
    if (sequence >= name.details->sequence_steps->min_repeatable_number.value_or(UINT64_MAX))
      return {};
    return MakeError(ErrorCode::kStaleSequence,
                     "sequence {} of name {:?} is below the highest committed sequence, {}, and "
                     "either never committed or is too old to check",
                     sequence, name.name(), highest_sequence);
  }
  // Callers take kAlreadyExists for success, and acknowledge their input.
  const std::optional<int64_t> step = request.metadata.step;
  if (rules >= ShardRules::kRelease2 && step && step > name.GetSteps().GetBounds().highest) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "sequence {} of name {:?} has committed, but this put is no repeat: its step "
                     "{} exceeds every step of the name. Version numbers restart when a stream is "
                     "deleted, so pass the input's event.sequence instead of its version",
                     sequence, name.name(), *step);
  }
  return MakeError(ErrorCode::kAlreadyExists, "sequence {} of name {:?} has already committed",
                   sequence, name.name());
}

}  // namespace rostrum
