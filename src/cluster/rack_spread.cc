#include "cluster/rack_spread.h"

#include <algorithm>
#include <map>
#include <utility>

namespace rostrum {

bool RackSpread::IsActive() {
  const ClusterMap& map = view_.map();
  if (map.failure_domain == FailureDomain::kRack) return false;
  if (std::exchange(counted_epoch_, map.epoch) != map.epoch) rack_count_ = CountUsableRacks();
  return rack_count_ >= 2;
}

RackSpread::RackList RackSpread::ListAvoidedRacks(const NodeList& holders) {
  if (!IsActive()) return {};
  const ClusterMap& map = view_.map();
  RackList racks;
  for (const NodeId holder : holders) {
    const NodeEntry* entry = map.FindNode(holder);
    if (entry != nullptr && IsOutsideRacks(holder, racks)) racks.push_back(entry->contact.rack);
  }
  if (racks.size() >= rack_count_) racks.clear();
  return racks;
}

bool RackSpread::IsOutsideRacks(NodeId node, const RackList& racks) const {
  if (racks.empty()) return true;
  const NodeEntry* entry = view_.map().FindNode(node);
  return entry != nullptr && std::ranges::count(racks, std::string_view(entry->contact.rack)) == 0;
}

size_t RackSpread::CountUsableRacks() const {
  // Beyond this ratio, a replica of everything would overload the nodes outside the largest rack.
  constexpr size_t kMaxImbalance = 4;
  std::map<std::string_view, size_t> rack_sizes;
  size_t node_count = 0;
  size_t max_rack_size = 0;
  for (const auto& [node, entry] : view_.map().nodes) {
    if (entry.state != NodeState::kUp) continue;
    ++node_count;
    max_rack_size = std::max(max_rack_size, ++rack_sizes[entry.contact.rack]);
  }
  return max_rack_size > kMaxImbalance * (node_count - max_rack_size) ? 1 : rack_sizes.size();
}

}  // namespace rostrum
