#include "raft/core.h"

#include <algorithm>
#include <boost/container/flat_set.hpp>
#include <boost/range/irange.hpp>

#include "base/hash.h"

namespace rostrum::raft {
namespace {

// Candidates start in slots of this fraction of the election timeout, 25 ms by default. An election
// takes two round trips and two syncs, so it normally ends before the next slot.
constexpr uint32_t kSlotsPerElectionTimeout = 16;
// The interval between attempts doubles from one heartbeat interval up to this power of 2.
constexpr uint32_t kMaxBackoffExponent = 3;
constexpr uint32_t kMinRecoveryAttemptCount = 3;
// The candidate's sync, the voters', and a write that either may have to wait for.
constexpr int kWritesPerElection = 3;
// In election timeouts. It bounds the delay that one stalled write causes.
constexpr int kMaxVotingTimeouts = 16;
// After a failed transfer, a member declines the next for this many election timeouts, 2 s by
// default. That doubles with each failure, up to `kMaxBackoffExponent` times.
constexpr uint32_t kTransferBackoffTimeouts = 5;
// Bounds the messages that wait for a sync. Raft tolerates the loss of the others.
constexpr size_t kMaxHeldMessageCount = 256;

CoreState MakeState(const HostOptions& options, MemberId self, StoredGroup stored) {
  stored.TrimToSnapshot();
  // The disk may have been wiped, and the first entries that it receives do not make up for that.
  stored.hard_state.is_stale |=
      std::max(stored.GetLastPosition(), stored.hard_state.vote_floor) == LogPosition{};
  return {options, self, stored.hard_state, EntryLog(stored.snapshot, std::move(stored.entries)),
          stored.commit_index};
}

}  // namespace

Core::Core(const HostOptions& options, MemberId self, StoredGroup stored, TimePoint now)
    : state_(MakeState(options, self, std::move(stored))), random_state_(self.nonce), now_(now) {}

void Core::HandleSuspicion(TimePoint now) {
  now_ = now;
  if (leader_ || !SuspectsLeader()) return;
  const TimePoint silence_time = std::max(now, leader_contact_time_ + GetContactTimeout());
  deadline_ = std::min(deadline_, silence_time + GetCandidacyDelay());
}

void Core::SetCanLead(bool can_lead, TimePoint now) {
  now_ = now;
  if (std::exchange(can_lead_, can_lead) == can_lead || leader_) return;
  if (leader_node_) {
    SendAppendReply();
  } else if (can_lead && (HasLog() || rebootstrap_payload_)) {
    // A pre-vote cannot disrupt a leader, so a restarted member need not wait for its heartbeat.
    deadline_ = std::min(deadline_, now + GetCandidacyDelay());
  }
}

void Core::StepDown(TimePoint now) {
  now_ = now;
  if (leader_ || votes_ || pre_votes_) BecomeFollower();
}

void Core::Receive(Message message, TimePoint now) {
  now_ = now;
  if (message.recipient != self() && message.recipient != MemberId{self().node}) return;
  if (const auto* request = std::get_if<VoteRequest>(&message.body);
      request != nullptr && request->is_pre_vote) {
    HandlePreVoteRequest(message, *request);
    return;
  }
  if (message.term > term()) EnterTerm(message.term);
  // A RemovalNotice states a committed fact, which holds in every term.
  if (message.term == term() || std::holds_alternative<RemovalNotice>(message.body)) {
    std::visit([&](auto& body) { HandleMessage(message.sender, body); }, message.body);
  } else if (std::holds_alternative<AppendRequest>(message.body)) {
    state_.Send(message.sender, AppendRejection{});  // Its term deposes the sender.
  }
}

void Core::Tick(TimePoint now) {
  now_ = now;
  if (now < deadline()) return;
  deferral_deadline_ = kNoDeadline;
  may_defer_ = false;
  if (now < deadline_) return;
  if (leader_) {
    deadline_ = now + GetHeartbeatInterval();
    if (!leader_->Tick()) BecomeFollower();
  } else if (now - deadline_ > GetHeartbeatInterval() / 2 && !has_postponed_attempt_) {
    // This member's own loop was stalled, so the leader's heartbeats may be waiting to be read.
    has_postponed_attempt_ = true;
    deadline_ = now + GetHeartbeatInterval() + GetCandidacyDelay();
  } else if (CanAttemptRecovery()) {
    StartElection(ElectionKind::kRecovery);
  } else if (can_lead_ && (HasLog() || bootstrap_configuration_)) {
    StartPreVote();
  } else {
    leader_node_.reset();
    deadline_ = kNoDeadline;
  }
}

void Core::InstallSnapshot(const SnapshotMetadata& snapshot, TimePoint now) {
  now_ = now;
  EntryLog& log = state_.log;
  const LogIndex index = snapshot.position.index;
  if (index <= log.GetBaseIndex()) return;
  if (snapshot.position.term > term()) EnterTerm(snapshot.position.term);
  if (!log.Contains(snapshot.position)) {
    StepDown(now);
    log = EntryLog(snapshot, {});
    if (deadline_ == kNoDeadline) ResetElectionTimer();
    return;
  }
  log.CommitThrough(index);
  // Entries are cheaper to send than a snapshot until they exceed its size. A follower retains a
  // few too, because it may be the next leader.
  const LogIndex replicated_index = leader_ ? leader_->GetReplicatedIndex() : index;
  const uint64_t min_bytes = state_.options.min_compaction_bytes / 8;
  const uint64_t max_bytes = state_.options.min_compaction_bytes + snapshot.byte_count;
  const uint64_t retained_bytes =
      std::clamp(log.CountBytes(replicated_index, index), min_bytes, max_bytes);
  const auto bases = boost::irange(ToInteger(log.GetBaseIndex()), ToInteger(index) + 1);
  const auto retains_too_much = [&](uint64_t base) {
    return log.CountBytes(LogIndex{base}, index) > retained_bytes;
  };
  log.CompactThrough(LogIndex{*std::partition_point(bases.begin(), bases.end(), retains_too_much)});
}

void Core::EraseLog(LogPosition vote_floor, TimePoint now) {
  now_ = now;
  BecomeFollower();
  state_.self.nonce = GenerateRandom() | 1;
  state_.hard_state.vote_floor = std::max(state_.hard_state.vote_floor, vote_floor);
  is_hard_state_dirty_ = true;
  is_snapshot_corrupt_ = false;
  state_.log = EntryLog({}, {});
  state_.stored_commit_index = LogIndex{};
}

std::vector<Message> Core::TakeMessages() {
  const Duration deferral_time = state_.options.deferral_time;
  const bool may_defer = std::exchange(may_defer_, true) && deferral_time > Duration::zero();
  if (leader_ && leader_->Flush(may_defer)) {
    deferral_deadline_ = std::min(deferral_deadline_, now_ + deferral_time);
  }
  if (IsHardStateDurable()) return std::exchange(state_.outbox, {});
  if (state_.outbox.size() > kMaxHeldMessageCount) state_.outbox.resize(kMaxHeldMessageCount);
  return {};
}

std::optional<LogWrite> Core::BeginWrite() {
  // The commit index travels with the next entries, and costs a sync only when the group goes idle.
  is_write_requested_ |= log().commit_index() > state_.stored_commit_index &&
                         now_ >= last_write_time_ + GetHeartbeatInterval();
  if (is_writing_ || (IsSynced() && !is_write_requested_)) return std::nullopt;
  is_write_requested_ = false;
  // This write makes the log durable through the member's promotion, and so through every entry
  // that its predecessors can have committed.
  if (hard_state().is_stale && std::ranges::count(log().GetConfiguration().voters, self()) > 0)
    ClearStaleFlag();
  last_write_time_ = now_;
  state_.stored_commit_index = GetKnownCommitIndex();
  is_writing_ = true;
  is_writing_hard_state_ = std::exchange(is_hard_state_dirty_, false);
  return state_.log.BeginWrite(state_.hard_state, state_.stored_commit_index);
}

void Core::FinishWrite(TimePoint now) {
  now_ = now;
  is_writing_ = is_writing_hard_state_ = false;
  last_write_duration_ = now - last_write_time_;
  state_.log.FinishWrite();
  if (std::min(matched_index_, log().durable_index()) > acknowledged_index_) SendAppendReply();
  CountVotes();
}

bool Core::IsSynced() const {
  return !is_writing_ && !is_hard_state_dirty_ && !log().HasUnwrittenEntries();
}

void Core::HandlePreVoteRequest(const Message& message, const VoteRequest& request) {
  // A replaced member that missed its RemovalNotice keeps asking for pre-votes.
  if (leader_) leader_->NotifyIfRemoved(message.sender.node);
  const bool has_leader =
      leader_ || (leader_node_ && now_ - leader_contact_time_ < GetContactTimeout());
  const LogPosition position = GetVotingPosition();
  const bool is_granted = !has_leader && message.term >= term() && request.last >= position;
  state_.outbox.push_back({self(), message.sender, is_granted ? message.term : term(),
                           VoteReply{true, is_granted, HasEmptyDisk()}});
  if (has_leader || !HasLog()) return;
  if (!is_granted) {
    // The sender may be the member that this one's backed-off attempts were waiting for.
    if (!votes_ && pre_votes_) deadline_ = std::min(deadline_, now_ + GetCandidacyDelay());
    return;
  }
  // Of two simultaneous candidates one withdraws, which avoids a split vote. It does so once per
  // attempt, so a candidate that cannot win does not suppress the others.
  const bool has_priority =
      !pre_votes_ || request.last > position || message.sender.node < self().node;
  if (has_priority && !std::exchange(has_postponed_attempt_, true)) {
    pre_votes_.reset();
    deadline_ = now_ + GetVotingTime() + GetCandidacyDelay();
  }
}

void Core::HandleMessage(MemberId sender, const VoteRequest& request) {
  // Every member answers, because it may not know of its promotion. The candidate decides whether
  // the vote counts.
  if (HasLog()) DiscardEarlierGeneration(request.last.term);
  MemberId& vote = state_.hard_state.vote;
  const LogPosition position = GetVotingPosition();
  const bool is_granted = (vote.nonce == 0 || vote == sender) && request.last >= position;
  if (is_granted && vote != sender) {
    vote = sender;
    is_hard_state_dirty_ = true;
    pre_votes_.reset();
    ResetElectionTimer();
    deadline_ += GetVotingTime() - GetHeartbeatInterval();
  }
  state_.Send(sender, VoteReply{false, is_granted, HasEmptyDisk(), GetKnownCommitIndex(),
                                GetIdleTime(request.last)});
}

void Core::HandleMessage(MemberId sender, const VoteReply& reply) {
  std::optional<VoteTally>& tally = reply.is_pre_vote ? pre_votes_ : votes_;
  if (!tally || !reply.is_granted) return;
  tally->AddVote(sender, reply.has_empty_disk);
  voters_commit_index_ = std::max(voters_commit_index_, reply.commit_index);
  inherited_idle_time_ = std::max(inherited_idle_time_, reply.idle_time);
  CountVotes();
}

void Core::HandleMessage(MemberId sender, AppendRequest& request) {
  if (leader_) {
    has_diverged_ = true;
    return;
  }
  // Only the vote for a bootstrap voter shows that its log contains this member's committed
  // entries.
  if (state_.hard_state.vote != sender) DiscardEarlierGeneration(term());
  votes_.reset();
  pre_votes_.reset();
  bootstrap_configuration_.reset();
  rebootstrap_payload_.reset();
  leader_node_ = sender.node;
  leader_contact_time_ = now_;
  const std::pair position(term(), log().GetLastPosition());
  if (std::exchange(contact_position_, position) != position) idle_start_time_ = now_;
  attempt_count_ = 0;
  has_postponed_attempt_ = false;
  ResetElectionTimer();

  // Compacted entries are committed, so they equal the leader's.
  if (request.previous.index >= log().GetBaseIndex() && !log().Contains(request.previous)) {
    has_diverged_ |= request.previous.index <= log().commit_index();
    const LogIndex hint =
        std::max(log().FindLastPossibleMatch(request.previous), log().GetBaseIndex());
    state_.Send(sender, AppendRejection{request.previous.index, log().GetPosition(hint)});
    return;
  }
  const LogIndex last_index = request.previous.index + request.entries.size();
  AppendEntries(request);
  if (has_diverged_) return;
  // Entries after `matched_index_` may be left over from another leader.
  matched_index_ = std::max(matched_index_, last_index);
  state_.log.CommitThrough(std::min(request.commit_index, matched_index_));
  leader_commit_index_ = request.commit_index;

  // FinishWrite acknowledges new entries. Heartbeats and reads do not wait for the disk.
  const bool needs_reply = request.entries.empty() || request.read_round > read_round_ ||
                           last_index <= log().durable_index();
  read_round_ = std::max(read_round_, request.read_round);
  if (needs_reply) SendAppendReply();
}

void Core::HandleMessage(MemberId sender, const AppendReply& reply) {
  if (leader_) leader_->HandleReply(sender, reply);
}

void Core::HandleMessage(MemberId sender, const AppendRejection& rejection) {
  if (leader_) leader_->HandleRejection(sender, rejection);
}

void Core::HandleMessage(MemberId /*sender*/, const TimeoutNow& /*request*/) {
  if (!can_lead_ || !HasLog()) return;
  // This election has no pre-vote, so it deposes the leader even if this member reaches no quorum.
  // Without a backoff, each new leader would repeat the transfer before it served a request.
  const uint32_t exponent = std::min(transfer_attempt_count_++, kMaxBackoffExponent);
  next_transfer_time_ =
      now_ + state_.options.election_timeout * (kTransferBackoffTimeouts << exponent);
  StartElection(ElectionKind::kOrdinary);
}

void Core::HandleMessage(MemberId /*sender*/, const RemovalNotice& notice) {
  // A longer log may hold a later promotion. With a floor that is not below the log's end, this
  // node refuses every candidate that it refused before.
  if (HasLog() && log().GetLastPosition() <= notice.committed &&
      !state_.placement.Contains(self().node)) {
    EraseLog(notice.committed, now_);
  }
}

void Core::HandleMessage(MemberId /*sender*/, const CatchUpNotice& /*notice*/) {
  if (!hard_state().is_stale) return;
  ClearStaleFlag();
  SendAppendReply();
}

void Core::AppendEntries(AppendRequest& request) {
  EntryLog& log = state_.log;
  LogIndex index = request.previous.index;
  for (Entry& entry : request.entries) {
    index = index + 1;
    if (index < log.GetBaseIndex() || log.Contains({entry.term, index})) continue;
    if (index <= log.commit_index()) {
      has_diverged_ = true;
      return;
    }
    if (index <= log.GetLastIndex()) log.TruncateAfter(index - 1);
    log.Append(std::move(entry));
  }
}

void Core::SendAppendReply() {
  if (!leader_node_) return;
  acknowledged_index_ = std::min(matched_index_, log().durable_index());
  const bool can_lead = can_lead_ && (transfer_attempt_count_ == 0 || now_ >= next_transfer_time_);
  state_.Send({*leader_node_},
              AppendReply{acknowledged_index_, read_round_, can_lead, hard_state().is_stale});
}

// No message leaves before the flag's sync.
void Core::ClearStaleFlag() {
  state_.hard_state.is_stale = false;
  is_hard_state_dirty_ = true;
}

void Core::EnterTerm(Term term) {
  if (GetRecoveryGeneration(term) > GetRecoveryGeneration(state_.hard_state.term)) {
    bootstrap_configuration_.reset();
    rebootstrap_payload_.reset();
  }
  state_.hard_state.term = term;
  state_.hard_state.vote = {};
  is_hard_state_dirty_ = true;
  BecomeFollower();
}

void Core::BecomeFollower() {
  if (leader_) ResetElectionTimer();
  leader_.reset();
  votes_.reset();
  pre_votes_.reset();
  leader_node_.reset();
  matched_index_ = acknowledged_index_ = LogIndex{};
  read_round_ = 0;
}

void Core::StartPreVote() {
  leader_node_.reset();
  has_postponed_attempt_ = false;
  const uint32_t exponent = std::min(attempt_count_++, kMaxBackoffExponent);
  deadline_ = now_ + GetHeartbeatInterval() * (1 << exponent) + GetCandidacyDelay();
  if (!IsHardStateDurable()) return;
  RequestVotes(true);
  // A member that is fenced, or has not rebuilt its erased log, cannot stand. It asks only for a
  // RemovalNotice.
  if (log().GetLastPosition() < GetVotingPosition() || (IsFenced() && !rebootstrap_payload_))
    return;
  AddOwnVote(pre_votes_);
  CountVotes();
}

void Core::StartElection(ElectionKind kind) {
  election_kind_ = kind;
  voters_commit_index_ = LogIndex{};
  inherited_idle_time_ = GetIdleTime(log().GetLastPosition());
  EnterTerm(GetSuccessor(term()));
  state_.hard_state.vote = self();
  deadline_ = now_ + GetVotingTime() + GetCandidacyDelay();
  AddOwnVote(votes_);
  RequestVotes(false);
}

void Core::AddOwnVote(std::optional<VoteTally>& tally) const {
  tally.emplace().AddVote(self(), hard_state().is_stale && !IsBootstrapping());
}

void Core::RequestVotes(bool is_pre_vote) {
  const Configuration& configuration = GetVotingConfiguration();
  boost::container::flat_set<NodeId> nodes;
  for (const MemberId& voter : configuration.voters) nodes.insert(voter.node);
  for (const MemberId& voter : configuration.previous_voters) nodes.insert(voter.node);
  // The placement leads a replaced member to the current leader, and so to its RemovalNotice.
  if (is_pre_vote) nodes.insert(state_.placement.voters.begin(), state_.placement.voters.end());
  nodes.erase(self().node);
  for (const NodeId node : nodes) {
    state_.Send({node}, VoteRequest{is_pre_vote, log().GetLastPosition()});
  }
}

void Core::CountVotes() {
  // The sync of the candidate's own vote includes its whole log.
  if (!IsHardStateDurable()) return;
  const uint32_t failures = state_.options.tolerated_failures;
  const bool counts_restarted_members = votes_ && election_kind_ == ElectionKind::kRecovery;
  if (votes_ && votes_->HasQuorum(GetVotingConfiguration(), failures)) {
    BecomeLeader(NoOperation{});
  } else if (auto recovery =
                 counts_restarted_members ? FindRecoveryConfiguration(*votes_) : std::nullopt) {
    BecomeLeader(std::move(*recovery));
  } else if (pre_votes_ && pre_votes_->HasQuorum(GetVotingConfiguration(), failures)) {
    StartElection(ElectionKind::kOrdinary);
  } else if (CanAttemptRecovery()) {
    // Unless every voter has answered, the remaining replies get one interval to arrive.
    deadline_ = std::min(deadline_, now_ + GetHeartbeatInterval());
    if (pre_votes_->IsUnanimous(GetVotingConfiguration())) StartElection(ElectionKind::kRecovery);
  }
}

// A recovery is the last resort. An ordinary election is safe with any number of stale disks, and
// does not enlarge the quorum even briefly. A unanimous recovery at least finds the longest log.
bool Core::CanAttemptRecovery() const {
  return pre_votes_ &&
         (attempt_count_ >= kMinRecoveryAttemptCount ||
          pre_votes_->IsUnanimous(GetVotingConfiguration())) &&
         FindRecoveryConfiguration(*pre_votes_);
}

std::optional<Configuration> Core::FindRecoveryConfiguration(const VoteTally& tally) const {
  // Bootstrapping a group is a recovery in which every disk may be empty, so it needs every vote.
  // No node with a log or a vote floor grants one to an empty log.
  const uint32_t failures = IsBootstrapping() ? GetVotingConfiguration().voters.size()
                                              : state_.options.tolerated_failures;
  return tally.FindRecoveryConfiguration(GetVotingConfiguration(), failures);
}

const Configuration& Core::GetVotingConfiguration() const {
  return IsBootstrapping() ? *bootstrap_configuration_ : log().GetConfiguration();
}

void Core::BecomeLeader(Entry::Payload first_payload) {
  if (rebootstrap_payload_)
    RewriteUncommittedEntries(*std::exchange(rebootstrap_payload_, std::nullopt));
  if (hard_state().is_stale) ClearStaleFlag();  // The winner has every committed entry.
  votes_.reset();
  pre_votes_.reset();
  bootstrap_configuration_.reset();
  attempt_count_ = 0;
  transfer_attempt_count_ = 0;
  leader_node_ = self().node;
  deadline_ = now_ + GetHeartbeatInterval();
  leader_.emplace(state_, std::move(first_payload));
}

LogPosition Core::GetVotingPosition() const {
  // The floor of an earlier generation may exceed every surviving log.
  if (GetRecoveryGeneration(state_.hard_state.vote_floor.term) < GetRecoveryGeneration(term())) {
    return log().GetLastPosition();
  }
  return std::max(log().GetLastPosition(), state_.hard_state.vote_floor);
}

Duration Core::GetIdleTime(LogPosition last) const {
  return contact_position_.second == last ? leader_contact_time_ - idle_start_time_ : Duration{};
}

bool Core::SuspectsLeader() const {
  return leader_node_ && std::ranges::count(state_.placement.suspects, *leader_node_) > 0;
}

// A suspect leader whose messages still arrive is only overloaded, and an election adds to the
// load.
Duration Core::GetContactTimeout() const {
  if (SuspectsLeader()) return state_.GetElectionTimeout() / 10;
  // Followers receive the last heartbeat at different times, hence the margin of one interval.
  return state_.options.election_timeout - GetHeartbeatInterval();
}

Duration Core::GetHeartbeatInterval() const {
  return state_.options.election_timeout / kHeartbeatsPerElectionTimeout;
}

// A second candidate splits the vote if it stands before the first has synced its own vote and
// received the others'. This member's last write estimates those syncs.
Duration Core::GetVotingTime() const {
  return std::clamp(kWritesPerElection * last_write_duration_, GetHeartbeatInterval(),
                    kMaxVotingTimeouts * state_.options.election_timeout);
}

// Voters other than the last leader take consecutive slots, and other members the slot after them.
// The random part separates members whose configurations differ.
Duration Core::GetCandidacyDelay() {
  const std::vector<MemberId>& voters = log().GetConfiguration().voters;
  const auto rank = std::count_if(voters.begin(), std::ranges::find(voters, self()),
                                  [this](MemberId voter) { return voter.node != leader_node_; });
  const Duration slot = state_.GetElectionTimeout() / kSlotsPerElectionTimeout;
  return slot * rank + Duration(GenerateRandom() % (slot.count() / 2 + 1));
}

void Core::ResetElectionTimer() {
  deadline_ = now_ + state_.GetElectionTimeout() + GetCandidacyDelay();
}

uint64_t Core::GenerateRandom() { return random_state_ = MixBits(random_state_ + 1); }

}  // namespace rostrum::raft
