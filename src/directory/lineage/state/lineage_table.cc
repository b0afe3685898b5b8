#include "directory/lineage/state/lineage_table.h"

#include <limits>

#include "protocol/names.h"

namespace rostrum {
namespace {

constexpr uint64_t kPinMemoryBytes = 200;

uint64_t EstimateMemory(const OutputRow& row) {
  return EstimateMemory(row.lineage) + 48 * row.former_objects.size();
}

bool ReliesOnWorkers(const OutputRow& row) {
  return row.state != OutputState::kIndependent && row.failure.empty();
}

}  // namespace

uint64_t EstimateMemory(const Lineage& lineage) {
  uint64_t byte_count = 350 + lineage.recipe.size() + lineage.parameters.size();
  for (const VersionReference& input : lineage.inputs) byte_count += 60 + input.name.size();
  return byte_count;
}

const LineageTable::OutputSets& LineageTable::GetDependents(const std::string& recipe) const {
  static const OutputSets kNoOutputs;
  const auto entry = dependents_.find(recipe);
  return entry == dependents_.end() ? kNoOutputs : entry->second;
}

const OutputRow* LineageTable::FindOutput(ObjectId object) const {
  const auto entry = output_ids_.find(object);
  return entry == output_ids_.end() ? nullptr : &outputs_.GetRow(entry->second);
}

const OutputRow* LineageTable::FindRegenerableOutput(ObjectId object) const {
  const OutputRow* row = FindOutput(object);
  return row != nullptr && row->state != OutputState::kIndependent ? row : nullptr;
}

ObjectId LineageTable::GetOriginalId(ObjectId object) const {
  const OutputRow* row = FindOutput(object);
  return row == nullptr ? object : row->original_object;
}

ObjectId LineageTable::GetCurrentId(ObjectId object) const {
  const OutputRow* row = FindOutput(object);
  return row == nullptr ? object : row->object;
}

uint32_t LineageTable::GetPinnedReplicaCount(ObjectId object) const {
  if (pin_index_.empty()) return 0;
  const ObjectId input = GetOriginalId(object);
  const auto next = pin_index_.upper_bound({input, std::numeric_limits<uint32_t>::max()});
  if (next == pin_index_.begin()) return 0;
  const PinKey& key = std::prev(next)->first;
  return key.input == input ? key.replica_count : 0;
}

bool LineageTable::ProvidesProtection(ObjectId object, Protection protection) const {
  const OutputRow* row = FindOutput(object);
  return row != nullptr && row->state == OutputState::kDependent &&
         CanSubstitute(row->pins, protection);
}

bool LineageTable::YieldsToRepairs(ObjectId object) const {
  const OutputRow* row = FindOutput(object);
  return row != nullptr && row->state == OutputState::kConvertingAtLowPriority;
}

void LineageTable::AddOutput(OutputRow row) { IndexOutput(outputs_.InsertRow(std::move(row))); }

void LineageTable::LinkOutput(ObjectId object, std::string_view name, Duration commit_time) {
  const OutputRow* output = FindOutput(object);
  if (output == nullptr || !output->stream.empty()) return;
  UpdateOutput(object, [&](OutputRow& row) {
    row.stream = GetStreamName(name);
    row.commit_time = commit_time;
  });
}

void LineageTable::EraseOutput(ObjectId object) {
  const auto entry = output_ids_.find(object);
  if (entry == output_ids_.end()) return;
  const OutputRow row = outputs_.EraseRow(entry->second);
  output_ids_.erase(row.original_object);
  output_ids_.erase(row.object);
  for (const ObjectId former_object : row.former_objects) output_ids_.erase(former_object);
  memory_bytes_ -= EstimateMemory(row);
  if (!ReliesOnWorkers(row)) return;
  OutputSets& output_sets = dependents_[row.lineage.recipe];
  const auto output_set = output_sets.find({row.stream, row.pins.replica_count, row.state});
  output_set->second.erase({row.commit_time, row.object});
  if (output_set->second.empty()) output_sets.erase(output_set);
  if (output_sets.empty()) dependents_.erase(row.lineage.recipe);
}

void LineageTable::AddPin(const PinRow& row) {
  const auto [entry, is_new] = pin_index_.try_emplace(row.GetKey());
  if (!is_new) return;
  entry->second = pins_.InsertRow(row);
  memory_bytes_ += kPinMemoryBytes;
}

void LineageTable::ErasePin(const PinKey& key) {
  const auto entry = pin_index_.extract(key);
  if (!entry) return;
  pins_.EraseRow(entry.mapped());
  memory_bytes_ -= kPinMemoryBytes;
}

bool LineageTable::RestoreOutput(RowId id, OutputRow row) {
  if (!outputs_.RestoreRow(id, std::move(row))) return false;
  IndexOutput(id);
  return true;
}

bool LineageTable::RestorePin(RowId id, const PinRow& row) {
  memory_bytes_ += kPinMemoryBytes;
  return pins_.RestoreRow(id, row) && pin_index_.emplace(row.GetKey(), id).second;
}

void LineageTable::IndexOutput(RowId id) {
  const OutputRow& row = outputs_.GetRow(id);
  output_ids_[row.original_object] = id;
  output_ids_[row.object] = id;
  for (const ObjectId former_object : row.former_objects) output_ids_[former_object] = id;
  memory_bytes_ += EstimateMemory(row);
  if (ReliesOnWorkers(row)) {
    dependents_[row.lineage.recipe][{row.stream, row.pins.replica_count, row.state}].insert(
        {row.commit_time, row.object});
  }
}

}  // namespace rostrum
