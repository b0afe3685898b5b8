#pragma once

#include <chrono>
#include <map>
#include <vector>

#include "base/notifier.h"
#include "raft/storage.h"

namespace rostrum {

// The synced Raft state of one node. Assign an earlier copy to roll it back, or `{}` to wipe it.
struct SimulatedRaftDisk {
  struct Group {
    raft::StoredGroup stored;
    std::vector<Bytes> snapshot_parts;
    bool is_snapshot_corrupt = false;
    bool is_log_corrupt = false;  // A restart loses the entries, unless a snapshot comes first.
  };

  std::map<RaftGroupId, Group> groups;
};

struct StorageConditions {
  // The latency of each operation is uniform in this range.
  Duration min_latency = std::chrono::microseconds(300);
  Duration max_latency = std::chrono::microseconds(600);
  // The result of every write: kBackpressure for a full disk, or kIoError for a failed sync.
  ErrorCode write_error = ErrorCode::kOk;
  ErrorCode read_error = ErrorCode::kOk;  // The result of every read.
  bool is_hung = false;                   // No read or write finishes until this is reset.
};

// One process's access to a SimulatedRaftDisk. A write that a crash interrupts either reaches the
// disk or is torn, which its checksum turns into no write.
class SimulatedStorage : public raft::Storage {
 public:
  // Uses an empty disk of its own.
  explicit SimulatedStorage(EventLoop& loop) : loop_(loop), disk_(own_disk_) {}
  SimulatedStorage(EventLoop& loop, SimulatedRaftDisk& disk) : loop_(loop), disk_(disk) {}

  void SetConditions(const StorageConditions& conditions) {
    conditions_ = conditions;
    conditions_changed_.NotifyAll();
  }

  std::map<RaftGroupId, raft::StoredGroup> TakeStoredGroups() override;
  Task<Status> WriteLog(RaftGroupId group, std::shared_ptr<const raft::LogWrite> write) override;
  void ReleaseLog(RaftGroupId group, raft::LogIndex index) override;
  Task<Status> WriteSnapshotPart(RaftGroupId group, uint32_t part_index, Bytes part) override;
  Task<Status> CommitSnapshot(RaftGroupId group, raft::SnapshotMetadata metadata) override;
  Task<Result<Bytes>> ReadSnapshotPart(RaftGroupId group, raft::LogIndex snapshot_index,
                                       uint32_t part_index) override;
  Task<Status> VerifyFiles(RaftGroupId group) override;
  Task<> AwaitTransferTurn() override;
  Task<Status> RunInBackground(RaftGroupId group, std::function<Status()> job) override;
  void ReleaseInBackground(RaftGroupId /*group*/, std::shared_ptr<void> /*object*/) override {}

 private:
  // Runs `update_disk` at the start or at the end of the operation's latency.
  Task<Status> PerformWrite(std::function<void()> update_disk);
  Task<> AwaitDisk();
  Duration DrawLatency();

  EventLoop& loop_;
  SimulatedRaftDisk own_disk_;
  SimulatedRaftDisk& disk_;
  StorageConditions conditions_;
  Notifier conditions_changed_{loop_};
  std::map<RaftGroupId, std::vector<Bytes>> pending_parts_;
};

}  // namespace rostrum
