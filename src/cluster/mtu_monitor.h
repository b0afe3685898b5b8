#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/cluster_view.h"
#include "net/node_network.h"

namespace rostrum {

struct MtuProbeReply {
  Bytes padding;  // That of the request.
  // Since the receiver's own latest padded probe that was answered.
  std::optional<Duration> time_since_success;
};

struct MtuProbeRequest {
  static constexpr MessageType kType{Plane::kData, "MtuProbe"};
  using Reply = MtuProbeReply;

  Bytes padding;
};

// Quarantines the local node while its network port drops large packets, so that the other nodes
// replace it like a failed one. Heartbeats are small and still pass, so the node would otherwise
// keep its roles although it can move no data. It runs on the data plane's loop. See
// docs/membership.md.
class MtuMonitor {
 public:
  MtuMonitor(NodeNetwork& network, ClusterView& view);

  // Call it on other evidence of the fault. The quarantine lasts while the probes confirm it.
  void StartQuarantine();

 private:
  // Of the results for several peers, the last in this order counts.
  enum class ProbeResult : uint8_t {
    kUnreachable,
    kDropped,          // The peer answered a small probe, and then not a padded one.
    kDroppedOnlyHere,  // Likewise, although the peer's own padded probes are answered.
    kAnswered,
  };

  Task<> RunProbes(Duration initial_delay);
  std::vector<NodeId> SelectPeers() const;
  // Evidence from before `fault_time` does not show that the peer's link works.
  Task<ProbeResult> ProbePeer(NodeId peer, TimePoint fault_time);
  void SetQuarantined(bool is_quarantined);
  Result<MtuProbeReply> HandleProbe(MtuProbeRequest request);

  NodeNetwork& network_;
  Rpc& rpc_;
  EventLoop& loop_;
  ClusterView& view_;
  const Duration probe_interval_;
  const Duration probe_timeout_ = probe_interval_ / 2;
  std::optional<NodeId> working_peer_;
  std::optional<TimePoint> success_time_;
  TimePoint confirmation_deadline_ = TimePoint::min();  // After StartQuarantine.
  TaskGroup task_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
