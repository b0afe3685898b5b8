#include "directory/runs/state/step_counter.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "protocol/names.h"

namespace rostrum {

std::map<ObjectId, std::string> ListPinnedInputs(const OutputRow& output) {
  std::map<ObjectId, std::string> inputs;
  for (size_t index = 0; index < output.pins.inputs.size(); ++index)
    inputs.try_emplace(output.pins.inputs[index], output.lineage.inputs[index].name);
  return inputs;
}

StepCounter::StepCounter(const ShardState& state, CountStepsRequest request)
    : state_(state),
      catalog_(state.catalog()),
      request_(std::move(request)),
      cursor_{.step = request_.max_step} {}

bool StepCounter::CountNextSlice() {
  visit_count_ = 0;
  for (; pattern_index_ < request_.patterns.size(); ++pattern_index_) {
    const std::string& pattern = request_.patterns[pattern_index_];
    const std::string_view stream = GetStreamName(pattern);
    const bool is_whole_stream = std::string_view(pattern).substr(stream.size()) == "/*";
    if (!(is_whole_stream ? CountIndexedSteps(stream) : CountNames(pattern))) return true;
    if (is_whole_stream && request_.lists_superseded_steps) ListSupersededSteps(stream);
    cursor_ = {.step = request_.max_step};
  }
  return false;
}

bool StepCounter::CountIndexedSteps(std::string_view stream) {
  const StepIndex::StepMap& steps = catalog_.steps().GetSteps(stream);
  for (auto entry = std::make_reverse_iterator(steps.upper_bound(cursor_.step));
       entry != steps.rend(); ++entry, ++cursor_.step_count) {
    const auto& [step, ids] = *entry;
    cursor_.step = step;
    // A slice never ends within a step, because a repeated put gives its name another id in `ids`.
    if (visit_count_ >= kSliceSize) return false;
    StepCount* count = FindCount(ids[0]);
    if (count == nullptr) break;
    if (cursor_.step_count >= request_.assessed_step_count) {
      count->unassessed_count += ids.size();
      continue;
    }
    for (const VersionId id : ids) AssessVersion(id, *count);
  }
  return true;
}

bool StepCounter::CountNames(const std::string& pattern) {
  std::string last_name;
  catalog_.VisitNames(pattern, cursor_.last_name, [&](NameId name) {
    const std::span<const VersionId> ids = catalog_.GetVersionsByStep(name, request_.max_step);
    for (size_t index = ids.size(); index-- > 0;) {
      StepCount* count = FindCount(ids[index]);
      if (count == nullptr) break;
      AssessVersion(ids[index], *count);
    }
    if (++visit_count_ >= kSliceSize) last_name = catalog_.GetName(name).name();
    return last_name.empty();
  });
  cursor_.last_name = std::move(last_name);
  return cursor_.last_name.empty();
}

void StepCounter::ListSupersededSteps(std::string_view stream) {
  const StepIndex::StepMap& steps = catalog_.superseded_steps().GetSteps(stream);
  auto entry = std::make_reverse_iterator(steps.upper_bound(request_.max_step));
  while (entry != steps.rend() && FindCount(entry->second[0]) != nullptr) ++entry;
}

StepCount* StepCounter::FindCount(VersionId id) {
  const auto [entry, is_new] = counts_.try_emplace(catalog_.GetVersion(id).step);
  if (counts_.size() > request_.limit) {
    const auto lowest = std::prev(counts_.end());
    const bool is_lowest = entry == lowest;
    counts_.erase(lowest);
    if (is_lowest) return nullptr;
  }
  if (is_new) entry->second.run_name_count = state_.runs().GetRunOf(id).GetRequiredNameCount();
  entry->second.precedes_recovery |= catalog_.GetVersion(id).commit_time < state_.recovery_time();
  const VersionSet& skipped = catalog_.GetNameOf(id).details->recovery->skipped_versions;
  entry->second.precedes_skipped_versions |=
      skipped.FindNextGap(catalog_.GetVersion(id).version).last != kMaxVersion ||
      catalog_.GetVersion(id).commit_time <=
          state_.runs().GetStream(catalog_.GetNameOf(id).name()).imported_recovery_time;
  return &entry->second;
}

void StepCounter::AssessVersion(VersionId id, StepCount& count) {
  ++visit_count_;
  if (request_.lists_names) count.names.emplace_back(catalog_.GetNameOf(id).name());
  const auto is_readable = [this](const Replica& replica) {
    return GetPermissions(replica, state_.map()).is_readable &&
           !std::ranges::binary_search(request_.suspects, replica.node);
  };
  const VersionRow& row = catalog_.GetVersion(id);
  if (row.IsLossCurrent(state_.map())) {
    ++count.lost_count;
    if (!request_.lists_holders) return;
    for (const Replica& replica : row.replicas)
      count.lost_objects[replica.node].push_back(row.object);
    if (const OutputRow* output = state_.lineage().FindRegenerableOutput(row.object))
      count.lost_output_inputs[row.object] = ListPinnedInputs(*output);
  } else if (const auto* replica = std::ranges::find_if(row.replicas, is_readable);
             replica != row.replicas.end()) {
    ++count.readable_count;
    if (request_.lists_holders) count.holders.insert(replica->node);
  } else if (const OutputRow* output = state_.lineage().FindRegenerableOutput(row.object);
             output != nullptr && output->failure.empty()) {
    ++count.regenerable_count;
    if (request_.lists_holders) count.inputs.merge(ListPinnedInputs(*output));
  } else {
    ++count.undecided_count;
  }
}

}  // namespace rostrum
