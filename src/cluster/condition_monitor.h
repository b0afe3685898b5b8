#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <functional>
#include <optional>

#include "base/future.h"
#include "cluster/condition_messages.h"
#include "cluster/condition_tunables.h"
#include "cluster/failure_detector.h"
#include "net/rpc.h"

namespace rostrum {

// Assesses the local node from the timing of its heartbeats, so a healthy node pays nothing. Late
// timers only start a self-test: the node is degraded if it stalls much more than its neighbors do
// at the same time. It runs on the control plane's loop. See journal/degraded-nodes.md.
class ConditionMonitor {
 public:
  ConditionMonitor(Rpc& rpc, const ClusterView& view, const FailureDetector& detector,
                   std::function<void()> on_degradation_change,
                   const ConditionTunables& tunables = {});

  // Call it once per heartbeat interval, whose timer was late by `delay`.
  void RecordTick(Duration delay);
  // Requires a neighbor's heartbeat.
  void RecordHeartbeat(const HeartbeatNotice& heartbeat);
  void StampHeartbeat(NodeId receiver, HeartbeatNotice& heartbeat) const;
  NodeCondition GetAnnouncedCondition() const;

 private:
  struct LinkTiming {
    Incarnation incarnation{};
    Duration clock_offset{};  // The neighbor's `send_time`, less this node's time of receipt.
    uint8_t late_ticks = 0;   // One bit for each recent tick, set if a round trip was late in it.
  };

  struct Stalls {
    uint8_t percent = 0;
    uint32_t count = 0;
  };

  NodeCondition GetCondition() const;
  Task<> SampleTimerDelay();
  Task<> RunSelfTest();
  Task<> AwaitRecovery();
  bool IsStalling(const Stalls& stalls) const;
  bool MayDegrade() const;
  // Returns the share that most neighbors do not exceed. One that does not answer counts as
  // `silent_percent`.
  Task<std::optional<uint8_t>> MeasureNeighbors(uint8_t silent_percent);
  Task<Stalls> MeasureStalls();
  Task<Result<uint8_t>> HandleMeasureStalls(MeasureStallsRequest request);

  Rpc& rpc_;
  EventLoop& loop_;
  const ClusterView& view_;
  const FailureDetector& detector_;
  const std::function<void()> on_degradation_change_;
  const ConditionTunables tunables_;
  uint8_t stalled_ticks_ = 0;  // One bit for each recent tick.
  // A leader has one more timer between two ticks. Its delay counts for the next tick.
  double sample_phase_ = 0;
  Duration sample_delay_{};
  boost::container::flat_map<NodeId, LinkTiming> links_;
  NodeCondition degradation_;  // Has only the evidence of a degradation.
  TimePoint congestion_end_time_ = TimePoint::min();
  TimePoint ranks_start_time_;
  TimePoint ranks_end_time_ = TimePoint::min();
  TaskGroup sampler_;
  TaskGroup self_test_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
