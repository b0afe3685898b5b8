#include "protocol/domain_capacities.h"

#include <algorithm>
#include <functional>

#include "base/errors.h"
#include "base/units.h"
#include "protocol/usable_capacity.h"

namespace rostrum {
namespace {

uint64_t GetResourceCapacity(const NodeCapacity& capacity, CapacityResource resource) {
  if (resource == CapacityResource::kDiskBytes) return capacity.disk_bytes;
  if (resource == CapacityResource::kCopyCount) return capacity.max_copy_count;
  return GetNodeCapacityBytes(capacity.ram_bytes, capacity.disk_bytes);
}

std::string DescribeResourceLimit(const ClusterMap& map, const NodeEntry& own_entry,
                                  CapacityResource resource) {
  const DomainCapacities totals =
      SumDomainCapacities(map, own_entry, resource, CountedNodes::kMembers);
  const std::vector<uint64_t> capacities = ListCapacities(totals);
  const uint64_t largest = std::ranges::max(capacities);
  const uint64_t max_counted = FindMaxCountedCapacity(capacities, map.tolerated_failures);
  if (max_counted >= largest - largest / 8) return "";
  for (const auto& [node, entry] : map.nodes) {
    if (entry.IsRemoved() || totals.at(entry.domain) != max_counted) continue;
    const std::string amount =
        resource == CapacityResource::kCopyCount
            ? fmt::format("{} copies (--max-copies)", max_counted)
            : fmt::format("{} ({})", FormatSize(max_counted),
                          resource == CapacityResource::kBytes ? "--ram and --disk" : "--disk");
    return fmt::format(
        "; the failure domain of node {:?} limits the space: repair may need it, so no domain "
        "counts as larger than its {}",
        entry.contact.name, amount);
  }
  return "";
}

}  // namespace

DomainCapacities SumDomainCapacities(const ClusterMap& map, const NodeEntry& own_entry,
                                     CapacityResource resource, CountedNodes counted_nodes) {
  DomainCapacities totals;
  for (const auto& [node, entry] : map.nodes) {
    const bool is_member = counted_nodes == CountedNodes::kMembers && !entry.IsRemoved();
    if (entry.state != NodeState::kUp && !is_member && &entry != &own_entry) continue;
    const bool is_known = entry.capacity != NodeCapacity();
    totals[entry.domain] +=
        GetResourceCapacity(is_known ? entry.capacity : own_entry.capacity, resource);
  }
  return totals;
}

std::vector<uint64_t> ListCapacities(const DomainCapacities& totals) {
  std::vector<uint64_t> capacities;
  capacities.reserve(totals.size());
  for (const auto& [domain, total] : totals) capacities.push_back(total);
  return capacities;
}

uint64_t FindMaxCountedCapacity(std::vector<uint64_t> capacities, uint32_t tolerated_failures) {
  std::erase(capacities, 0);
  if (capacities.empty()) return 0;
  std::ranges::sort(capacities, std::greater());
  return capacities[std::min(2 * size_t{tolerated_failures}, capacities.size() - 1)];
}

double GetLimitFraction(const ClusterMap& map, NodeId node, CapacityResource resource) {
  const NodeEntry* own_entry = map.FindNode(node);
  const uint64_t own_capacity = own_entry ? GetResourceCapacity(own_entry->capacity, resource) : 0;
  if (own_capacity == 0) return 0;
  const DomainCapacities members =
      SumDomainCapacities(map, *own_entry, resource, CountedNodes::kMembers);
  const uint64_t unit = FindMaxCountedCapacity(ListCapacities(members), map.tolerated_failures);
  const auto get_counted_part = [&](DomainId domain, uint64_t capacity) {
    const uint64_t total = members.at(domain);
    return static_cast<double>(capacity) *
           (total <= unit ? 1 : static_cast<double>(unit) / static_cast<double>(total));
  };
  double live_total = 0;
  for (const auto& [domain, capacity] :
       SumDomainCapacities(map, *own_entry, resource, CountedNodes::kUp)) {
    live_total += get_counted_part(domain, capacity);
  }
  return get_counted_part(own_entry->domain, own_capacity) / live_total;
}

std::string DescribeLimitingDomain(const ClusterMap& map, NodeId own_node, Durability durability) {
  const NodeEntry* own_entry = map.FindNode(own_node);
  if (own_entry == nullptr) return "";
  // With tolerated_failures = 0 the largest domain counts in full, so the result is empty.
  std::string clause = DescribeResourceLimit(map, *own_entry, CapacityResource::kBytes);
  if (clause.empty() && durability == Durability::kDisk)
    clause = DescribeResourceLimit(map, *own_entry, CapacityResource::kDiskBytes);
  if (clause.empty()) clause = DescribeResourceLimit(map, *own_entry, CapacityResource::kCopyCount);
  return clause;
}

}  // namespace rostrum
