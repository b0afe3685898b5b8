#include "raft/snapshot_manager.h"

#include <algorithm>
#include <chrono>
#include <memory>
#include <utility>

#include "base/checksum.h"
#include "base/errors.h"
#include "base/log.h"
#include "base/scope_exit.h"

namespace rostrum::raft {
namespace {

// In election timeouts. A commit that takes longer still finishes.
constexpr int kPartTimeoutFactor = 5;
constexpr Duration kPartTimeoutPerMiB = std::chrono::milliseconds(200);
// Leaves the disk and the event loop to commits for most of a snapshot's duration.
constexpr Duration kPausePerSlice = std::chrono::microseconds(250);
constexpr uint32_t kUnpacedPartCount = 16;
constexpr Duration kSnapshotRetryDelay = std::chrono::seconds(5);
constexpr Duration kReadRetryDelay = std::chrono::milliseconds(200);
constexpr Duration kReadRetryTimeout = std::chrono::seconds(5);

}  // namespace

SnapshotManager::SnapshotManager(MemberContext& context, SnapshotMetadata stored_snapshot)
    : context_(context),
      core_(context.core),
      snapshot_(std::move(stored_snapshot)),
      snapshot_owner_(core_.self()),
      state_owner_(core_.self()) {}

void SnapshotManager::Advance() {
  if (std::exchange(state_owner_, core_.self()) != core_.self()) {
    DetachStateMachine();
    if (context_.state_machine != nullptr) ResetStateMachine();
    rewrite_index_.reset();
  }
  if (writer_ == Writer::kRemote && context_.GetTime() >= incoming_.expiry) {
    writer_ = Writer::kNone;
    incoming_ = {};
  }

  Leader* leader = core_.leader();
  if (leader == nullptr || sending_term_ != core_.term()) send_tasks_.CancelAll();
  if (leader != nullptr) {
    sending_term_ = core_.term();
    for (const MemberId member : leader->TakeSnapshotRequests()) {
      send_tasks_.Spawn(SendSnapshot(member));
    }
  }

  // An erased log's snapshot is deleted only after the vote floor that replaces it is durable.
  if (snapshot_owner_ != core_.self() && writer_ == Writer::kNone && core_.IsSynced() &&
      context_.GetTime() >= retry_time_) {
    StartCommit({});
  }
  if (context_.state_machine == nullptr || restore_task_.GetTaskCount() > 0) return;
  if (NeedsRestore()) {
    DetachStateMachine();
    restore_task_.Spawn(RestoreSnapshot());
  } else if (writer_ == Writer::kNone && take_task_.GetTaskCount() == 0 && IsSnapshotDue()) {
    take_task_.Spawn(TakeSnapshot());
  }
}

bool SnapshotManager::NeedsRestore() const {
  return context_.applied_index < core_.log().GetBaseIndex();
}

// A group without a leader may be waiting for this member.
bool SnapshotManager::IsCatchUpPaced() const {
  return core_.leader_node() && core_.leader() == nullptr && !IsTransferUrgent(core_.self());
}

void SnapshotManager::RequestRewrite(LogIndex index, const Status& cause) {
  if (!core_.HasLog()) return;
  if (!rewrite_index_) {
    Log(LogLevel::kError, "group {} rewrites its damaged files from memory: {}",
        ToInteger(context_.group), cause.message());
  }
  rewrite_index_ = std::min(index, rewrite_index_.value_or(index));
  context_.NotifyChange();
}

Task<Result<EmptyReply>> SnapshotManager::ReceivePart(SnapshotPartRequest request) {
  ROSTRUM_CO_RETURN_IF_ERROR(AcceptFragment(request));
  if (request.fragment.has_more) co_return EmptyReply{};
  if (request.part_index < request.metadata.part_count) {
    Bytes part = std::exchange(incoming_.part, {});
    ROSTRUM_CO_RETURN_IF_ERROR(co_await context_.storage.WriteSnapshotPart(
        context_.group, request.part_index, std::move(part)));
    if (request.is_paced) co_await context_.storage.AwaitTransferTurn();
  } else {
    const Future<Status> commit = StartCommit(std::move(request.metadata));
    co_await commit.Wait();
    ROSTRUM_CO_RETURN_IF_ERROR(commit.GetValue());
  }
  co_return EmptyReply{};
}

void SnapshotManager::DetachStateMachine() {
  take_task_.CancelAll();
  restore_task_.CancelAll();
  context_.applied_index = LogIndex{};
}

void SnapshotManager::Stop() {
  for (TaskGroup* tasks : {&commit_task_, &take_task_, &restore_task_, &send_tasks_}) {
    tasks->CancelAll();
  }
}

bool SnapshotManager::IsSnapshotDue() const {
  if (snapshot_owner_ != core_.self() || context_.GetTime() < retry_time_) return false;
  if (rewrite_index_ &&
      context_.applied_index >= std::max(*rewrite_index_, snapshot_.position.index)) {
    return true;
  }
  // Proportional to the snapshot's size, which bounds both write amplification and log memory.
  // The part that differs between members keeps a majority from writing snapshots at once.
  const uint64_t jitter_bytes = MixBits(core_.self().nonce + ToInteger(snapshot_.position.index)) %
                                (snapshot_.byte_count / 4 + 1);
  uint64_t threshold =
      std::max(context_.options.min_compaction_bytes, snapshot_.byte_count / 2 + jitter_bytes);
  // A new snapshot restarts the transfers of the current one.
  if (send_tasks_.GetTaskCount() > 0) threshold *= 4;
  return core_.log().CountBytes(snapshot_.position.index, context_.applied_index) >= threshold;
}

Task<> SnapshotManager::TakeSnapshot() {
  writer_ = Writer::kLocal;
  const ScopeExit release_writer([this] {
    if (writer_ == Writer::kLocal) writer_ = Writer::kNone;
  });
  SnapshotMetadata snapshot{core_.log().GetPosition(context_.applied_index),
                            core_.log().GetConfigurationAt(context_.applied_index)};
  const std::unique_ptr<SnapshotSource> source = context_.state_machine->BeginSnapshot();
  while (std::optional<Bytes> part = source->ReadNextPart()) {
    snapshot.byte_count += part->size();
    const Status status = co_await context_.storage.WriteSnapshotPart(
        context_.group, snapshot.part_count, std::move(*part));
    if (!status.ok()) {
      Log(LogLevel::kWarning, "group {} cannot write a snapshot: {}", ToInteger(context_.group),
          status.message());
      retry_time_ = context_.GetTime() + kSnapshotRetryDelay;
      co_return;
    }
    if (++snapshot.part_count <= kUnpacedPartCount) continue;
    do {
      co_await Sleep(context_.rpc.loop(), kPausePerSlice);
    } while (!source->PrepareNextPart());
  }
  // The snapshot is in progress for as long as `source` exists.
  const Future<Status> commit = StartCommit(std::move(snapshot));
  co_await commit.Wait();
}

void SnapshotManager::ResetStateMachine() {
  std::unique_ptr<SnapshotSink> sink = context_.state_machine->BeginRestore();
  sink->InstallState();
  context_.storage.ReleaseInBackground(context_.group, std::move(sink));
}

Task<> SnapshotManager::RestoreSnapshot() {
  LogIndex index = snapshot_.position.index;
  ResetStateMachine();  // The member never has the memory of two states.
  std::shared_ptr<SnapshotSink> sink = context_.state_machine->BeginRestore();
  const ScopeExit release_sink(
      [&] { context_.storage.ReleaseInBackground(context_.group, std::move(sink)); });
  const Status status = co_await RestoreParts(snapshot_, sink);
  if (status.ok()) {
    if (sink->CanApplyCommands()) index = co_await ReplayLog(index, sink);
    sink->InstallState();
    context_.applied_index = index;
  }
  context_.NotifyChange();
}

Task<Status> SnapshotManager::RestoreParts(SnapshotMetadata snapshot,
                                           const std::shared_ptr<SnapshotSink>& sink) {
  for (uint32_t index = 0; index < snapshot.part_count; ++index) {
    Result<Bytes> part = co_await ReadPartToRestore(snapshot.position, index);
    ROSTRUM_CO_RETURN_IF_ERROR(part);
    Task<Status> addition = context_.storage.RunInBackground(
        context_.group, [sink, data = std::move(*part)] { return sink->AddPart(data); });
    const Status status = co_await addition;
    // The checksum was valid, so another copy of the part would be refused too.
    if (!status.ok()) {
      context_.ReportFailure(status);
      if (context_.options.on_failure) context_.options.on_failure(status);
      co_return status;
    }
    if (index >= kUnpacedPartCount && IsCatchUpPaced()) {
      co_await context_.storage.AwaitTransferTurn();
    }
  }
  co_return Status();
}

// A learner's backlog takes up to seconds to apply, and the loop may lead other groups.
Task<LogIndex> SnapshotManager::ReplayLog(LogIndex index,
                                          const std::shared_ptr<SnapshotSink>& sink) {
  const EntryLog& log = core_.log();
  // A newer snapshot may replace the log during any suspension.
  for (bool is_last_batch = false;
       !is_last_batch && IsCatchUpPaced() && index >= log.GetBaseIndex();) {
    if (index >= log.commit_index()) {
      if (!core_.LacksCommittedEntries()) break;
      co_await context_.changed.Wait();
      continue;
    }
    std::vector<Entry> entries = log.CopyEntries(index, context_.options.catch_up_bytes);
    entries.resize(std::min(entries.size(), log.commit_index() - index));
    index = index + entries.size();
    is_last_batch = index == log.commit_index() && !core_.LacksCommittedEntries();
    Task<Status> replay =
        context_.storage.RunInBackground(context_.group, [sink, entries = std::move(entries)] {
          for (const Entry& entry : entries) {
            if (const auto* command = std::get_if<Bytes>(&entry.payload))
              sink->ApplyCommand(*command);
          }
          return Status();
        });
    std::ignore = co_await replay;
  }
  co_return index;
}

Task<> SnapshotManager::SendSnapshot(MemberId recipient) {
  const LogIndex index = snapshot_.position.index;
  const Status status = co_await SendParts(recipient, snapshot_);
  if (core_.leader() == nullptr || core_.term() != sending_term_) co_return;
  core_.leader()->FinishSnapshot(recipient, status.ok() ? std::optional(index) : std::nullopt);
  context_.NotifyChange();
}

// Commits may depend on a voter, and a log that grows quickly would replace the snapshot before a
// paced transfer ends.
bool SnapshotManager::IsTransferUrgent(MemberId recipient) const {
  const EntryLog& log = core_.log();
  return std::ranges::count(log.GetConfiguration().voters, recipient) > 0 ||
         log.CountBytes(snapshot_.position.index, log.GetLastIndex()) > snapshot_.byte_count;
}

Task<Status> SnapshotManager::SendParts(MemberId recipient, SnapshotMetadata snapshot) {
  EventLoop& loop = context_.rpc.loop();
  SnapshotPartRequest request{context_.group, recipient, loop.GenerateRandom(), snapshot};
  for (; request.part_index <= snapshot.part_count; ++request.part_index) {
    Bytes data;
    if (request.part_index < snapshot.part_count) {
      Result<Bytes> part = co_await context_.storage.ReadSnapshotPart(
          context_.group, snapshot.position.index, request.part_index);
      if (!part.ok() && part.code() != ErrorCode::kNotFound) {
        RequestRewrite(snapshot.position.index, part.status());
      }
      ROSTRUM_CO_RETURN_IF_ERROR(part);
      data = std::move(*part);
    }
    request.is_paced = request.part_index >= kUnpacedPartCount && !IsTransferUrgent(recipient);
    ROSTRUM_CO_RETURN_IF_ERROR(co_await SendPart(request, std::move(data)));
  }
  co_return Status();
}

Task<Status> SnapshotManager::SendPart(SnapshotPartRequest& request, Bytes part) {
  ByteView remaining_data = part;
  do {
    request.part_offset = part.size() - remaining_data.size();
    request.fragment = ConsumeFragment(remaining_data);
    request.checksum = ComputeChecksum(request.fragment.data);
    // The recipient writes the whole part before its last reply.
    const TimePoint deadline = context_.rpc.loop().MakeDeadline(
        GetPartTimeout(request.fragment.has_more ? 0 : part.size()));
    ROSTRUM_CO_RETURN_IF_ERROR(
        co_await context_.rpc.Call(request.recipient.node, request, deadline));
    if (core_.leader() != nullptr) core_.leader()->RecordSnapshotProgress(request.recipient);
    if (request.is_paced) co_await context_.storage.AwaitTransferTurn();
  } while (request.fragment.has_more);
  co_return Status();
}

Duration SnapshotManager::GetPartTimeout(uint64_t part_size) const {
  return kPartTimeoutFactor * context_.options.election_timeout +
         kPartTimeoutPerMiB * static_cast<int64_t>(part_size / kMiB);
}

Future<Status> SnapshotManager::StartCommit(SnapshotMetadata snapshot) {
  Future<Status> result(context_.rpc.loop());
  commit_task_.Spawn(ResolveFuture(CommitSnapshot(std::move(snapshot)), result));
  return result;
}

Task<Status> SnapshotManager::CommitSnapshot(SnapshotMetadata snapshot) {
  writer_ = Writer::kCommit;
  const MemberId owner = core_.self();
  const Status status = co_await context_.storage.CommitSnapshot(context_.group, snapshot);
  writer_ = Writer::kNone;
  if (status.ok()) {
    snapshot_ = std::move(snapshot);
    snapshot_owner_ = owner;
    if (owner == core_.self()) {
      if (rewrite_index_ <= snapshot_.position.index) rewrite_index_.reset();
      core_.InstallSnapshot(snapshot_, context_.GetTime());
      context_.storage.ReleaseLog(context_.group, snapshot_.position.index);
    }
    context_.NotifyChange();
  } else {
    retry_time_ = context_.GetTime() + kSnapshotRetryDelay;
  }
  co_return status;
}

Task<Result<Bytes>> SnapshotManager::ReadPartToRestore(LogPosition position, uint32_t part_index) {
  const TimePoint deadline = context_.GetTime() + kReadRetryTimeout;
  while (true) {
    Result<Bytes> part =
        co_await context_.storage.ReadSnapshotPart(context_.group, position.index, part_index);
    const bool is_corrupt = part.code() == ErrorCode::kCorruption;
    if (is_corrupt && !core_.is_snapshot_corrupt() && !core_.leader_node()) {
      Log(LogLevel::kError,
          "group {} keeps its damaged snapshot until it has a leader, or until `rostrum recover`: "
          "{}",
          ToInteger(context_.group), part.status().message());
    }
    if (is_corrupt != core_.is_snapshot_corrupt()) {
      core_.SetSnapshotCorrupt(is_corrupt);
      context_.NotifyChange();
    }
    if (part.ok() || part.code() == ErrorCode::kNotFound || !core_.HasLog()) co_return part;
    // Without a leader, these files may be the last copy. Unlike wrong bytes, a failed read is
    // likely to be transient.
    if (core_.leader_node() && (is_corrupt || context_.GetTime() >= deadline)) {
      // The log is useless without its snapshot. The node rejoins like one with a stale disk.
      Log(LogLevel::kError, "group {} discards its damaged snapshot and rejoins: {}",
          ToInteger(context_.group), part.status().message());
      core_.EraseLog(position, context_.GetTime());
      context_.NotifyChange();
      co_return part;
    }
    co_await Sleep(context_.rpc.loop(), kReadRetryDelay);
  }
}

Status SnapshotManager::AcceptFragment(const SnapshotPartRequest& request) {
  const Bytes& data = request.fragment.data;
  if (ComputeChecksum(data) != request.checksum) {
    return MakeError(ErrorCode::kCorruption, "snapshot part {} fails its checksum",
                     request.part_index);
  }
  if (request.recipient != core_.self() || writer_ == Writer::kCommit ||
      request.metadata.position.index <= core_.log().commit_index()) {
    return MakeError(ErrorCode::kUnavailable, "the member does not need the snapshot at index {}",
                     ToInteger(request.metadata.position.index));
  }
  if (request.part_index == 0 && request.part_offset == 0) {
    take_task_.CancelAll();
    writer_ = Writer::kRemote;
    incoming_ = {request.transfer_id};
  }
  if (writer_ != Writer::kRemote || incoming_.id != request.transfer_id ||
      incoming_.next_part_index != request.part_index ||
      incoming_.part.size() != request.part_offset) {
    return MakeError(ErrorCode::kUnavailable, "snapshot part {} is out of sequence",
                     request.part_index);
  }
  incoming_.part.insert(incoming_.part.end(), data.begin(), data.end());
  if (!request.fragment.has_more) ++incoming_.next_part_index;
  incoming_.expiry = context_.GetTime() + 2 * GetPartTimeout(incoming_.part.size());
  return {};
}

}  // namespace rostrum::raft
