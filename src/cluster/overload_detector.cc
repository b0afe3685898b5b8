#include "cluster/overload_detector.h"

#include <algorithm>

namespace rostrum {

void OverloadDetector::RecordFalseSuspicion(NodeId node, size_t node_count, TimePoint now) {
  const size_t min_count = std::max<size_t>(2, node_count / kNodesPerFalseSuspicion);
  // One burst has one cause, so it is at most half of the evidence.
  const size_t max_burst_count = min_count / 2;
  if (suspicions_.size() >= max_burst_count &&
      now < suspicions_[suspicions_.size() - max_burst_count].time + burst_duration_) {
    return;
  }
  std::erase_if(suspicions_, [&](const FalseSuspicion& earlier) {
    return earlier.node == node || now >= earlier.time + window_duration_;
  });
  suspicions_.push_back({node, now});
  if (suspicions_.size() >= min_count) end_time_ = now + overload_duration_;
}

}  // namespace rostrum
