#include "cluster/domain_balance.h"

#include <algorithm>
#include <utility>

namespace rostrum {

void DomainBalance::RecordSharedObject(NodeId peer, uint64_t size) {
  constexpr uint64_t kMaxLagObjectCount = 8;
  const NodeEntry* entry = view_.map().FindNode(peer);
  if (entry == nullptr) return;
  if (std::exchange(counted_epoch_, view_.map().epoch) != view_.map().epoch) CountNodes();
  Domain& domain = domains_[entry->domain];
  const uint64_t added_bytes = size / std::max(domain.node_count, 1U);
  domain.shared_bytes = std::max(domain.shared_bytes, min_shared_bytes_) + added_bytes;
  if (domain.shared_bytes - min_shared_bytes_ > kMaxLagObjectCount * added_bytes) {
    min_shared_bytes_ += added_bytes;
  }
}

uint64_t DomainBalance::GetSharedBytes(DomainId domain) const {
  const auto entry = domains_.find(domain);
  return std::max(entry == domains_.end() ? 0 : entry->second.shared_bytes, min_shared_bytes_);
}

void DomainBalance::CountNodes() {
  for (auto& [id, domain] : domains_) domain.node_count = 0;
  for (const auto& [node, entry] : view_.map().nodes) {
    if (entry.state == NodeState::kUp) ++domains_[entry.domain].node_count;
  }
}

}  // namespace rostrum
