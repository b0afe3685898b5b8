#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>

#include "base/future.h"
#include "raft/member_context.h"
#include "raft/snapshot_manager.h"

namespace rostrum::raft {

// Drives the Core of one group: performs its writes, sends its messages, runs its timer and applies
// its committed entries. Group documents the methods of the same names.
class Member {
 public:
  Member(Rpc& rpc, Storage& storage, const HostOptions& options, RaftGroupId group, MemberId self,
         StoredGroup stored);

  const Core& core() const { return context_.core; }
  // An error if the member has stopped for the rest of this process.
  const Status& failure() const { return context_.failure; }

  void AttachStateMachine(StateMachine& state_machine);
  void DetachStateMachine();

  void Bootstrap();
  void Rebootstrap(std::optional<Bytes> first_command);
  void SetPlacement(Placement placement);
  Task<Result<Bytes>> Propose(Bytes command);
  Task<Status> AwaitReadBarrier();
  bool IsLeader() const { return serving_term_.has_value(); }
  GroupStatus GetStatus() const;
  Status VisitUnappliedCommands(const std::function<void(ByteView)>& visit) const;

  void Receive(Message message);
  Task<Result<EmptyReply>> ReceiveSnapshotPart(SnapshotPartRequest request);

  // The member ignores all later input, and only finishes its log writes.
  void Stop();
  // Like Stop, and the member writes nothing more.
  void Fail(Status error);
  // Requires Stop. Returns whether the disk has the core's final state by `deadline`.
  Task<bool> WaitUntilSynced(TimePoint deadline);

 private:
  struct Proposal {
    Future<Result<Bytes>> result;
    Bytes command;     // Until it is appended.
    LogIndex index{};  // Once it is appended.
  };

  struct ReadBatch {
    Future<Status> result;
    uint64_t round = 0;
    LogIndex index{};
  };

  Member(Rpc& rpc, Storage& storage, const HostOptions& options, RaftGroupId group, MemberId self,
         SnapshotMetadata snapshot, StoredGroup&& stored);

  Task<> RunOutputLoop();
  Task<> RunTimer();
  Task<> WriteLog(LogWrite write);
  Task<> ScrubFiles();

  void ProcessOutputs();
  void HandleFailure();
  void AppendProposals(Leader& leader);
  void StartReadBatch(Leader& leader);
  void ApplyCommittedEntries();
  void FinishReads(const Leader& leader);
  void EndLeadership();
  bool CanApply() const;

  MemberContext context_;
  Core& core_;
  bool is_stopped_ = false;
  bool is_retrying_write_ = false;
  bool has_finished_write_ = false;   // Since the outputs were last processed.
  std::optional<Term> serving_term_;  // Set from OnLeadershipStarted until OnLeadershipEnded.
  std::deque<Proposal> queued_proposals_;
  uint64_t queued_bytes_ = 0;
  std::deque<Proposal> appended_proposals_;
  std::optional<Future<Status>> next_read_batch_;
  std::deque<ReadBatch> read_batches_;
  TimePoint timer_deadline_ = kNoDeadline;
  Notifier deadline_advanced_;
  SnapshotManager snapshots_;
  TaskGroup tasks_;
};

}  // namespace rostrum::raft
