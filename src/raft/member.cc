#include "raft/member.h"

#include <algorithm>
#include <chrono>
#include <memory>
#include <utility>

#include "base/errors.h"
#include "base/log.h"

namespace rostrum::raft {
namespace {

// Between batches, the loop handles heartbeats and other groups.
constexpr uint64_t kMaxApplyBatchSize = 64;
constexpr Duration kMaxApplyBatchTime = std::chrono::milliseconds(5);
// A member with more unapplied entries would delay requests noticeably if it became the leader.
constexpr uint64_t kMaxLeaderBacklog = 16384;
constexpr Duration kWriteRetryDelay = std::chrono::milliseconds(100);
// These are multiples of the election timeout.
constexpr int kScrubIntervalTimeouts = 50;
constexpr int kScrubRetryTimeouts = 10;
// A large group's scrub pauses for this multiple of its duration.
constexpr int kScrubPauseFactor = 30;

Status MakeNotLeaderError(RaftGroupId group) {
  return MakeError(ErrorCode::kNotLeader, "this node does not lead group {}", ToInteger(group));
}

}  // namespace

Member::Member(Rpc& rpc, Storage& storage, const HostOptions& options, RaftGroupId group,
               MemberId self, StoredGroup stored)
    : Member(rpc, storage, options, group, self, stored.snapshot, std::move(stored)) {}

Member::Member(Rpc& rpc, Storage& storage, const HostOptions& options, RaftGroupId group,
               MemberId self, SnapshotMetadata snapshot, StoredGroup&& stored)
    : context_{rpc,
               storage,
               options,
               group,
               Core(options, self, std::move(stored), rpc.loop().GetTime()),
               Notifier(rpc.loop())},
      core_(context_.core),
      deadline_advanced_(rpc.loop()),
      snapshots_(context_, std::move(snapshot)) {
  tasks_.Spawn(RunOutputLoop());
  tasks_.Spawn(RunTimer());
  tasks_.Spawn(ScrubFiles());
}

void Member::AttachStateMachine(StateMachine& state_machine) {
  ROSTRUM_CHECK(context_.state_machine == nullptr);
  context_.state_machine = &state_machine;
  context_.NotifyChange();
}

void Member::DetachStateMachine() {
  snapshots_.DetachStateMachine();
  context_.state_machine = nullptr;
  EndLeadership();
  core_.SetPlacement({});
  core_.StepDown(context_.GetTime());
  core_.SetCanLead(false, context_.GetTime());
  context_.NotifyChange();
}

void Member::Bootstrap() {
  if (is_stopped_) return;
  core_.Bootstrap(context_.GetTime());
  context_.NotifyChange();
}

void Member::Rebootstrap(std::optional<Bytes> first_command) {
  if (is_stopped_) return;
  core_.InferCommitIndex(
      [this](ByteView command) { return context_.state_machine->IsShutdownCommand(command); });
  core_.Rebootstrap(std::move(first_command), context_.GetTime());
  context_.NotifyChange();
}

void Member::SetPlacement(Placement placement) {
  core_.SetPlacement(std::move(placement));
  core_.HandleSuspicion(context_.GetTime());
  context_.NotifyChange();
}

Task<Result<Bytes>> Member::Propose(Bytes command) {
  if (!IsLeader()) co_return MakeNotLeaderError(context_.group);
  if (command.size() > kMaxCommandBytes) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "a log entry of {} bytes for group {} exceeds the limit of {} bytes",
                        command.size(), ToInteger(context_.group), kMaxCommandBytes);
  }
  if (queued_bytes_ >= context_.options.max_pending_bytes) {
    co_return MakeError(ErrorCode::kUnavailable, "group {} has {} bytes of queued proposals",
                        ToInteger(context_.group), queued_bytes_);
  }
  const Future<Result<Bytes>> result(context_.rpc.loop());
  queued_bytes_ += sizeof(Proposal) + command.size();
  queued_proposals_.push_back({result, std::move(command)});
  context_.NotifyChange();
  co_await result.Wait();
  co_return std::move(result.GetValue());
}

Task<Status> Member::AwaitReadBarrier() {
  if (!IsLeader()) co_return MakeNotLeaderError(context_.group);
  if (!next_read_batch_) next_read_batch_.emplace(context_.rpc.loop());
  const Future<Status> result = *next_read_batch_;
  context_.NotifyChange();
  co_await result.Wait();
  co_return result.GetValue();
}

GroupStatus Member::GetStatus() const {
  GroupStatus status{core_.HasLog() || core_.leader_node(),
                     is_stopped_ ? std::nullopt : core_.leader_node(), core_.term(),
                     context_.applied_index};
  const Configuration& committed = core_.log().GetConfigurationAt(core_.log().commit_index());
  // The group depends on the previous voters until their removal has committed.
  for (const MemberId& voter :
       committed.previous_voters.empty() ? committed.voters : committed.previous_voters) {
    const bool is_stale = core_.leader() != nullptr
                              ? core_.leader()->IsStale(voter)
                              : voter.node == core_.self().node && voter != core_.self();
    if (!is_stale) status.voters.push_back(voter.node);
    ++status.voter_count;
  }
  if (core_.leader() != nullptr) status.stalled_nodes = core_.leader()->ListStalledNodes();
  status.inherited_idle_time = core_.inherited_idle_time();
  return status;
}

Status Member::VisitUnappliedCommands(const std::function<void(ByteView)>& visit) const {
  if (core_.is_snapshot_corrupt()) return {};
  if (!CanApply()) return {ErrorCode::kUnavailable, "a voter is still restoring its snapshot"};
  for (LogIndex index = context_.applied_index + 1; index <= core_.log().GetLastIndex();
       index = index + 1) {
    if (const auto* command = std::get_if<Bytes>(&core_.log().GetEntry(index).payload))
      visit(*command);
  }
  return {};
}

void Member::Receive(Message message) {
  if (is_stopped_) return;
  core_.Receive(std::move(message), context_.GetTime());
  if (core_.has_diverged()) {
    context_.ReportFailure(
        MakeError(ErrorCode::kCorruption,
                  "a leader contradicts a committed entry: too many disks are stale"));
  }
  context_.NotifyChange();
}

Task<Result<EmptyReply>> Member::ReceiveSnapshotPart(SnapshotPartRequest request) {
  if (is_stopped_) co_return MakeError(ErrorCode::kUnavailable, "the member has stopped");
  co_return co_await snapshots_.ReceivePart(std::move(request));
}

void Member::Stop() {
  is_stopped_ = true;
  snapshots_.Stop();
  core_.StepDown(context_.GetTime());
  context_.NotifyChange();
}

void Member::Fail(Status error) {
  context_.ReportFailure(std::move(error));
  HandleFailure();
}

Task<bool> Member::WaitUntilSynced(TimePoint deadline) {
  while (context_.failure.ok() && !core_.IsSynced()) {
    if (is_retrying_write_) co_return false;
    const bool has_changed = co_await context_.changed.Wait(deadline);
    if (!has_changed) co_return false;
  }
  co_return context_.failure.ok();
}

// The Notifier resumes this loop after the callbacks that are already posted, so the inputs of one
// iteration of the event loop form one batch.
Task<> Member::RunOutputLoop() {
  while (true) {
    if (context_.has_changed) {
      co_await Sleep(context_.rpc.loop(), Duration::zero());
    } else {
      co_await context_.changed.Wait();
    }
    context_.has_changed = false;
    ProcessOutputs();
  }
}

// Each heartbeat postpones a follower's deadline. The timer is not restarted for that.
Task<> Member::RunTimer() {
  while (true) {
    timer_deadline_ = core_.deadline();
    co_await deadline_advanced_.Wait(timer_deadline_);
    if (is_stopped_) co_return;
    if (context_.GetTime() < core_.deadline()) continue;
    core_.Tick(context_.GetTime());
    context_.NotifyChange();
  }
}

Task<> Member::WriteLog(LogWrite write) {
  const auto shared_write = std::make_shared<const LogWrite>(std::move(write));
  Status status = co_await context_.storage.WriteLog(context_.group, shared_write);
  while (!status.ok()) {
    if (!std::exchange(is_retrying_write_, true)) {
      Log(LogLevel::kError, "group {} cannot write its log, and retries: {}",
          ToInteger(context_.group), status.message());
    }
    co_await Sleep(context_.rpc.loop(), kWriteRetryDelay);
    status = co_await context_.storage.WriteLog(context_.group, shared_write);
  }
  is_retrying_write_ = false;
  // The leader sends the next piece of a learner's backlog when this one is acknowledged.
  if (core_.LacksCommittedEntries() && snapshots_.IsCatchUpPaced()) {
    co_await context_.storage.AwaitTransferTurn();
  }
  core_.FinishWrite(context_.GetTime());
  has_finished_write_ = true;
  context_.NotifyChange();
}

// I18. The files are otherwise read only after a restart, when memory cannot replace them any more.
Task<> Member::ScrubFiles() {
  const Duration timeout = context_.options.election_timeout;
  Duration pause = kScrubIntervalTimeouts * timeout;
  while (true) {
    co_await Sleep(context_.rpc.loop(), pause);
    if (is_stopped_) co_return;
    if (!core_.HasLog() || snapshots_.IsRewritePending()) continue;
    const TimePoint start_time = context_.GetTime();
    const Status status = co_await context_.storage.VerifyFiles(context_.group);
    pause = std::max(kScrubIntervalTimeouts * timeout,
                     kScrubPauseFactor * (context_.GetTime() - start_time));
    if (status.ok()) continue;
    pause = kScrubRetryTimeouts * timeout;
    core_.RequestWrite();
    snapshots_.RequestRewrite(core_.log().GetLastIndex(), status);
  }
}

void Member::ProcessOutputs() {
  if (!context_.failure.ok() && !is_stopped_) HandleFailure();
  if (core_.leader() == nullptr || serving_term_ != core_.term()) EndLeadership();
  if (!context_.failure.ok()) return;
  if (!is_stopped_) {
    if (IsLeader()) {
      AppendProposals(*core_.leader());
      StartReadBatch(*core_.leader());
    }
    core_.SetCanLead(
        CanApply() && core_.log().commit_index() <= context_.applied_index + kMaxLeaderBacklog,
        context_.GetTime());
    // A leader's appends leave before its own write starts, so the syncs overlap.
    for (Message& message : core_.TakeMessages()) {
      const NodeId node = message.recipient.node;
      context_.rpc.Send(node, GroupMessage{context_.group, std::move(message)});
    }
  }
  if (std::optional<LogWrite> write = core_.BeginWrite()) tasks_.Spawn(WriteLog(std::move(*write)));
  if (is_stopped_) return;
  if (core_.deadline() < timer_deadline_) deadline_advanced_.NotifyAll();

  snapshots_.Advance();
  if (!CanApply()) return;
  const Leader* leader = core_.leader();
  // The leader waits for a follower's sync and reply, so the follower applies a partial batch only
  // at another time, such as a heartbeat.
  const bool is_awaited = std::exchange(has_finished_write_, false) || !core_.IsSynced();
  if (leader == nullptr && is_awaited &&
      core_.log().commit_index() < context_.applied_index + kMaxApplyBatchSize) {
    return;
  }
  ApplyCommittedEntries();
  if (leader == nullptr || context_.applied_index < leader->first_index()) return;
  FinishReads(*leader);
  if (!IsLeader()) {
    Log(LogLevel::kInfo, "leading group {} in term {}", ToInteger(context_.group),
        ToInteger(core_.term()));
    serving_term_ = core_.term();
    context_.state_machine->OnLeadershipStarted(core_.term());
  }
}

void Member::HandleFailure() {
  Log(LogLevel::kError, "the member of group {} has stopped: {}", ToInteger(context_.group),
      context_.failure.message());
  Stop();
}

void Member::AppendProposals(Leader& leader) {
  while (!queued_proposals_.empty() && leader.CanPropose()) {
    Proposal& proposal = appended_proposals_.emplace_back(std::move(queued_proposals_.front()));
    queued_proposals_.pop_front();
    queued_bytes_ -= sizeof(Proposal) + proposal.command.size();
    proposal.index = leader.Propose(std::move(proposal.command));
  }
}

// I5: the heartbeats of the batch's round leave after each of its reads has started.
void Member::StartReadBatch(Leader& leader) {
  if (!next_read_batch_) return;
  read_batches_.push_back(
      {*next_read_batch_, leader.RequestReadRound(), core_.log().commit_index()});
  next_read_batch_.reset();
}

void Member::ApplyCommittedEntries() {
  LogIndex& index = context_.applied_index;
  const LogIndex last_index = std::min(core_.log().commit_index(), index + kMaxApplyBatchSize);
  if (index >= last_index) return;
  const TimePoint end_time = context_.GetTime() + kMaxApplyBatchTime;
  do {
    index = index + 1;
    const auto* command = std::get_if<Bytes>(&core_.log().GetEntry(index).payload);
    if (command == nullptr) continue;
    Bytes result = context_.state_machine->Apply(*command);
    if (!appended_proposals_.empty() && appended_proposals_.front().index == index) {
      appended_proposals_.front().result.SetValue(std::move(result));
      appended_proposals_.pop_front();
    }
  } while (index < last_index && context_.GetTime() < end_time);
  if (index < core_.log().commit_index()) context_.NotifyChange();
}

void Member::FinishReads(const Leader& leader) {
  while (!read_batches_.empty() && read_batches_.front().index <= context_.applied_index &&
         read_batches_.front().round <= leader.GetConfirmedReadRound()) {
    read_batches_.front().result.SetValue(Status());
    read_batches_.pop_front();
  }
}

void Member::EndLeadership() {
  if (!std::exchange(serving_term_, std::nullopt)) return;
  const Status not_leader = MakeNotLeaderError(context_.group);
  const Status outcome_unknown =
      MakeError(ErrorCode::kOutcomeUnknown, "leadership of group {} ended before the commit",
                ToInteger(context_.group));
  for (const Proposal& proposal : std::exchange(appended_proposals_, {})) {
    proposal.result.SetValue(outcome_unknown);
  }
  for (const Proposal& proposal : std::exchange(queued_proposals_, {})) {
    proposal.result.SetValue(not_leader);
  }
  queued_bytes_ = 0;
  for (const ReadBatch& batch : std::exchange(read_batches_, {})) batch.result.SetValue(not_leader);
  if (const auto batch = std::exchange(next_read_batch_, std::nullopt)) batch->SetValue(not_leader);
  if (context_.state_machine != nullptr) context_.state_machine->OnLeadershipEnded();
}

bool Member::CanApply() const {
  return context_.state_machine != nullptr && !snapshots_.NeedsRestore();
}

}  // namespace rostrum::raft
