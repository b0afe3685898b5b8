#include "directory/subscription/step_gate.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/errors.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

Revision GetLastRevision(std::span<const Rollback> rollbacks) {
  return rollbacks.empty() ? 0 : rollbacks.back().revision;
}

// True if `rollback` matches every name of `stream` that one of `patterns` matches.
bool CoversPatterns(const Rollback& rollback, std::string_view stream,
                    const std::vector<std::string>& patterns) {
  return std::ranges::all_of(patterns, [&](std::string_view pattern) {
    const auto covers_pattern = [&](std::string_view other) {
      return other == pattern || (other.ends_with('*') && MatchesPattern(other, pattern));
    };
    return GetStreamName(pattern) != stream ||
           std::ranges::any_of(rollback.patterns, covers_pattern);
  });
}

}  // namespace

RollbackPositions GetRollbackPositions(const EventSource& source,
                                       const std::vector<std::string>& patterns) {
  RollbackPositions positions;
  for (const std::string& pattern : patterns) {
    const std::string_view stream = GetStreamName(pattern);
    const Revision revision = GetLastRevision(source.ListRollbacks(stream));
    if (revision != 0) positions.emplace(stream, revision);
  }
  return positions;
}

Revision StepGate::GetPosition(std::string_view stream) const {
  const auto entry = spec_.rollback_positions.find(stream);
  return entry == spec_.rollback_positions.end() ? 0 : entry->second;
}

bool StepGate::HasSameRollbacks() const {
  const bool is_shard_behind = std::ranges::any_of(spec_.patterns, [&](std::string_view pattern) {
    const std::string_view stream = GetStreamName(pattern);
    return GetLastRevision(source_.ListRollbacks(stream)) < GetPosition(stream) &&
           GetRecoveryGeneration(GetPosition(stream)) >= source_.GetShardGeneration();
  });
  return !is_shard_behind && ListNewRollbacks().empty();
}

std::vector<RollbackEvent> StepGate::ListNewRollbacks() const {
  // Several patterns can overlap one rollback.
  std::map<std::pair<std::string_view, Revision>, const Rollback*> new_rollbacks;
  for (const std::string& pattern : spec_.patterns) {
    const std::string_view stream = GetStreamName(pattern);
    const std::span<const Rollback> rollbacks = source_.ListRollbacks(stream);
    const auto overlaps = [&](std::string_view other) { return PatternsOverlap(pattern, other); };
    for (auto rollback =
             std::ranges::upper_bound(rollbacks, GetPosition(stream), {}, &Rollback::revision);
         rollback != rollbacks.end(); ++rollback) {
      if (!rollback->is_imported && std::ranges::any_of(rollback->patterns, overlaps)) {
        new_rollbacks[{stream, rollback->revision}] = &*rollback;
      }
    }
  }
  std::vector<RollbackEvent> events;
  for (const auto& [key, rollback] : new_rollbacks) {
    const auto& [stream, revision] = key;
    // Only retire_after_step omits names, and it has one pattern.
    const bool is_partial = !CoversPatterns(*rollback, stream, spec_.patterns);
    events.push_back({std::string(stream), revision, rollback->step,
                      is_partial ? rollback->patterns.front() : ""});
  }
  return events;
}

bool StepGate::AdmitEvent(VersionEvent& event, EventBatch& batch) {
  if (!spec_.complete_steps || !event.record || !event.record->metadata.step) return true;
  VersionRecord& record = *event.record;
  const std::string& name = record.object.name;
  const HeldVersion version{record.version, *record.metadata.step};
  const StepCompleteness completeness = source_.GetCompleteness(name, version.step);
  if (completeness == StepCompleteness::kComplete) return true;
  if (completeness == StepCompleteness::kIncomplete) {
    event.kind = EventKind::kIncomplete;
    event.record.reset();
    return true;
  }
  HeldVersion& held = held_versions_[std::string(GetStreamName(name))][name];
  if (std::exchange(held, version).version != version.version && !record.object.IsInline()) {
    // The batch's credit does not cover these.
    record.metadata.attributes.clear();
    record.lineage.reset();
    batch.upcoming_versions.push_back(std::move(record));
  }
  return false;
}

std::vector<std::string> StepGate::ReleaseNames(std::string_view stream) {
  std::vector<std::string> names;
  const auto entry = held_versions_.find(stream);
  if (entry == held_versions_.end()) return names;
  std::erase_if(entry->second, [&](const HeldNames::value_type& held) {
    if (source_.GetCompleteness(stream, held.second.step) == StepCompleteness::kPending)
      return false;
    names.push_back(held.first);
    return true;
  });
  if (entry->second.empty()) held_versions_.erase(entry);
  return names;
}

std::vector<std::string> StepGate::ReleaseAllNames(std::string_view stream) {
  std::vector<std::string> names;
  const auto entry = held_versions_.find(stream);
  if (entry == held_versions_.end()) return names;
  for (const auto& [name, held] : entry->second) names.push_back(name);
  held_versions_.erase(entry);
  return names;
}

void StepGate::ForgetName(const std::string& name) {
  const auto entry = held_versions_.find(GetStreamName(name));
  if (entry == held_versions_.end()) return;
  entry->second.erase(name);
  if (entry->second.empty()) held_versions_.erase(entry);
}

Status StepGate::GetRefusal() const {
  for (const auto& [stream, names] : held_versions_) {
    const auto& [name, held] = *names.begin();
    if (source_.GetCompleteness(stream, held.step) != StepCompleteness::kUndefined) continue;
    return MakeError(
        ErrorCode::kInvalidArgument,
        "complete_steps needs a run to judge step {} of name {:?}, but stream {:?} has "
        "had none; call begin_run",
        held.step, name, stream);
  }
  return {};
}

}  // namespace rostrum
