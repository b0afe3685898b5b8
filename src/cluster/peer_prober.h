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

// Detects the silence of a peer that a request waits for, in about a tenth of the time that
// heartbeats need. It probes only the peers that a WatchPeerNotice names, so it costs an idle node
// nothing. It runs on the control plane's loop.
//
// A peer is reported only if a *witness*, one of this node's neighbors, cannot reach it either. A
// full inbound link delays every probe, but not what its node sends. So a node that receives
// transfers sends notices to two of its own neighbors, its *listeners*, and a watcher asks those
// too. See journal/failure-pause.md and journal/first-burst.md.
class PeerProber {
 public:
  using SilenceHandler = std::function<void(NodeId peer)>;

  PeerProber(Rpc& rpc, const ClusterView& view, const FailureDetector& detector,
             SilenceHandler on_silence);

  // Lengthens the timeout for every peer for a while, because this node was late by `delay`.
  void RecordLocalDelay(Duration delay);
  // Raises the timeout for `peer` to its maximum, which suspends its probes until that has halved.
  // Every node sees a refutation, so one false suspicion causes no further ones of that peer.
  void RecordFalseSuspicion(NodeId peer) { RaisePeerTimeout(peer, suspicion_timeout_); }
  // No peer is probed before `end_time`.
  void SuspendUntil(TimePoint end_time) { suspension_end_time_ = end_time; }

 private:
  // A timeout that decays from its last peak.
  struct Backoff {
    Duration peak_timeout{};
    TimePoint peak_time;

    Duration GetTimeout(TimePoint now) const;
    void RaiseTimeout(Duration timeout, TimePoint now);
  };

  Duration ScaleDelay(Duration delay) const;
  void RecordReplyDelay(NodeId peer, Duration delay);
  void RaisePeerTimeout(NodeId peer, Duration timeout);
  Duration GetTimeout(NodeId peer) const;
  bool ShouldProbe(NodeId peer) const;
  Task<> ProbeWhileWatched(NodeId peer);
  // Returns the delay that the peer requests before the next probe, or no value without a reply.
  Task<std::optional<Duration>> SendProbe(NodeId peer);
  Task<> AskWitnesses(NodeId peer);
  Task<> AskWitness(NodeId peer, NodeId witness, Future<bool> verdict);
  Task<> AskListener(NodeId peer, NodeId listener, Future<bool> reply);

  void HandleWatchPeer(const WatchPeerNotice& notice);
  void HandlePeerMessage(const PeerMessageNotice& notice);
  void HandleInboundTransfer(const InboundTransferNotice& notice);
  Task<Result<bool>> HandleAwaitPeerMessage(AwaitPeerMessageRequest request);
  Result<Duration> HandlePeerProbe(PeerProbeRequest request);
  Task<Result<bool>> HandleConfirmSilence(ConfirmSilenceRequest request);

  Rpc& rpc_;
  EventLoop& loop_;
  const ClusterView& view_;
  const FailureDetector& detector_;
  const SilenceHandler on_silence_;
  const Duration suspicion_timeout_;
  const Duration probe_interval_ = suspicion_timeout_ / 40;

  std::set<NodeId>
      responsive_peers_;  // The watched peers that have sent a message since their probe.
  std::map<NodeId, Future<bool>> awaited_messages_;  // By sender, for watchers on other nodes.
  std::map<NodeId, TimePoint> watch_end_times_;
  TimePoint last_slot_time_;  // Of the probes that this node has scheduled for its own watchers.
  const Duration min_timeout_ = suspicion_timeout_ / 10;
  Backoff common_backoff_;  // Applies to every peer.
  std::map<NodeId, Backoff> peer_backoffs_;
  // The peer with the latest of the recent replies, and the timeout that this reply requires.
  NodeId slowest_peer_{};
  Backoff slowest_backoff_;
  TimePoint suspension_end_time_ = TimePoint::min();
  TaskGroup tasks_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
