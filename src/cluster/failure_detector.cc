#include "cluster/failure_detector.h"

#include <algorithm>

namespace rostrum {

std::vector<NodeId> FailureDetector::SetNeighbors(const std::vector<NodeId>& neighbors,
                                                  const ClusterMap& map, TimePoint now) {
  const auto previous_links = std::exchange(links_, {});
  std::vector<NodeId> new_neighbors;
  for (const NodeId node : neighbors) {
    const Incarnation incarnation = map.FindNode(node)->incarnation;
    const auto previous = previous_links.find(node);
    if (previous != previous_links.end() && previous->second.incarnation == incarnation) {
      links_.insert(*previous);
    } else {
      // The neighbor first needs the map and a connection.
      links_[node] = {.incarnation = incarnation, .receive_deadline = now + 2 * report_timeout_};
      new_neighbors.push_back(node);
    }
  }
  return new_neighbors;
}

FailureDetector::Link* FailureDetector::RecordHeartbeat(const HeartbeatNotice& heartbeat,
                                                        TimePoint now) {
  const auto entry = links_.find(heartbeat.sender);
  if (entry == links_.end() || entry->second.incarnation != heartbeat.incarnation) return nullptr;
  Link& link = entry->second;
  link.receive_deadline = now + report_timeout_;
  if (heartbeat.is_receiving) {
    link.send_deadline = kNoDeadline;
    link.has_failed = false;
  } else {
    link.send_deadline = std::min(link.send_deadline, now + report_timeout_);
  }
  return &link;
}

std::vector<NodeId> FailureDetector::CheckLinks(TimePoint scheduled_time, TimePoint now) {
  const Duration stall_duration = now - scheduled_time;
  const Duration min_stall_duration = suspicion_timeout_ / 16;
  std::vector<NodeId> silent_neighbors;
  for (auto& [node, link] : links_) {
    if (!link.has_failed && stall_duration >= min_stall_duration) {
      // The margin lets the loop read the heartbeats that arrived during the stall.
      for (TimePoint* deadline : {&link.receive_deadline, &link.send_deadline}) {
        const TimePoint extended = std::clamp(AddTimeout(*deadline, stall_duration),
                                              now + min_stall_duration, now + report_timeout_);
        *deadline = std::max(*deadline, extended);
      }
    }
    if (now < std::min(link.receive_deadline, link.send_deadline)) continue;
    if (link.has_failed && now < link.next_report_time) continue;
    // A report is repeated in case the neighbor failed just after a refutation. The interval grows,
    // because a neighbor behind one broken link refutes every report.
    link.report_interval = link.has_failed
                               ? std::min(2 * link.report_interval, 64 * suspicion_timeout_)
                               : suspicion_timeout_;
    link.next_report_time = now + link.report_interval;
    link.has_failed = true;
    silent_neighbors.push_back(node);
  }
  return silent_neighbors;
}

TimePoint FailureDetector::GetNextCheckTime() const {
  TimePoint check_time = kNoDeadline;
  for (const auto& [node, link] : links_) {
    if (!link.has_failed)
      check_time = std::min({check_time, link.receive_deadline, link.send_deadline});
  }
  return check_time;
}

size_t FailureDetector::CountFailedLinks() const {
  return std::ranges::count_if(links_, [](const auto& entry) { return entry.second.has_failed; });
}

}  // namespace rostrum
