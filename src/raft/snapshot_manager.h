#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/future.h"
#include "raft/member_context.h"

namespace rostrum::raft {

// Takes, restores, sends, receives and deletes one member's snapshots. It handles one part per
// callback, so the loop never stalls, and has one part per transfer in flight.
class SnapshotManager {
 public:
  SnapshotManager(MemberContext& context, SnapshotMetadata stored_snapshot);

  // Starts the work that the core's state calls for.
  void Advance();
  // While true, the state machine's contents are incomplete and no command may be applied.
  bool NeedsRestore() const;
  // True if nothing waits for this member, so its catch-up yields to the node's other groups.
  bool IsCatchUpPaced() const;

  // Replaces damaged files with a snapshot of the state machine, once it has applied `index`.
  void RequestRewrite(LogIndex index, const Status& cause);
  bool IsRewritePending() const { return rewrite_index_.has_value(); }

  Task<Result<EmptyReply>> ReceivePart(SnapshotPartRequest request);

  // Cancels the work that uses the state machine.
  void DetachStateMachine();
  void Stop();

 private:
  // The user of the storage's one pending snapshot.
  enum class Writer : uint8_t { kNone, kLocal, kRemote, kCommit };

  struct IncomingTransfer {
    uint64_t id = 0;
    uint32_t next_part_index = 0;
    TimePoint expiry;
    Bytes part;  // The fragments of part `next_part_index` so far.
  };

  bool IsSnapshotDue() const;
  Task<> TakeSnapshot();
  void ResetStateMachine();
  Task<> RestoreSnapshot();
  Task<Status> RestoreParts(SnapshotMetadata snapshot, const std::shared_ptr<SnapshotSink>& sink);
  // Applies entries after `index` to `sink`, and returns the last index that `sink` includes.
  Task<LogIndex> ReplayLog(LogIndex index, const std::shared_ptr<SnapshotSink>& sink);
  Task<> SendSnapshot(MemberId recipient);
  bool IsTransferUrgent(MemberId recipient) const;
  Task<Status> SendParts(MemberId recipient, SnapshotMetadata snapshot);
  Task<Status> SendPart(SnapshotPartRequest& request, Bytes part);
  Duration GetPartTimeout(uint64_t part_size) const;
  // The commit continues if the caller is cancelled, so that `snapshot_` follows the storage.
  Future<Status> StartCommit(SnapshotMetadata snapshot);
  Task<Status> CommitSnapshot(SnapshotMetadata snapshot);
  Task<Result<Bytes>> ReadPartToRestore(LogPosition position, uint32_t part_index);
  Status AcceptFragment(const SnapshotPartRequest& request);

  MemberContext& context_;
  Core& core_;
  SnapshotMetadata snapshot_;  // The storage's current snapshot.
  MemberId snapshot_owner_;    // If it is not the core's id, the core has erased its log since.
  MemberId state_owner_;       // Likewise for the contents of the state machine.
  Writer writer_ = Writer::kNone;
  IncomingTransfer incoming_;
  TimePoint retry_time_;  // Delays the next local snapshot after a failed write.
  std::optional<LogIndex> rewrite_index_;
  Term sending_term_{};
  TaskGroup commit_task_;
  TaskGroup take_task_;
  TaskGroup restore_task_;
  TaskGroup send_tasks_;
};

}  // namespace rostrum::raft
