#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "raft/core_state.h"
#include "raft/leader.h"
#include "raft/quorum.h"

namespace rostrum::raft {

// One member of a Raft group, as a deterministic state machine without clock, thread or I/O.
// Messages, time and write completions go in; log writes, messages and the commit index come out.
// This class holds elections and follows; Leader is the remaining role.
class Core {
 public:
  // `options` must outlive the core. `self.nonce` also seeds its random numbers.
  Core(const HostOptions& options, MemberId self, StoredGroup stored, TimePoint now);
  Core(const Core&) = delete;
  Core& operator=(const Core&) = delete;

  MemberId self() const { return state_.self; }
  const HardState& hard_state() const { return state_.hard_state; }
  Term term() const { return state_.hard_state.term; }
  const EntryLog& log() const { return state_.log; }
  // Null unless this member leads. Any other non-const method may invalidate it.
  Leader* leader() { return leader_ ? &*leader_ : nullptr; }
  const Leader* leader() const { return leader_ ? &*leader_ : nullptr; }
  std::optional<NodeId> leader_node() const { return leader_node_; }
  Duration inherited_idle_time() const { return inherited_idle_time_; }  // See GroupStatus.
  bool LacksCommittedEntries() const { return log().commit_index() < leader_commit_index_; }
  // When Tick is due.
  TimePoint deadline() const { return std::min(deadline_, deferral_deadline_); }
  // A leader contradicted a committed entry, which takes more stale disks than are tolerated.
  bool has_diverged() const { return has_diverged_; }
  bool HasLog() const { return log().GetLastIndex() != LogIndex{}; }

  MemberSummary Summarize() const;

  // These implement the methods of Group.
  void Bootstrap(TimePoint now);
  void Rebootstrap(std::optional<Bytes> first_command, TimePoint now);
  // Call it before Rebootstrap. If no entry is known to be committed, those through the last
  // command that satisfies `is_committed` are.
  void InferCommitIndex(const std::function<bool(ByteView)>& is_committed);
  void SetPlacement(Placement placement);
  // Advances the election if the placement suspects the leader.
  void HandleSuspicion(TimePoint now);
  // Only a member that can lead stands for election or is promoted. It is false initially.
  void SetCanLead(bool can_lead, TimePoint now);
  void StepDown(TimePoint now);

  void Receive(Message message, TimePoint now);
  void Tick(TimePoint now);

  // Adopts a durable snapshot, local or received, and compacts the log.
  void InstallSnapshot(const SnapshotMetadata& snapshot, TimePoint now);
  // Discards the log and continues as a new member. `vote_floor` must be a committed position.
  void EraseLog(LogPosition vote_floor, TimePoint now);
  // A member with a corrupt snapshot still votes, but a recovery counts it as one without a log,
  // and erases that.
  void SetSnapshotCorrupt(bool is_corrupt);
  bool is_snapshot_corrupt() const { return is_snapshot_corrupt_; }

  // Call both after each batch of inputs, in this order.
  std::vector<Message> TakeMessages();
  // Returns no value if there is nothing to write, or until FinishWrite reports the previous sync.
  std::optional<LogWrite> BeginWrite();
  void FinishWrite(TimePoint now);
  // Makes BeginWrite return a write even if nothing has changed.
  void RequestWrite() { is_write_requested_ = true; }
  bool IsSynced() const;

 private:
  enum class ElectionKind : uint8_t { kOrdinary, kRecovery };

  void HandlePreVoteRequest(const Message& message, const VoteRequest& request);
  void HandleMessage(MemberId sender, const VoteRequest& request);
  void HandleMessage(MemberId sender, const VoteReply& reply);
  void HandleMessage(MemberId sender, AppendRequest& request);
  void HandleMessage(MemberId sender, const AppendReply& reply);
  void HandleMessage(MemberId sender, const AppendRejection& rejection);
  void HandleMessage(MemberId sender, const TimeoutNow& request);
  void HandleMessage(MemberId sender, const RemovalNotice& notice);
  void HandleMessage(MemberId sender, const CatchUpNotice& notice);

  void AppendEntries(AppendRequest& request);
  void SendAppendReply();
  void ClearStaleFlag();

  void EnterTerm(Term term);
  void BecomeFollower();
  void StartPreVote();
  void StartElection(ElectionKind kind);
  void RequestVotes(bool is_pre_vote);
  void CountVotes();
  bool CanAttemptRecovery() const;
  std::optional<Configuration> FindRecoveryConfiguration(const VoteTally& tally) const;
  const Configuration& GetVotingConfiguration() const;
  void BecomeLeader(Entry::Payload first_payload);

  // These are in core_bootstrap.cc.
  bool IsBootstrapping() const;
  Configuration MakeBootstrapConfiguration() const;
  RecoveryGeneration GetLogGeneration() const;
  bool IsFenced() const;
  LogIndex GetKnownCommitIndex() const;
  // Erases the log if it is of an earlier generation than `term`.
  void DiscardEarlierGeneration(Term term);
  void DiscardUnusableLog();
  void RewriteUncommittedEntries(Entry::Payload first_payload);

  // A candidate's log must reach this position.
  LogPosition GetVotingPosition() const;
  // See VoteReply.
  bool HasEmptyDisk() const {
    return hard_state().is_stale || GetVotingPosition() == LogPosition{};
  }
  void AddOwnVote(std::optional<VoteTally>& tally) const;
  bool SuspectsLeader() const;
  bool IsHardStateDurable() const { return !is_hard_state_dirty_ && !is_writing_hard_state_; }
  // The silence of the leader after which this member supports an election.
  Duration GetContactTimeout() const;
  // Returns for how long this member heard from one leader while its log ended at `last`.
  Duration GetIdleTime(LogPosition last) const;
  Duration GetHeartbeatInterval() const;
  // The time from a successful pre-vote until its candidate should have won.
  Duration GetVotingTime() const;
  Duration GetCandidacyDelay();
  void ResetElectionTimer();
  uint64_t GenerateRandom();

  CoreState state_;
  uint64_t random_state_;
  TimePoint now_;  // The time of the current input.
  TimePoint deadline_ = kNoDeadline;
  bool can_lead_ = false;
  bool has_diverged_ = false;
  bool is_snapshot_corrupt_ = false;

  bool is_hard_state_dirty_ = false;
  bool is_write_requested_ = false;
  bool is_writing_ = false;
  bool is_writing_hard_state_ = false;
  TimePoint last_write_time_;
  Duration last_write_duration_{};

  // What a follower knows about the leader of the current term.
  std::optional<NodeId> leader_node_;
  TimePoint leader_contact_time_;
  // The term and the end of the log at the last contact, and the first contact with both.
  std::pair<Term, LogPosition> contact_position_;
  TimePoint idle_start_time_;
  Duration inherited_idle_time_{};
  LogIndex matched_index_{};
  LogIndex leader_commit_index_{};  // In the latest AppendRequest.
  LogIndex acknowledged_index_{};
  uint64_t read_round_ = 0;

  // A candidate keeps counting votes during its next pre-vote, so slow disks cause no livelock.
  std::optional<VoteTally> pre_votes_;
  std::optional<VoteTally> votes_;
  std::optional<Configuration> bootstrap_configuration_;  // Its members have no nonce.
  std::optional<Entry::Payload>
      rebootstrap_payload_;         // Set from Rebootstrap until its election ends.
  LogIndex voters_commit_index_{};  // The highest that a vote for the rebootstrap has reported.
  ElectionKind election_kind_ = ElectionKind::kOrdinary;
  uint32_t attempt_count_ = 0;
  // The transfers to this member since it last won an election.
  uint32_t transfer_attempt_count_ = 0;
  TimePoint next_transfer_time_;
  bool has_postponed_attempt_ = false;

  std::optional<Leader> leader_;
  TimePoint deferral_deadline_ = kNoDeadline;  // When the leader's deferred messages are due.
  bool may_defer_ = true;  // False from a Tick until the next messages are taken.
};

}  // namespace rostrum::raft
