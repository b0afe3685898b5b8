#pragma once

#include <memory>
#include <vector>

#include "base/future.h"
#include "transfer/relay/piece_layout.h"
#include "transfer/relay/piece_timer.h"
#include "transfer/relay/relay.h"
#include "transfer/relay/swarm_peers.h"

namespace rostrum {

// One node's fetch of one object. While there are no more readers than holders, it fetches straight
// from the holders. With more readers it asks its peers for one piece at a time. A source grants
// only pieces that it has, so no transfer waits for another and there can be no cycle. If the
// other readers turn out not to exist, it changes to the holders, because a piece at a time costs
// two round trips each, has one connection per source, and takes no detour.
class SwarmFetch {
 public:
  SwarmFetch(Rpc& rpc, BulkTransfer& transfer, const SpaceSettings& settings,
             std::shared_ptr<Copy> copy, RelaySources sources, std::function<void()> on_piece);

  Task<Status> Run();
  // Reports a reader that has asked this node for a piece.
  void AddReader(NodeId reader);

 private:
  using Peer = SwarmPeers::Peer;

  // Returns early, with success, when the swarm starts.
  Task<Status> FetchFromHolders();
  // Returns early, with success, if `may_leave_swarm_` and this node is the only reader.
  Task<Status> FetchFromSwarm();
  Task<> RegisterWithTracker();
  Task<> RefreshPeers();

  Task<> DownloadPieces(uint32_t download_index);
  // These return whether to ask `peer` for the next piece too.
  Task<bool> RequestPiece(Peer& peer, bool& has_grant);
  Task<bool> TransferPiece(Peer& peer, PieceIndex piece);
  void RecordFailure(Peer& peer, const Status& error);

  Duration GetRetryInterval() const;
  bool IsSuppliedByRelays() const;
  bool IsOnlyReader() const;
  bool HasReceivedChunks() const;
  bool ShouldGiveUp() const;

  Rpc& rpc_;
  EventLoop& loop_;
  BulkTransfer& transfer_;
  const Duration silence_timeout_;
  const std::shared_ptr<Copy> copy_;
  const RelaySources sources_;
  const std::function<void()> on_piece_;
  const PieceLayout layout_;

  SwarmPeers peers_;
  uint32_t reader_count_ = 0;    // 0 until the tracker has answered.
  bool may_leave_swarm_ = true;  // Only once, since each change discards chunks in transit.
  std::vector<PieceIndex> needed_pieces_;  // Neither ready nor in transit.
  uint32_t transit_count_ = 0;
  TimePoint last_transit_time_;
  uint32_t relay_transit_count_ = 0;
  TimePoint last_relay_time_;
  PieceTimer timer_;
  Status holder_error_{ErrorCode::kUnavailable, "the object has no other holder"};
  Future<Status> holder_phase_outcome_;
  Future<Status> swarm_phase_outcome_;
};

}  // namespace rostrum
