#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/partitioned_map.h"
#include "directory/runs/state/step_index.h"
#include "directory/state/catalog_rows.h"
#include "directory/state/hash_index.h"
#include "directory/state/reclaimed_names.h"
#include "directory/state/returned_versions.h"
#include "directory/state/sorted_id_set.h"
#include "directory/state/version_index.h"

namespace rostrum {

struct StreamDeletion {
  std::string stream;
  Epoch epoch{};

  auto operator<=>(const StreamDeletion&) const = default;
};

// The names and live versions of one shard, and their indexes. A published version without a row is
// retired, so retired versions take no memory.
class Catalog {
 public:
  struct Usage {
    uint64_t version_count = 0;
    uint64_t byte_count = 0;  // Of the rows and their lineage.
  };

  // Counters of origins.
  struct Origins {
    uint64_t highest = 0;
    uint64_t highest_deleted = 0;  // `highest` at the last deletion of names.
  };

  Catalog() = default;
  Catalog(const Catalog&) = delete;
  Catalog& operator=(const Catalog&) = delete;

  const NameTable& names() const { return names_; }
  const VersionTable& versions() const { return versions_; }
  const StepIndex& steps() const { return step_index_; }
  // The live versions whose step a higher version of their name has put again. Unlike `steps`, it
  // includes a name that equals its stream.
  const StepIndex& superseded_steps() const { return superseded_index_; }
  // A deterministic estimate that includes the indexes.
  uint64_t memory_bytes() const { return memory_bytes_ + reclaimed_names_.header().charged_bytes; }
  const ReclaimedNames& reclaimed_names() const { return reclaimed_names_; }
  ReclaimedNames& reclaimed_names() { return reclaimed_names_; }
  // The names without live versions. The set differs between replicas.
  const SortedIdSet<NameId>& idle_names() const { return idle_names_; }
  uint64_t idle_name_bytes() const { return idle_name_bytes_; }
  const ReturnedVersions& returned_versions() const { return returned_versions_; }
  ReturnedVersions& returned_versions() { return returned_versions_; }
  // Includes the versions of the stream's deleted names, but no detached version.
  uint64_t CountVersions(std::string_view stream) const { return GetUsage(stream).version_count; }
  Usage GetUsage(std::string_view stream) const;
  Usage GetTotalUsage() const { return {versions_.GetRowCount(), stream_bytes_}; }
  // Attributes memory to the stream of `name`. It does not change `memory_bytes`.
  void ChargeStream(std::string_view name, int64_t byte_count);

  const NameRow& GetName(NameId id) const {
    return id == kReclaimedName ? reclaimed_row_ : names_.GetRow(id);
  }
  const VersionRow& GetVersion(VersionId id) const { return versions_.GetRow(id); }
  const NameRow& GetNameOf(VersionId id) const { return GetName(GetVersion(id).name); }
  // The caller must not change the name, object, version, step, attributes, `is_lost`,
  // `lost_acknowledgements` or `event_sequences`.
  NameRow& GetMutableName(NameId id) { return names_.GetMutableRow(id); }
  VersionRow& GetMutableVersion(VersionId id) { return versions_.GetMutableRow(id); }
  VersionRecord MakeRecord(VersionId id) const;

  // Finds a name, also a reclaimed one. The id of that is valid only for reading, and until the
  // next call.
  std::optional<NameId> ReadName(std::string_view name) const;
  // Finds a name, and gives a reclaimed one a row again.
  std::optional<NameId> FindNameForUpdate(std::string_view name);
  // Like VisitNames, with the reclaimed names. `pattern` must be within one stream.
  void VisitAllNames(std::string_view pattern, std::string_view start_after,
                     const std::function<bool(std::string_view)>& visit) const;

  // These three omit the reclaimed names, which have no live version.
  std::optional<NameId> FindName(std::string_view name) const;
  // Visits the matching names after `start_after` in order, until `visit` returns false.
  void VisitNames(std::string_view pattern, std::string_view start_after,
                  const std::function<bool(NameId)>& visit) const;
  std::vector<NameId> ListNames(std::string_view pattern) const;

  std::optional<VersionId> FindObject(ObjectId object) const;
  std::optional<VersionId> FindVersion(NameId name, Version version) const;
  // These two results are invalid once a version of `name` is added or removed.
  // Returns the live versions in `range`, in version order.
  std::span<const VersionId> GetVersions(NameId name, VersionRange range = {}) const {
    if (name == kReclaimedName) return {};
    return version_index_.GetVersions(name, range);
  }
  // Returns the live versions with a current step of at most `max_step`, in step order.
  std::span<const VersionId> GetVersionsByStep(NameId name, int64_t max_step) const {
    if (name == kReclaimedName) return {};
    return version_index_.GetVersionsByStep(name, max_step);
  }
  // `history` is that of `name`, which has no live version of `step`. True if neither it nor the
  // live versions show whether `step` was put.
  bool IsStepForgotten(NameId name, const StepHistory& history, int64_t step) const;

  NameId AddName(std::string_view name);
  // Call before each put. A name that is new, or has only imported versions, gets an origin. See
  // name_origin.h. ShardRules::kRelease2 has no `issuer`, and its counters need not increase.
  void AssignOrigin(NameId id, uint64_t time_ms, std::optional<RaftGroupId> issuer);
  void ImportOrigins(NameId id, const boost::container::flat_map<Version, uint64_t>& origins);
  // Moves the row, without its `min_put_timestamp`, to the reclaimed names, unless it has a live
  // version.
  void ReclaimName(NameId id);
  // Hides the stream's names from FindName and VisitNames without visiting them. Their rows and
  // versions stay until they are erased. `epoch` must exceed that of the stream's last deletion.
  // Returns false if the stream has no name with a row.
  bool DeleteNames(const std::string& stream, Epoch epoch);
  bool IsNameDeleted(NameId id) const { return FindDeletion(id).has_value(); }
  // Every replica returns the deleted names in the same order.
  std::optional<NameId> FindNextDeletedName() const;
  // Requires that the name has no live version.
  void EraseNextDeletedName();
  // Assigns the name's next version number to `row`.
  VersionId AppendVersion(VersionRow row);
  void RemoveVersion(VersionId id);
  void SetLost(VersionId id, bool is_lost);
  void SetAcknowledgedAsLost(VersionId id, const std::string& group, bool is_acknowledged_as_lost);
  // See EventSequenceSet::Insert for `max_old_segment_count`.
  void RecordSequence(VersionId id, const Sequence& sequence,
                      std::optional<size_t> max_old_segment_count);
  // Lets the version's sequence commit again. Call before a rollback retires the version.
  void ForgetSequence(VersionId id);
  void UpdateEventSequences(NameId id, const std::function<void(EventSequenceSet&)>& update);
  // Records that a higher, retired version has the same step.
  void SupersedeStep(VersionId id);
  // Retires the version for its name, but keeps its row, which FindObject still finds.
  void DetachVersion(VersionId id);
  bool IsDetached(VersionId id) const { return GetNameOf(id).details->is_detached; }
  // `object` must have the same bytes as the version's present object.
  void ReplaceObject(VersionId id, const ObjectDescriptor& object, const ReplicaList& replicas);

  // Returns the deletions that still have names.
  std::vector<StreamDeletion> ListDeletions() const;
  const Origins& origins() const { return origins_; }
  void RestoreOrigins(Origins origins) { origins_ = origins; }
  // Restore the deletions, then all names, then the versions.
  void RestoreDeletions(const std::vector<StreamDeletion>& deletions);
  // These return false for an inconsistent row.
  bool RestoreName(NameId id, NameRow row);
  bool RestoreVersion(VersionId id, VersionRow row);
  // Sorts the indexes, because rows are restored in id order.
  void FinishRestore() { version_index_.FinishRestore(); }

 private:
  static constexpr NameId kReclaimedName{NameTable::kMaxRowCount};

  struct NameKey {
    std::string_view operator()(NameId id) const { return names->GetRow(id).name(); }

    const NameTable* names;
  };

  struct ObjectKey {
    ObjectId operator()(VersionId id) const { return versions->GetRow(id).object; }

    const VersionTable* versions;
  };

  using SortedNameSet = SortedIdSet<NameId, NameKey>;

  std::optional<StreamDeletion> FindDeletion(NameId id) const;
  NameId AddNameRow(NameRow row);
  void EraseName(NameId id);
  void MarkIfIdle(NameId id);
  // Returns true if the name was idle.
  bool UnmarkIdle(NameId id);
  void ChargeRow(std::string_view name, int64_t byte_count);
  void UpdateUsage(std::string_view name, uint64_t Usage::*part, int64_t delta);
  bool IndexName(NameId id);
  bool IndexObject(VersionId id);
  void IndexStep(VersionId id);
  void UnindexStep(VersionId id);
  void CountVersion(VersionId id, int64_t delta);
  void RemoveFromName(VersionId id);
  void IndexReturnedVersion(VersionId id, bool is_readable);

  NameTable names_;
  VersionTable versions_;
  SortedNameSet sorted_names_{NameKey{&names_}};
  HashIndex<NameId, NameKey> hashed_names_{NameKey{&names_}};  // May also have deleted names.
  std::map<StreamDeletion, SortedNameSet> deleted_names_;      // No set is empty.
  VersionIndex version_index_{versions_};
  StepIndex step_index_;
  StepIndex superseded_index_;
  HashIndex<VersionId, ObjectKey> objects_{ObjectKey{&versions_}};
  SortedIdSet<NameId> idle_names_;
  uint64_t idle_name_bytes_ = 0;
  ReclaimedNames reclaimed_names_;
  mutable NameRow reclaimed_row_;  // The row of kReclaimedName.
  ReturnedVersions returned_versions_;
  PartitionedMap<uint64_t, Usage> usages_;  // By the hash of the stream.
  uint64_t stream_bytes_ = 0;               // Their sum.
  Origins origins_;
  uint64_t memory_bytes_ = 0;
};

}  // namespace rostrum
