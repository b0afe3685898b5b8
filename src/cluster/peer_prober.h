#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/future.h"
#include "cluster/failure_detector.h"
#include "cluster/peer_probe_messages.h"
#include "net/rpc.h"

namespace rostrum {

// Detects the silence of a peer that a request waits for in about a tenth of the time that
// heartbeats need. It probes only the peers that a WatchPeerNotice names, so it costs an idle node
// nothing. A peer is reported only if a witness, one of this node's neighbors, cannot reach it
// either. It runs on the control plane's loop. See journal/failure-pause.md.
class PeerProber {
 public:
  using SilenceHandler = std::function<void(NodeId peer)>;

  PeerProber(Rpc& rpc, const ClusterView& view, const FailureDetector& detector,
             SilenceHandler on_silence);

  // Lengthens the timeout for a while if a live node, this one included, was late by `delay`.
  void RecordDelay(Duration delay);
  // Raises it to its maximum, which suspends the probes until it has halved. Every node sees a
  // refutation, so one false suspicion causes no further ones.
  void RecordFalseSuspicion() { RecordDelay(suspicion_timeout_); }

 private:
  Duration GetTimeout() const;
  bool ShouldProbe(NodeId peer) const;
  Task<> ProbeWhileWatched(NodeId peer);
  // Returns the delay that the peer requests before the next probe, or no value without a reply.
  Task<std::optional<Duration>> SendProbe(NodeId peer);
  Task<> AskWitnesses(NodeId peer);
  Task<> AskWitness(NodeId peer, NodeId witness, Future<bool> verdict);

  void HandleWatchPeer(const WatchPeerNotice& notice);
  Result<Duration> HandlePeerProbe(PeerProbeRequest request);
  Task<Result<bool>> HandleConfirmSilence(ConfirmSilenceRequest request);

  Rpc& rpc_;
  EventLoop& loop_;
  const ClusterView& view_;
  const FailureDetector& detector_;
  const SilenceHandler on_silence_;
  const Duration suspicion_timeout_;
  const Duration probe_interval_ = suspicion_timeout_ / 40;

  std::set<NodeId> heard_peers_;  // The watched peers that have sent a message since their probe.
  std::map<NodeId, TimePoint> watch_end_times_;
  TimePoint last_slot_time_;  // Of the probes that this node has scheduled for its own watchers.
  Duration peak_timeout_{};
  TimePoint peak_time_;
  TaskGroup tasks_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
