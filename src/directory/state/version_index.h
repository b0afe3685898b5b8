#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>

#include "base/inline_vector.h"
#include "directory/state/catalog_rows.h"

namespace rostrum {

// Orders the live versions of each name by version and by step. A name takes 4 bytes until it has
// two live versions. Catalog documents the methods of the same names.
class VersionIndex {
 public:
  explicit VersionIndex(const VersionTable& versions) : versions_(versions) {}

  std::span<const VersionId> GetVersions(NameId name, VersionRange range) const;
  std::span<const VersionId> GetVersionsByStep(NameId name, int64_t max_step) const;

  void AddName(NameId name);
  void EraseName(NameId name);

  // Adds the highest version of its name. Returns the version whose step it supersedes.
  std::optional<VersionId> AppendVersion(VersionId id);
  void RemoveVersion(VersionId id);
  // Call before the version's step stops being current.
  void RemoveStep(VersionId id);

  void RestoreVersion(VersionId id);
  void FinishRestore();

 private:
  using IdList = InlineVector<VersionId, 2>;

  struct Lists {
    IdList by_version;
    IdList by_step;
  };

  enum class ListsId : uint32_t {};

  // A name's slot is its only version, kEmptySlot, or kFirstListsSlot plus a ListsId.
  static constexpr VersionId kEmptySlot{1U << 31};
  static constexpr uint32_t kFirstListsSlot = ToInteger(kEmptySlot) + 1;

  std::optional<ListsId> FindListsId(NameId name) const;
  Lists* FindMutableLists(NameId name);
  std::span<const VersionId> GetAllVersions(NameId name) const;
  // Returns null if `id` is the only version of a name without lists.
  Lists* AppendToVersionOrder(VersionId id);
  bool HasCurrentStep(VersionId id) const {
    return versions_.GetRow(id).step_state == StepState::kCurrent;
  }

  const VersionTable& versions_;
  std::deque<VersionId> slots_;  // Indexed by NameId.
  SnapshotTable<ListsId, Lists> lists_;
};

}  // namespace rostrum
