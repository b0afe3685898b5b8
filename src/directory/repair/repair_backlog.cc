#include "directory/repair/repair_backlog.h"

#include <algorithm>
#include <utility>

namespace rostrum {

void RepairBacklog::AddRepair(VersionId id, uint64_t size, NodeList former_holders,
                              TimePoint overdue_time) {
  const bool is_new = FindRepair(id) == nullptr;
  Repair& repair = repairs_[id];
  if (is_new) repair.overdue_time = overdue_time;
  SubtractWaitingBytes(repair);
  repair.size = size;
  repair.former_holders = *holder_lists_.insert(std::move(former_holders)).first;
  AddWaitingBytes(repair);
}

const RepairBacklog::Repair* RepairBacklog::FindRepair(VersionId id) const {
  return repairs_.FindValue(id);
}

void RepairBacklog::SetActive(VersionId id, bool is_active) {
  Repair& repair = repairs_[id];
  SubtractWaitingBytes(repair);
  repair.is_active = is_active;
  AddWaitingBytes(repair);
}

void RepairBacklog::RemoveRepair(VersionId id) {
  SubtractWaitingBytes(repairs_[id]);
  repairs_.EraseKey(id);
  // Forgets the failed targets, and frees a table that can have had millions of entries.
  if (IsEmpty()) *this = RepairBacklog();
}

void RepairBacklog::AddWaitingBytes(const Repair& repair) {
  if (repair.is_active) return;
  waiting_bytes_ += repair.size;
  if (repair.size > 0) ++waiting_count_;
  for (const NodeId node : repair.former_holders) bytes_by_former_holder_[node] += repair.size;
}

void RepairBacklog::SubtractWaitingBytes(const Repair& repair) {
  if (repair.is_active) return;
  waiting_bytes_ -= repair.size;
  if (repair.size > 0) --waiting_count_;
  for (const NodeId node : repair.former_holders) bytes_by_former_holder_[node] -= repair.size;
}

void RepairBacklog::RecordTargetResult(const ClusterMap& map, NodeId target, bool has_succeeded) {
  if (IsAcceptingTarget(map, target) == has_succeeded) return;
  if (has_succeeded) {
    failed_targets_.erase(target);
  } else {
    failed_targets_[target] = map.FindNode(target)->incarnation;
  }
  counted_epoch_ = {};
}

bool RepairBacklog::IsAcceptingTarget(const ClusterMap& map, NodeId node) const {
  const NodeEntry* entry = map.FindNode(node);
  const auto failure = failed_targets_.find(node);
  return entry != nullptr && entry->state == NodeState::kUp &&
         (failure == failed_targets_.end() || failure->second != entry->incarnation);
}

uint64_t RepairBacklog::GetBytesPerTarget(const ClusterMap& map,
                                          const DomainList& covered_domains) {
  if (std::exchange(counted_epoch_, map.epoch) != map.epoch) CountTargets(map);
  size_t target_count = target_count_;
  for (const DomainId domain : covered_domains) target_count -= target_counts_by_domain_[domain];
  return waiting_bytes_ / std::max<size_t>(target_count, 1);
}

uint64_t RepairBacklog::EstimateRepairCount(uint64_t byte_count) const {
  return waiting_count_ == 0 ? 0 : byte_count / (waiting_bytes_ / waiting_count_);
}

void RepairBacklog::CountTargets(const ClusterMap& map) {
  target_count_ = 0;
  target_counts_by_domain_.clear();
  for (const auto& [node, entry] : map.nodes) {
    if (!IsAcceptingTarget(map, node)) continue;
    ++target_count_;
    ++target_counts_by_domain_[entry.domain];
  }
}

}  // namespace rostrum
