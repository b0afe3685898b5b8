#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <list>
#include <optional>
#include <vector>

#include "cluster/cluster_view.h"
#include "node/link/link_tunables.h"
#include "node/link/probe_flow.h"
#include "transfer/chunk_fetcher.h"

namespace rostrum {

// Each side tells the other how many bytes per second it believes a healthy link to carry, or 0.
struct ExchangeReferenceRateRequest {
  static constexpr MessageType kType{Plane::kData, "ExchangeReferenceRate"};
  using Reply = uint64_t;

  uint64_t bytes_per_second = 0;
};

// Returns the bytes per second at which the receiver gets a ProbeFlow from `source`.
struct MeasureFlowRequest {
  static constexpr MessageType kType{Plane::kData, "MeasureStream"};
  using Reply = uint64_t;

  NodeId source{};
  uint64_t max_bytes = 0;
};

// Finds out whether the local node's link is much slower than others. Slow transfers only start a
// self-test: the node requests further flows from three *helpers*, and is degraded if its link
// still carries a fraction of what the helpers get from the same sources at the same time. It runs
// on the data plane's loop. See docs/membership.md.
class LinkMonitor {
 public:
  // `probe_rpc` has connections of its own. `on_packet_size_fault` runs if only small messages
  // arrive, although the helpers exchange large ones.
  LinkMonitor(Rpc& rpc, Rpc& probe_rpc, const ClusterView& view, TransferResources& transfers,
              std::function<void()> on_packet_size_fault, const LinkTunables& tunables = {});

 private:
  struct LinkBytes {
    uint64_t received = 0;
    uint64_t sent = 0;

    // Of the busier direction.
    double CountBytesSince(const LinkBytes& start) const {
      return static_cast<double>(std::max(received - start.received, sent - start.sent));
    }
  };

  // The start of the period in which one direction has been busy at a low rate.
  struct LatePeriod {
    TimePoint start_time;
    uint64_t start_bytes = 0;
  };

  struct Measurement {
    bool has_reached_rate = false;       // The other fields are set only if this is false.
    double bytes_per_second = 0;         // Of the busier direction, in the time that the loop ran.
    double helper_bytes_per_second = 0;  // The best one, or 0 if this node's loop was stalled.

    bool IsBelowShare(double share) const {
      return !has_reached_rate && bytes_per_second < share * helper_bytes_per_second;
    }
  };

  // The node that measures a flow, and the flow's source.
  using ControlPaths = std::vector<std::pair<NodeId, NodeId>>;

  Task<> WatchTransfers();
  Duration UpdateLatePeriod(const LinkScheduler::Load& load, double rate_share,
                            LatePeriod& period) const;
  // Returns how much longer the link must be slow before a rate test. Passed tests count until it
  // has not been slow for `evidence_lifetime`.
  Duration UpdateTestDelay(bool is_slow);
  double CountTokens() const;
  void TakeToken();

  Task<> MaintainHelpers();
  std::vector<NodeId> SelectHelpers(uint64_t seed) const;
  Task<bool> ContactHelper(NodeId helper);
  void RecordPeerRate(uint64_t bytes_per_second);
  double GetReferenceRate() const;

  Task<> RunSelfTest(bool tests_rate);
  // These return the evidence if the link is degraded.
  Task<std::optional<Measurement>> TestRate(std::list<ProbeFlow>& flows);
  Task<std::optional<Measurement>> ConfirmPacketLoss();
  // Returns whether a ping to each helper is late.
  Task<bool> DetectPacketLoss();
  Task<bool> HasLatePing(NodeId helper);
  Task<> CheckPacketSize(const std::list<ProbeFlow>& flows, uint64_t start_bytes);
  Task<> AwaitRecovery(double former_helper_rate);
  // Returns the helpers, beginning with a random one.
  std::vector<NodeId> RotateHelpers() const;
  // MeasureLink from all `helpers` but the first, each of which also sends to the previous one.
  Task<Measurement> CompareWithHelpers(std::list<ProbeFlow>& flows,
                                       const std::vector<NodeId>& helpers, double reference_rate,
                                       double rate_share);

  // Adds a flow from each source to `flows`. Returns as soon as the link has carried
  // `rate_share` of `reference_rate`. Otherwise it runs for `duration`, and until a helper has
  // shown that the link is below that share, or all have replied.
  Task<Measurement> MeasureLink(std::list<ProbeFlow>& flows, std::vector<NodeId> sources,
                                ControlPaths controls, Duration duration, double reference_rate,
                                double rate_share);
  Task<> MeasureControlPath(NodeId helper, MeasureFlowRequest request, double& max_rate);
  LinkBytes CountLinkBytes() const;
  void RecordReceivedPadding(uint64_t byte_count);

  Result<Bytes> HandlePadding(PaddingRequest request);
  Task<Result<uint64_t>> HandleMeasureFlow(MeasureFlowRequest request);

  Rpc& rpc_;
  Rpc& probe_rpc_;
  EventLoop& loop_;
  const ClusterView& view_;
  TransferResources& transfers_;
  const std::function<void()> on_packet_size_fault_;
  const LinkTunables tunables_;

  TimePoint activity_end_time_ = TimePoint::min();  // An idle node has no helpers.
  std::vector<NodeId> helpers_;                     // Both connections to each are open.
  double peer_reference_rate_ = 0;
  TimePoint peer_reference_expiry_time_ = TimePoint::min();
  // Transfers within a host or a zone overstate what a probe can reach.
  double max_reference_rate_ = 0;
  TimePoint max_reference_expiry_time_ = TimePoint::min();
  uint32_t passed_test_count_ = 0;
  TimePoint passed_tests_expiry_time_ = TimePoint::min();
  TimePoint full_token_time_;  // When the node has `max_token_count` again.
  LinkBytes padding_bytes_;    // Includes the tests of other nodes.
  TimePoint padding_time_;     // When that last grew.
  TaskGroup helper_task_;
  TaskGroup task_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
