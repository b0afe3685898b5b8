#include "protocol/usable_capacity.h"

#include <algorithm>

#include "protocol/cluster_map.h"
#include "protocol/domain_capacities.h"

namespace rostrum {
namespace {

// ComputeUsableShare, where no domain counts as larger than `unit`. A version's holders and the
// failed domains are at most 2f domains, and repair needs one more.
double ComputeShareForUnit(const std::vector<uint64_t>& domain_capacities, uint64_t own_capacity,
                           uint32_t tolerated_failures, uint64_t unit) {
  constexpr double kRepairableShare = 15.0 / 16;
  if (tolerated_failures == 0) return 1;
  if (own_capacity == 0) return 0;
  const auto to_units = [unit](uint64_t capacity) {
    return static_cast<double>(std::min(capacity, unit)) / static_cast<double>(unit);
  };
  const double failure_count = tolerated_failures;
  double total = 0;
  for (const uint64_t capacity : domain_capacities) total += to_units(capacity);
  total = std::max(total, 2 * failure_count + 1);

  // Either the domains that lack a version can take all that the failed ones held, or one of them
  // can hold a replica of every version.
  const double share =
      std::max((total - 2 * failure_count) / (total - failure_count), (failure_count + 1) / total);
  return kRepairableShare * share * static_cast<double>(std::min(own_capacity, unit)) /
         static_cast<double>(own_capacity);
}

double GetUsableShare(const ClusterMap& map, const NodeEntry& own_entry,
                      CapacityResource resource) {
  const DomainCapacities members =
      SumDomainCapacities(map, own_entry, resource, CountedNodes::kMembers);
  // The unit is always that of the members. A small domain that ranks (2f + 1)-th only while nodes
  // are down would otherwise stop the puts that the large survivors can hold.
  const uint64_t unit = FindMaxCountedCapacity(ListCapacities(members), map.tolerated_failures);
  const DomainCapacities live = SumDomainCapacities(map, own_entry, resource, CountedNodes::kUp);
  return std::min(ComputeUsableShare(ListCapacities(members), members.at(own_entry.domain),
                                     map.tolerated_failures),
                  ComputeShareForUnit(ListCapacities(live), live.at(own_entry.domain),
                                      map.tolerated_failures, unit));
}

// A dead node counts, because its files stay and it may return.
double GetFilesystemShare(const ClusterMap& map, const NodeEntry& own_entry) {
  if (own_entry.capacity.filesystem_id == 0 || own_entry.capacity.disk_bytes == 0) return 1;
  double total_disk_bytes = 0;
  for (const auto& [node, entry] : map.nodes) {
    if ((!entry.IsRemoved() || &entry == &own_entry) &&
        entry.capacity.filesystem_id == own_entry.capacity.filesystem_id &&
        (entry.capacity.HasSharedFilesystem() || entry.contact.host == own_entry.contact.host)) {
      total_disk_bytes += static_cast<double>(entry.capacity.disk_bytes);
    }
  }
  return static_cast<double>(own_entry.capacity.disk_bytes) / total_disk_bytes;
}

}  // namespace

double ComputeUsableShare(std::vector<uint64_t> domain_capacities, uint64_t own_capacity,
                          uint32_t tolerated_failures) {
  std::erase(domain_capacities, 0);
  return ComputeShareForUnit(domain_capacities, own_capacity, tolerated_failures,
                             FindMaxCountedCapacity(domain_capacities, tolerated_failures));
}

UsableShares GetUsableShares(const ClusterMap& map, NodeId node) {
  const NodeEntry* entry = map.FindNode(node);
  if (entry == nullptr || entry->capacity == NodeCapacity()) return {};
  return {GetUsableShare(map, *entry, CapacityResource::kBytes),
          GetUsableShare(map, *entry, CapacityResource::kDiskBytes),
          GetUsableShare(map, *entry, CapacityResource::kCopyCount),
          GetFilesystemShare(map, *entry)};
}

uint64_t ComputeSpaceLimitBytes(const ClusterMap& map, std::optional<NodeId> removed_node) {
  DomainCapacities totals;
  for (const auto& [node, entry] : map.nodes) {
    if (entry.IsRemoved() || entry.state == NodeState::kDraining || node == removed_node) continue;
    if (entry.capacity == NodeCapacity()) return 0;
    totals[entry.domain] +=
        GetNodeCapacityBytes(entry.capacity.ram_bytes, entry.capacity.disk_bytes);
  }
  const std::vector<uint64_t> capacities = ListCapacities(totals);
  const uint64_t unit = FindMaxCountedCapacity(capacities, map.tolerated_failures);
  double counted_bytes = 0;
  for (const uint64_t capacity : capacities) {
    counted_bytes +=
        static_cast<double>(map.tolerated_failures == 0 ? capacity : std::min(capacity, unit));
  }
  // The share is the same for all counted bytes.
  return static_cast<uint64_t>(counted_bytes *
                               ComputeShareForUnit(capacities, unit, map.tolerated_failures, unit));
}

uint64_t ComputeMaxObjectBytes(const ClusterMap& map, bool may_exceed_limits) {
  DomainCapacities totals;
  uint64_t max_capacity = 0;
  for (const auto& [node, entry] : map.nodes) {
    if (entry.IsRemoved()) continue;
    if (entry.capacity == NodeCapacity()) return UINT64_MAX;
    const uint64_t capacity =
        GetNodeCapacityBytes(entry.capacity.ram_bytes, entry.capacity.disk_bytes);
    totals[entry.domain] += capacity;
    max_capacity = std::max(max_capacity, capacity);
  }
  if (totals.empty()) return UINT64_MAX;
  const std::vector<uint64_t> capacities = ListCapacities(totals);
  const uint64_t unit = FindMaxCountedCapacity(capacities, map.tolerated_failures);
  const double share =
      may_exceed_limits ? 1 : ComputeShareForUnit(capacities, unit, map.tolerated_failures, unit);
  return GetRepairableLimit(static_cast<uint64_t>(share * static_cast<double>(max_capacity)));
}

}  // namespace rostrum
