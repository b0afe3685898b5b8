#include "raft/leader.h"

#include <algorithm>
#include <tuple>

#include "raft/quorum.h"
#include "raft/reconfiguration.h"

namespace rostrum::raft {
namespace {

constexpr uint64_t kResponseTimeoutTicks = kHeartbeatsPerElectionTimeout + 1;
constexpr uint64_t kTransferTimeoutTicks = 2;
// A transfer delays proposals, so a failed one is not repeated soon.
constexpr uint64_t kTransferRetryTicks = 20;
constexpr uint64_t kStallTimeoutTicks = 100;

}  // namespace

Leader::Leader(CoreState& state, Entry::Payload first_payload)
    : state_(state),
      log_(state.log),
      first_index_(log_.GetLastIndex() + 1),
      catch_up_index_(first_index_) {
  // Voters nearly always have the whole log, so the first entry is sent without a probe.
  UpdatePeers();
  for (Peer& peer : peers_) peer.mode = Mode::kPipeline;
  Propose(std::move(first_payload));
}

bool Leader::CanPropose() const {
  return !transfer_ && log_.CountBytes(log_.commit_index(), log_.GetLastIndex()) <
                           state_.options.max_pending_bytes;
}

LogIndex Leader::Propose(Entry::Payload payload) {
  log_.Append({state_.hard_state.term, std::move(payload)});
  return log_.GetLastIndex();
}

uint64_t Leader::RequestReadRound() {
  has_unsent_read_ = true;
  return read_round_ + 1;
}

uint64_t Leader::GetConfirmedReadRound() const {
  return GetQuorumValue(log_.GetConfiguration(), state_.options.tolerated_failures,
                        [this](MemberId voter) -> uint64_t {
                          if (voter == state_.self) return read_round_;
                          const Peer* peer = FindPeer(voter);
                          return peer == nullptr ? 0 : peer->read_round;
                        });
}

void Leader::HandleReply(MemberId sender, const AppendReply& reply) {
  Peer* peer = RecordReply(sender);
  if (peer == nullptr || reply.match_index > log_.GetLastIndex()) return;
  peer->can_lead = reply.can_lead;
  peer->has_current_log |= !reply.is_stale;
  if (peer->has_current_log) {
    peer->catch_up_target.reset();
  } else if (!peer->catch_up_target) {
    peer->catch_up_target = CatchUpTarget{log_.GetLastIndex(), RequestReadRound()};
  }
  peer->read_round = std::max(peer->read_round, reply.read_round);
  if (reply.match_index > peer->match_index || peer->mode == Mode::kProbe) {
    peer->progress_index = log_.GetLastIndex();
  }
  if (reply.match_index > peer->match_index) peer->progress_tick = tick_count_;
  peer->match_index = std::max(peer->match_index, reply.match_index);
  peer->sent_index = std::max(peer->sent_index, peer->match_index);
  if (peer->mode == Mode::kProbe) {
    peer->mode = Mode::kPipeline;
    peer->window_index = peer->sent_index;
  }
  peer->window_index = std::max(peer->window_index, peer->match_index);
}

void Leader::HandleRejection(MemberId sender, const AppendRejection& rejection) {
  Peer* peer = RecordReply(sender);
  if (peer == nullptr || peer->mode == Mode::kSnapshot) return;
  const bool is_stale = peer->mode == Mode::kProbe ? rejection.rejected_index != peer->sent_index
                                                   : rejection.rejected_index <= peer->match_index;
  if (is_stale) return;
  peer->mode = Mode::kProbe;
  peer->sent_index = std::max(peer->match_index, log_.FindLastPossibleMatch(rejection.hint));
  peer->needs_heartbeat = true;
}

void Leader::NotifyIfRemoved(NodeId node) {
  if (!IsConfigurationCommitted() || !log_.GetConfiguration().IsStable()) return;
  if (IsReplicationTarget(node)) return;
  removal_index_ = log_.commit_index();
  state_.Send({node}, RemovalNotice{log_.GetPosition(removal_index_)});
}

bool Leader::Tick() {
  ++tick_count_;
  catch_up_index_ = std::max(first_index_, log_.commit_index());
  RequestHeartbeats();
  for (Peer& peer : peers_) {
    if (peer.match_index == log_.GetLastIndex() && IsResponsive(peer)) {
      peer.progress_tick = tick_count_;
    }
  }
  if (transfer_ && tick_count_ >= transfer_->expiry_tick) {
    transfer_.reset();
    next_transfer_tick_ = tick_count_ + kTransferRetryTicks;
  }
  // Followers can commit without this member, so a stalled local disk needs its own limit.
  if (log_.CountBytes(log_.durable_index(), log_.commit_index()) >
      state_.options.max_pending_bytes) {
    return false;
  }
  return tick_count_ < kResponseTimeoutTicks * state_.placement.timeout_factor ||
         HasResponsiveQuorum(log_.GetConfiguration());
}

bool Leader::Flush(bool may_defer) {
  AdvanceCommitIndex();
  UpdatePeers();
  AdvanceConfiguration();
  if (std::exchange(has_unsent_read_, false)) {
    ++read_round_;
    RequestHeartbeats();
  }
  may_defer =
      may_defer && !transfer_ && IsConfigurationCommitted() && log_.GetConfiguration().IsStable();
  if (may_defer) ChooseDeferredPeers();
  bool has_deferred = false;
  for (Peer& peer : peers_) {
    NotifyIfCaughtUp(peer);
    if (may_defer && peer.is_deferred && peer.mode == Mode::kPipeline) {
      has_deferred |= peer.needs_heartbeat || peer.sent_index < log_.GetLastIndex();
    } else {
      Replicate(peer);
    }
  }
  AdvanceTransfer();
  return has_deferred;
}

void Leader::FinishSnapshot(MemberId member, std::optional<LogIndex> index) {
  const auto peer = std::ranges::find(peers_, member, &Peer::id);
  if (peer == peers_.end() || peer->mode != Mode::kSnapshot) return;
  peer->mode = Mode::kProbe;
  // After a failure, the next transfer starts when the peer rejects the next regular heartbeat.
  peer->sent_index = index.value_or(log_.GetLastIndex());
  peer->needs_heartbeat = index.has_value();
}

void Leader::RecordSnapshotProgress(MemberId member) {
  const auto peer = std::ranges::find(peers_, member, &Peer::id);
  if (peer != peers_.end()) peer->progress_tick = tick_count_;
}

std::vector<NodeId> Leader::ListStalledNodes() const {
  std::vector<NodeId> nodes;
  for (const Peer& peer : peers_) {
    if (tick_count_ - peer.progress_tick >= kStallTimeoutTicks) nodes.push_back(peer.id.node);
  }
  return nodes;
}

LogIndex Leader::GetReplicatedIndex() const {
  LogIndex index = log_.GetLastIndex();
  for (const Peer& peer : peers_) {
    if (IsResponsive(peer)) index = std::min(index, peer.match_index);
  }
  return index;
}

bool Leader::IsStale(MemberId member) const {
  if (const Peer* peer = FindPeer(member)) return peer->catch_up_target.has_value();
  const auto is_successor = [&](MemberId other) {
    return other.node == member.node && other.nonce != 0 && other != member;
  };
  return is_successor(state_.self) || std::ranges::any_of(peers_, is_successor, &Peer::id);
}

Leader::Peer Leader::MakePeer(MemberId id) const {
  return {.id = id,
          .sent_index = log_.GetLastIndex(),
          .window_index = log_.GetLastIndex(),
          .progress_tick = tick_count_};
}

const Leader::Peer* Leader::FindPeer(MemberId member) const {
  const auto peer = std::ranges::find(peers_, member, &Peer::id);
  return peer == peers_.end() ? nullptr : &*peer;
}

Leader::Peer* Leader::RecordReply(MemberId sender) {
  const auto peer =
      std::ranges::find(peers_, sender.node, [](const Peer& other) { return other.id.node; });
  if (peer == peers_.end()) return nullptr;
  // Nothing that the node's previous member acknowledged holds for this one.
  if (peer->id.nonce != 0 && peer->id != sender) *peer = MakePeer(sender);
  peer->id = sender;
  peer->last_reply_tick = tick_count_;
  return &*peer;
}

bool Leader::IsReplicationTarget(NodeId node) const {
  const Configuration& configuration = log_.GetConfiguration();
  return FindMember(configuration.voters, node) != nullptr ||
         FindMember(configuration.previous_voters, node) != nullptr ||
         state_.placement.Contains(node);
}

bool Leader::IsResponsive(const Peer& peer) const {
  return peer.id.nonce != 0 && tick_count_ - peer.last_reply_tick <
                                   kResponseTimeoutTicks * state_.placement.timeout_factor;
}

bool Leader::IsReady(const Peer& peer) const {
  return peer.can_lead && peer.has_current_log && tick_count_ - peer.last_reply_tick <= 1 &&
         peer.match_index >= catch_up_index_;
}

bool Leader::HasResponsiveQuorum(const Configuration& configuration) const {
  return GetQuorumValue(configuration, state_.options.tolerated_failures, [this](MemberId voter) {
    const Peer* peer = FindPeer(voter);
    return voter == state_.self || (peer != nullptr && IsResponsive(*peer));
  });
}

bool Leader::IsConfigurationCommitted() const {
  return HasCommittedOwnEntry() && log_.commit_index() >= log_.GetConfigurationIndex();
}

void Leader::UpdatePeers() {
  const auto add_peer = [this](NodeId node) {
    const auto is_on_node = [node](const Peer& peer) { return peer.id.node == node; };
    if (node == state_.self.node || std::ranges::any_of(peers_, is_on_node)) return;
    peers_.push_back(MakePeer({node}));
  };
  for (const MemberId& voter : log_.GetConfiguration().voters) add_peer(voter.node);
  for (const MemberId& voter : log_.GetConfiguration().previous_voters) add_peer(voter.node);
  for (const NodeId node : state_.placement.voters) add_peer(node);
  if (!IsConfigurationCommitted()) return;
  std::erase_if(peers_, [this](const Peer& peer) {
    if (IsReplicationTarget(peer.id.node)) return false;
    NotifyIfRemoved(peer.id.node);
    return true;
  });
}

void Leader::AdvanceCommitIndex() {
  const LogIndex index = GetQuorumValue(log_.GetConfiguration(), state_.options.tolerated_failures,
                                        [this](MemberId voter) {
                                          if (voter == state_.self) return log_.durable_index();
                                          const Peer* peer = FindPeer(voter);
                                          return peer == nullptr ? LogIndex{} : peer->match_index;
                                        });
  // An entry of an earlier term can be overwritten even if a quorum has it (Raft, section 3.6.2).
  if (index < first_index_) return;
  const bool was_committed = IsConfigurationCommitted();
  log_.CommitThrough(index);
  // Other commits reach the followers with the next entries or heartbeat.
  if (!was_committed && IsConfigurationCommitted()) RequestHeartbeats();
}

// The promotion waits for the reply, because it can commit without the promoted member. That member
// would otherwise count as an empty disk in a group that depends on it.
void Leader::NotifyIfCaughtUp(Peer& peer) {
  std::optional<CatchUpTarget>& target = peer.catch_up_target;
  if (!target || peer.match_index < target->index || tick_count_ < target->next_notice_tick ||
      GetConfirmedReadRound() < target->read_round) {
    return;
  }
  target->next_notice_tick = tick_count_ + 1;
  state_.Send(peer.id, CatchUpNotice{});
}

void Leader::AdvanceConfiguration() {
  if (transfer_ || !IsConfigurationCommitted()) return;
  const Configuration& current = log_.GetConfiguration();
  // A configuration of the first release has no domains.
  const bool lacks_domains =
      current.domains.size() < current.voters.size() && !state_.placement.voters.empty();
  if (!current.IsStable() || lacks_domains) {
    Configuration stable = current;
    stable.previous_voters.clear();
    stable.is_recovering = false;
    Propose(AssignDomains(std::move(stable), state_.placement));
    return;
  }
  std::vector<MemberId> ready_members;
  ready_members.reserve(peers_.size() + 1);
  ready_members.push_back(state_.self);
  for (const Peer& peer : peers_) {
    if (!IsReady(peer) || std::ranges::count(current.voters, peer.id) > 0) continue;
    // A RemovalNotice may be in flight, and would erase the member unless it has a later entry.
    if (peer.match_index > removal_index_) {
      ready_members.push_back(peer.id);
    } else if (log_.GetLastIndex() == removal_index_) {
      Propose(NoOperation{});
      return;
    }
  }
  if (auto voters = PlanNextVoters(current.voters, ready_members, state_.placement)) {
    Configuration joint = AssignDomains({.voters = std::move(*voters),
                                         .previous_voters = current.voters,
                                         .domains = current.domains},
                                        state_.placement);
    if (HasResponsiveQuorum(joint)) Propose(std::move(joint));
  } else {
    StartTransfer();
  }
}

void Leader::StartTransfer() {
  if (tick_count_ < next_transfer_tick_) return;
  if (state_.placement.timeout_factor > 1 && state_.placement.Contains(state_.self.node)) return;
  for (const NodeId node : state_.placement.voters) {
    const MemberId* voter = FindMember(log_.GetConfiguration().voters, node);
    const Peer* peer = voter == nullptr ? nullptr : FindPeer(*voter);
    if (peer != nullptr && IsReady(*peer)) {
      transfer_ = Transfer{peer->id, tick_count_ + kTransferTimeoutTicks};
      return;
    }
    // A placed leader yields only to the preferred one.
    if (state_.placement.Contains(state_.self.node)) return;
  }
}

void Leader::AdvanceTransfer() {
  // Waiting for the commit gives every proposal a known outcome.
  if (!transfer_ || transfer_->was_requested || log_.commit_index() < log_.GetLastIndex()) return;
  const Peer* target = FindPeer(transfer_->target);
  if (target == nullptr || target->match_index < log_.GetLastIndex()) return;
  transfer_->was_requested = true;
  state_.Send(target->id, TimeoutNow{});
}

// A deferred voter that overtakes another one takes its role, so a slow or silent follower delays
// only the commits of one deferral time.
void Leader::ChooseDeferredPeers() {
  const std::vector<MemberId>& voters = log_.GetConfiguration().voters;
  boost::container::small_vector<Peer*, 8> followers;
  for (Peer& peer : peers_) {
    if (std::ranges::find(voters, peer.id) != voters.end()) {
      followers.push_back(&peer);
    } else {
      peer.is_deferred = false;
    }
  }
  std::ranges::sort(followers, std::greater(), [](const Peer* peer) {
    return std::tuple(peer->match_index, peer->read_round, !peer->is_deferred, peer->id.nonce);
  });
  const bool counts_itself = std::ranges::find(voters, state_.self) != voters.end() &&
                             log_.durable_index() >= log_.commit_index();
  boost::container::small_vector<MemberId, 8> members;
  if (counts_itself) members.push_back(state_.self);
  for (Peer* follower : followers) {
    follower->is_deferred = IsQuorum({members.data(), members.size()}, voters,
                                     log_.GetConfiguration(), state_.options.tolerated_failures);
    members.push_back(follower->id);
  }
}

// No commit waits for a learner, so its backlog goes in pieces that delay neither node's other
// work. The second term lets it outpace the new entries, whatever their rate and its disk's
// latency.
uint64_t Leader::GetWindowBytes(const Peer& peer) const {
  const HostOptions& options = state_.options;
  if (std::ranges::count(log_.GetConfiguration().voters, peer.id) > 0)
    return options.max_in_flight_bytes;
  const uint64_t new_bytes = log_.CountBytes(peer.progress_index, log_.GetLastIndex());
  return std::min(options.max_in_flight_bytes, options.catch_up_bytes + 4 * new_bytes);
}

void Leader::Replicate(Peer& peer) {
  if (peer.sent_index < log_.GetBaseIndex()) {
    if (peer.mode != Mode::kSnapshot) {
      peer.mode = IsResponsive(peer) ? Mode::kSnapshot : Mode::kProbe;
      if (peer.mode == Mode::kSnapshot) snapshot_requests_.push_back(peer.id);
    }
    peer.sent_index = log_.GetLastIndex();
  }
  const uint64_t window_bytes = GetWindowBytes(peer);
  while (peer.mode == Mode::kPipeline && peer.sent_index < log_.GetLastIndex() &&
         log_.CountBytes(peer.window_index, peer.sent_index) < window_bytes) {
    SendAppend(peer, std::min(window_bytes, state_.options.max_append_bytes));
  }
  // A heartbeat follows the entries in flight, so its rejection reveals a lost message.
  if (peer.needs_heartbeat) SendAppend(peer, 0);
}

void Leader::SendAppend(Peer& peer, uint64_t max_bytes) {
  AppendRequest request{log_.GetPosition(peer.sent_index),
                        log_.CopyEntries(peer.sent_index, max_bytes), log_.commit_index(),
                        read_round_};
  peer.sent_index = peer.sent_index + request.entries.size();
  peer.needs_heartbeat = false;
  // Any member on the node may accept entries. Its reply reveals a restart.
  state_.Send({peer.id.node}, std::move(request));
}

void Leader::RequestHeartbeats() {
  for (Peer& peer : peers_) peer.needs_heartbeat = true;
}

}  // namespace rostrum::raft
