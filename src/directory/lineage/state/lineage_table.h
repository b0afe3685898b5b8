#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "directory/state/snapshot_table.h"
#include "protocol/cluster_map.h"
#include "protocol/lineage_messages.h"

namespace rostrum {

// Returns the same number in every build.
uint64_t EstimateMemory(const Lineage& lineage);

enum class OutputState : uint8_t {
  kIndependent,  // It has no pins, so its lineage is only descriptive.
  kDependent,    // It needs one replica.
  kConverting,   // It needs all replicas, and keeps its pins until it has them.
  // kConverting while its inputs are live and a worker remains. Its replicas yield to repairs.
  kConvertingAtLowPriority,
};

constexpr OutputState GetConvertedState(OutputState state, bool is_urgent) {
  if (state == OutputState::kIndependent || state == OutputState::kConverting) return state;
  return is_urgent ? OutputState::kConverting : OutputState::kConvertingAtLowPriority;
}

// A live version that was put with lineage.
struct OutputRow {
  ObjectId original_object;  // Pins name the version by this id.
  ObjectId object;           // A regeneration changes it.
  Lineage lineage;
  InputPins pins;
  OutputState state = OutputState::kIndependent;
  std::string failure;  // Why the last regeneration failed.
  // These repeat the version's row. See LineageTable::LinkOutput.
  std::string stream;
  Duration commit_time{};
  // The ids that the version has had apart from those two, oldest first. Their holders may return.
  std::vector<ObjectId> former_objects;
};

struct PinKey {
  ObjectId input;  // The original id.
  uint32_t replica_count = 0;
  ObjectId output;

  auto operator<=>(const PinKey&) const = default;
};

struct PinRow {
  ObjectId input;
  PinOwner owner;
  Duration creation_time{};

  PinKey GetKey() const { return {input, owner.replica_count, owner.output}; }
};

struct RecipeRow {
  static constexpr size_t kMaxStreamCount = 256;

  RecipeTrust trust =
      RecipeTrust::kUnverified;     // On the recipe's shard: the highest of any worker.
  Duration run_time{};              // Of the longest job that verified a worker.
  uint64_t regeneration_count = 0;  // Of this shard's versions.
  // The others are on the recipe's shard. The output that each worker was last assigned to
  // regenerate.
  std::map<WorkerId, ObjectId> assigned_outputs;
  // Whether each worker reproduces the outputs in each stream.
  std::map<WorkerId, std::map<std::string, RecipeTrust>> worker_trust;
  // One worker has reproduced some outputs of each of these streams, but not all.
  std::set<std::string> mismatched_streams;

  bool HasMismatched(const std::string& stream) const {
    return mismatched_streams.size() >= kMaxStreamCount || mismatched_streams.contains(stream);
  }
};

// A shard's replicated lineage data. It is apart from the Catalog, so that versions without lineage
// do not pay for it.
class LineageTable {
 public:
  static constexpr size_t kMaxRecipeCount = 1024;

  enum class RowId : uint32_t {};
  using OutputTable = SnapshotTable<RowId, OutputRow>;
  using PinTable = SnapshotTable<RowId, PinRow>;
  using RecipeMap = std::map<std::string, RecipeRow>;

  struct OutputSetKey {
    std::string stream;
    uint32_t replica_count = 0;  // For which the pins stand.
    OutputState state = OutputState::kDependent;

    auto operator<=>(const OutputSetKey&) const = default;
  };

  struct Dependent {
    Duration commit_time{};
    ObjectId object;

    auto operator<=>(const Dependent&) const = default;
  };

  using OutputSets = std::map<OutputSetKey, std::set<Dependent>>;  // No set is empty.

  const OutputTable& outputs() const { return outputs_; }
  const PinTable& pins() const { return pins_; }
  const std::map<PinKey, RowId>& pin_index() const { return pin_index_; }
  // By recipe. Omits independent outputs, and those whose regeneration has failed.
  const std::map<std::string, OutputSets>& dependents() const { return dependents_; }
  const OutputSets& GetDependents(const std::string& recipe) const;
  const RecipeMap& recipes() const { return recipes_; }
  RecipeMap& recipes() { return recipes_; }
  uint64_t memory_bytes() const { return memory_bytes_; }

  // These take any id that a version has had. The first two may return null.
  const OutputRow* FindOutput(ObjectId object) const;
  const OutputRow* FindRegenerableOutput(ObjectId object) const;
  ObjectId GetOriginalId(ObjectId object) const;
  ObjectId GetCurrentId(ObjectId object) const;
  // Returns the highest replica count that a pin on `object` requires, or 0 without a pin.
  uint32_t GetPinnedReplicaCount(ObjectId object) const;
  // True if the lineage of `object` is a substitute for `protection`.
  bool ProvidesProtection(ObjectId object, Protection protection) const;
  // True if the further replicas of `object` have a lower priority than repairs.
  bool YieldsToRepairs(ObjectId object) const;

  void AddOutput(OutputRow row);
  // These three ignore a version without lineage.
  // Copies the fields of the version's row, which a snapshot of format 1 does not repeat.
  void LinkOutput(ObjectId object, std::string_view name, Duration commit_time);
  void EraseOutput(ObjectId object);
  void UpdateOutput(ObjectId object, const auto& update_row) {
    const OutputRow* old_row = FindOutput(object);
    if (old_row == nullptr) return;
    OutputRow row = *old_row;
    update_row(row);
    EraseOutput(object);
    AddOutput(std::move(row));
  }

  void AddPin(const PinRow& row);
  void ErasePin(const PinKey& key);

  bool RestoreOutput(RowId id, OutputRow row);
  bool RestorePin(RowId id, const PinRow& row);

 private:
  void IndexOutput(RowId id);

  OutputTable outputs_;
  PinTable pins_;
  RecipeMap recipes_;
  boost::unordered_flat_map<ObjectId, RowId> output_ids_;
  std::map<PinKey, RowId> pin_index_;
  std::map<std::string, OutputSets> dependents_;
  uint64_t memory_bytes_ = 0;
};

// A power loss can take the workers and all inputs, so lineage never stands for disk durability.
inline bool CanSubstitute(const InputPins& pins, Protection protection) {
  return protection.durability == Durability::kMemory &&
         protection.replica_count <= pins.replica_count;
}

}  // namespace rostrum
