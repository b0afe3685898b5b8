#pragma once

#include <algorithm>
#include <map>
#include <mutex>
#include <vector>

#include "base/clock.h"
#include "protocol/contact.h"

namespace rostrum::client {

// The nodes from which a download has stalled. The client's own path to one may be cut, so no other
// node suspects it, and each object would wait for it again. Thread-safe.
class StalledNodes {
 public:
  void RecordStall(NodeId node, TimePoint expiry_time) {
    const std::lock_guard lock(mutex_);
    expiry_times_[node] = expiry_time;
  }

  // Moves the nodes whose stall has not expired to the end, and otherwise keeps the order.
  std::vector<NodeContact> OrderNodes(std::vector<NodeContact> nodes, TimePoint now) {
    const std::lock_guard lock(mutex_);
    std::erase_if(expiry_times_, [now](const auto& entry) { return entry.second <= now; });
    std::ranges::stable_partition(
        nodes, [this](const NodeContact& node) { return !expiry_times_.contains(node.GetId()); });
    return nodes;
  }

 private:
  std::mutex mutex_;
  std::map<NodeId, TimePoint> expiry_times_;
};

}  // namespace rostrum::client
