#include "protocol/usable_capacity.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>

#include "protocol/cluster_map.h"

namespace rostrum {
namespace {

using ResourceGetter = uint64_t (*)(const NodeCapacity&);

double GetUsableShare(const ClusterMap& map, const NodeEntry& own_entry,
                      ResourceGetter get_resource) {
  const auto compute_share = [&](bool includes_absent_nodes) {
    boost::unordered_flat_map<DomainId, uint64_t> totals;
    for (const auto& [node, entry] : map.nodes) {
      const bool is_member = includes_absent_nodes && !entry.was_drained && !entry.was_abandoned;
      if (entry.state != NodeState::kUp && !is_member && &entry != &own_entry) continue;
      const bool is_known = entry.capacity != NodeCapacity();
      totals[entry.domain] += get_resource(is_known ? entry.capacity : own_entry.capacity);
    }
    std::vector<uint64_t> capacities;
    capacities.reserve(totals.size());
    for (const auto& [domain, total] : totals) capacities.push_back(total);
    return ComputeUsableShare(std::move(capacities), totals[own_entry.domain],
                              map.tolerated_failures);
  };
  return std::min(compute_share(false), compute_share(true));
}

}  // namespace

// A version's holders and the failed domains are at most 2f domains, and repair needs one more.
double ComputeUsableShare(std::vector<uint64_t> domain_capacities, uint64_t own_capacity,
                          uint32_t tolerated_failures) {
  constexpr double kRepairableShare = 15.0 / 16;
  if (tolerated_failures == 0) return 1;
  if (own_capacity == 0) return 0;
  std::erase(domain_capacities, 0);
  std::ranges::sort(domain_capacities, std::greater());
  const size_t min_domain_count = 2 * size_t{tolerated_failures} + 1;
  // What a domain has beyond this cannot be replaced by the others.
  const uint64_t unit = domain_capacities[std::min(min_domain_count, domain_capacities.size()) - 1];
  const auto to_units = [unit](uint64_t capacity) {
    return static_cast<double>(std::min(capacity, unit)) / static_cast<double>(unit);
  };
  double total = 0;
  for (const uint64_t capacity : domain_capacities) total += to_units(capacity);
  total = std::max(total, static_cast<double>(min_domain_count));

  const double failure_count = tolerated_failures;
  // Either the domains that lack a version can take all that the failed ones held, or one of them
  // can hold a replica of every version.
  const double share =
      std::max((total - 2 * failure_count) / (total - failure_count), (failure_count + 1) / total);
  return kRepairableShare * share * static_cast<double>(std::min(own_capacity, unit)) /
         static_cast<double>(own_capacity);
}

UsableShares GetUsableShares(const ClusterMap& map, NodeId node) {
  const NodeEntry* entry = map.FindNode(node);
  if (entry == nullptr || entry->capacity == NodeCapacity()) return {};
  const auto get_bytes = [](const NodeCapacity& capacity) {
    return GetNodeCapacityBytes(capacity.ram_bytes, capacity.disk_bytes);
  };
  const auto get_disk_bytes = [](const NodeCapacity& capacity) { return capacity.disk_bytes; };
  const auto get_copy_count = [](const NodeCapacity& capacity) { return capacity.max_copy_count; };
  return {GetUsableShare(map, *entry, get_bytes), GetUsableShare(map, *entry, get_disk_bytes),
          GetUsableShare(map, *entry, get_copy_count)};
}

}  // namespace rostrum
