#include "directory/state/version_index.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace rostrum {
namespace {

// Extracts each key once, because every extraction is a cache miss.
void SortByKey(std::span<VersionId> ids, auto get_key) {
  std::vector<std::pair<decltype(get_key(VersionId{})), VersionId>> keyed_ids;
  keyed_ids.reserve(ids.size());
  for (const VersionId id : ids) keyed_ids.emplace_back(get_key(id), id);
  std::ranges::sort(keyed_ids);
  for (size_t index = 0; index < ids.size(); ++index) ids[index] = keyed_ids[index].second;
}

}  // namespace

std::span<const VersionId> VersionIndex::GetVersions(NameId name, VersionRange range) const {
  const std::span<const VersionId> ids = GetAllVersions(name);
  if (ids.empty()) return {};
  const auto get_version = [this](VersionId id) { return versions_.GetRow(id).version; };
  const Version lowest = get_version(ids.front());
  const Version highest = get_version(ids.back());
  // The index of a version is its distance from `lowest`, less the retired versions in between. So
  // the search is only as wide as their count, which is 0 when versions retire in order.
  const uint64_t retired_count = highest - lowest + 1 - ids.size();
  const auto find_lower_bound = [&](Version version) {
    const uint64_t distance = std::clamp(version, lowest, highest + 1) - lowest;
    return std::ranges::lower_bound(ids.data() + (distance - std::min(distance, retired_count)),
                                    ids.data() + std::min(distance, ids.size()), version, {},
                                    get_version);
  };
  return {find_lower_bound(range.first), find_lower_bound(std::min(range.last, highest) + 1)};
}

std::span<const VersionId> VersionIndex::GetVersionsByStep(NameId name, int64_t max_step) const {
  const std::optional<ListsId> lists = FindListsId(name);
  const auto ids = lists ? std::span(lists_.GetRow(*lists).by_step) : GetAllVersions(name);
  if (ids.empty() || !HasCurrentStep(ids.back())) return {};
  const auto get_step = [this](VersionId id) { return versions_.GetRow(id).step; };
  if (get_step(ids.back()) <= max_step) return ids;
  return {ids.begin(), std::ranges::upper_bound(ids, max_step, {}, get_step)};
}

void VersionIndex::AddName(NameId name) {
  slots_.resize(std::max<size_t>(slots_.size(), ToInteger(name) + 1), kEmptySlot);
}

void VersionIndex::EraseName(NameId name) {
  ROSTRUM_CHECK(GetAllVersions(name).empty());
  if (const std::optional<ListsId> lists = FindListsId(name)) lists_.EraseRow(*lists);
  slots_[ToInteger(name)] = kEmptySlot;
}

std::optional<VersionId> VersionIndex::AppendVersion(VersionId id) {
  Lists* lists = AppendToVersionOrder(id);
  if (lists == nullptr || !HasCurrentStep(id)) return std::nullopt;
  const VersionRow& row = versions_.GetRow(id);
  IdList& by_step = lists->by_step;
  const size_t index = GetVersionsByStep(row.name, row.step).size();
  if (index > 0 && versions_.GetRow(by_step[index - 1]).step == row.step) {
    return std::exchange(by_step[index - 1], id);
  }
  by_step.insert(by_step.begin() + index, id);
  return std::nullopt;
}

void VersionIndex::RemoveVersion(VersionId id) {
  RemoveStep(id);
  const VersionRow& row = versions_.GetRow(id);
  // The name keeps its lists, because the next put would probably create them again.
  if (Lists* lists = FindMutableLists(row.name)) {
    lists->by_version.erase(GetVersions(row.name, {row.version, row.version}).data());
  } else {
    slots_[ToInteger(row.name)] = kEmptySlot;
  }
}

void VersionIndex::RemoveStep(VersionId id) {
  const VersionRow& row = versions_.GetRow(id);
  if (Lists* lists = FindMutableLists(row.name); lists != nullptr && HasCurrentStep(id)) {
    lists->by_step.erase(&GetVersionsByStep(row.name, row.step).back());
  }
}

void VersionIndex::RestoreVersion(VersionId id) {
  Lists* lists = AppendToVersionOrder(id);
  if (lists != nullptr && HasCurrentStep(id)) lists->by_step.push_back(id);
}

void VersionIndex::FinishRestore() {
  for (uint32_t index = 0; index < slots_.size(); ++index) {
    Lists* lists = FindMutableLists(NameId{index});
    if (lists == nullptr) continue;
    SortByKey(lists->by_version, [this](VersionId id) { return versions_.GetRow(id).version; });
    SortByKey(lists->by_step, [this](VersionId id) { return versions_.GetRow(id).step; });
  }
}

std::optional<VersionIndex::ListsId> VersionIndex::FindListsId(NameId name) const {
  const uint32_t slot = ToInteger(slots_[ToInteger(name)]);
  return slot < kFirstListsSlot ? std::nullopt : std::optional(ListsId{slot - kFirstListsSlot});
}

VersionIndex::Lists* VersionIndex::FindMutableLists(NameId name) {
  const std::optional<ListsId> lists = FindListsId(name);
  return lists ? &lists_.GetMutableRow(*lists) : nullptr;
}

std::span<const VersionId> VersionIndex::GetAllVersions(NameId name) const {
  if (const auto lists = FindListsId(name)) return lists_.GetRow(*lists).by_version;
  const VersionId& slot = slots_[ToInteger(name)];
  return {&slot, slot == kEmptySlot ? 0U : 1U};
}

VersionIndex::Lists* VersionIndex::AppendToVersionOrder(VersionId id) {
  const NameId name = versions_.GetRow(id).name;
  VersionId& slot = slots_[ToInteger(name)];
  if (slot == kEmptySlot) {
    slot = id;
    return nullptr;
  }
  if (slot < kEmptySlot) {
    Lists lists;
    lists.by_version.push_back(slot);
    if (HasCurrentStep(slot)) lists.by_step.push_back(slot);
    slot = VersionId{kFirstListsSlot + ToInteger(lists_.InsertRow(std::move(lists)))};
  }
  Lists* lists = FindMutableLists(name);
  lists->by_version.push_back(id);
  return lists;
}

}  // namespace rostrum
