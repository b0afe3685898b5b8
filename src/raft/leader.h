#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "raft/core_state.h"

namespace rostrum::raft {

// One term of leadership: replication, commitment, read-index, membership changes and transfer.
// Learners are soft state: the leader replicates to every node of the configuration and the
// placement, and counts only the members that the configuration names.
class Leader {
 public:
  // Appends `first_payload`, a no-op or the configuration that a recovery election produced.
  Leader(CoreState& state, Entry::Payload first_payload);

  LogIndex first_index() const { return first_index_; }
  // Until then, the commit index may lack entries of earlier terms, so the leader does not serve.
  bool HasCommittedOwnEntry() const { return log_.commit_index() >= first_index_; }

  // False during a transfer, and while `max_pending_bytes` are uncommitted.
  bool CanPropose() const;
  LogIndex Propose(Entry::Payload payload);

  // Returns the round of heartbeats that confirms leadership for a read that starts now.
  uint64_t RequestReadRound();
  uint64_t GetConfirmedReadRound() const;

  void HandleReply(MemberId sender, const AppendReply& reply);
  void HandleRejection(MemberId sender, const AppendRejection& rejection);
  // Sends a RemovalNotice if the group no longer needs the log of `node`.
  void NotifyIfRemoved(NodeId node);

  // Call it once per heartbeat interval. Returns false if this member must step down.
  bool Tick();
  // Acts on everything since the previous call, so that proposals and reads share messages.
  // With `may_defer`, it leaves out the voters that a majority does not need. Returns whether it
  // has deferred a message.
  bool Flush(bool may_defer);

  // Returns the members that need a snapshot. Call FinishSnapshot once for each; `index` is that of
  // the installed snapshot, or has no value if the transfer failed.
  std::vector<MemberId> TakeSnapshotRequests() { return std::exchange(snapshot_requests_, {}); }
  void FinishSnapshot(MemberId member, std::optional<LogIndex> index);
  // Call it when `member` has stored a part of a snapshot.
  void RecordSnapshotProgress(MemberId member);
  // Implements GroupStatus::stalled_nodes.
  std::vector<NodeId> ListStalledNodes() const;

  // Returns the last index that no responsive peer still needs.
  LogIndex GetReplicatedIndex() const;
  // True if `member` has restarted, or has reported a stale log.
  bool IsStale(MemberId member) const;

 private:
  enum class Mode : uint8_t { kProbe, kPipeline, kSnapshot };

  // A stale peer has caught up once it has the entry `index`, and `read_round` is confirmed. Both
  // follow its first reply, and so everything that its predecessors have acknowledged.
  struct CatchUpTarget {
    LogIndex index{};
    uint64_t read_round = 0;
    uint64_t next_notice_tick = 0;
  };

  struct Peer {
    MemberId id;  // `nonce` is 0 until the node replies.
    Mode mode = Mode::kProbe;
    LogIndex match_index{};
    LogIndex sent_index{};      // The `previous.index` of the next request.
    LogIndex window_index{};    // Entries after it, up to `sent_index`, are in flight.
    LogIndex progress_index{};  // The log's last index when `match_index` last advanced.
    uint64_t read_round = 0;
    uint64_t last_reply_tick = 0;
    uint64_t progress_tick = 0;  // When the peer last stored something, or had nothing to store.
    std::optional<CatchUpTarget> catch_up_target;  // Set while the peer's log is stale.
    bool has_current_log = false;
    bool can_lead = false;
    bool needs_heartbeat = true;
    bool is_deferred = false;
  };

  struct Transfer {
    MemberId target;
    uint64_t expiry_tick = 0;
    bool was_requested = false;
  };

  Peer MakePeer(MemberId id) const;
  const Peer* FindPeer(MemberId member) const;
  // Returns null for a node that is not replicated to.
  Peer* RecordReply(MemberId sender);
  bool IsReplicationTarget(NodeId node) const;
  bool IsResponsive(const Peer& peer) const;
  bool IsReady(const Peer& peer) const;
  bool HasResponsiveQuorum(const Configuration& configuration) const;
  bool IsConfigurationCommitted() const;

  void UpdatePeers();
  void AdvanceCommitIndex();
  void NotifyIfCaughtUp(Peer& peer);
  void AdvanceConfiguration();
  void StartTransfer();
  void AdvanceTransfer();
  void ChooseDeferredPeers();
  uint64_t GetWindowBytes(const Peer& peer) const;
  void Replicate(Peer& peer);
  void SendAppend(Peer& peer, uint64_t max_bytes);
  void RequestHeartbeats();

  CoreState& state_;
  EntryLog& log_;
  LogIndex first_index_;
  std::vector<Peer> peers_;
  std::vector<MemberId> snapshot_requests_;
  // Timeouts count ticks and not time, so a stall of this member's own loop does not expire them.
  uint64_t tick_count_ = 0;
  LogIndex catch_up_index_;   // A peer that has this entry lags by less than a heartbeat interval.
  LogIndex removal_index_{};  // Of the latest RemovalNotice.
  uint64_t read_round_ = 0;
  bool has_unsent_read_ = false;
  std::optional<Transfer> transfer_;
  uint64_t next_transfer_tick_ = 0;
};

}  // namespace rostrum::raft
