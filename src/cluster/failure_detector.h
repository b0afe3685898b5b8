#pragma once

#include <boost/container/flat_map.hpp>
#include <cstddef>
#include <vector>

#include "cluster/membership_messages.h"

namespace rostrum {

// Decides from heartbeats which overlay neighbors to report. A link has failed if either direction
// has, so a one-way partition is detected on both sides.
class FailureDetector {
 public:
  struct Link {
    Incarnation incarnation{};
    TimePoint receive_deadline;
    TimePoint send_deadline = kNoDeadline;  // Set while the neighbor says that it receives nothing.
    bool has_failed = false;
    TimePoint next_report_time;
    Duration report_interval{};
    uint32_t divergence_count = 0;  // Consecutive heartbeats with another epoch or digest.
  };

  explicit FailureDetector(Duration suspicion_timeout) : suspicion_timeout_(suspicion_timeout) {}

  // Two consecutive heartbeats can be lost or late without a report.
  Duration GetHeartbeatInterval() const { return suspicion_timeout_ * 5 / 16; }

  // Multiplies the silence that causes a report, from the next heartbeat on.
  void SetTimeoutFactor(uint32_t factor) { report_timeout_ = factor * suspicion_timeout_; }

  // Keeps the state of the links whose neighbor has the same incarnation. Returns the other ones.
  std::vector<NodeId> SetNeighbors(const std::vector<NodeId>& neighbors, const ClusterMap& map,
                                   TimePoint now);

  // Returns the sender's link, or null if that process is not a neighbor.
  Link* RecordHeartbeat(const HeartbeatNotice& heartbeat, TimePoint now);

  // Returns the neighbors to report. The caller was due to run at `scheduled_time`; the delay is a
  // stall of this node, which does not count as silence of another.
  std::vector<NodeId> CheckLinks(TimePoint scheduled_time, TimePoint now);
  TimePoint GetNextCheckTime() const;

  const boost::container::flat_map<NodeId, Link>& links() const { return links_; }
  size_t CountFailedLinks() const;

 private:
  Duration suspicion_timeout_;
  Duration report_timeout_ = suspicion_timeout_;
  boost::container::flat_map<NodeId, Link> links_;
};

}  // namespace rostrum
