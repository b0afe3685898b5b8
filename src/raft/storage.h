#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>

#include "base/event_loop.h"
#include "base/task.h"
#include "raft/types.h"
#include "rostrum/status.h"

namespace rostrum::raft {

// The logs and snapshots of one node's groups. Files and the simulator implement it. A group's
// snapshot operations take effect in the order in which they start, even if they are cancelled.
class Storage {
 public:
  virtual ~Storage() = default;

  // Returns what earlier processes left. Call it once.
  virtual std::map<RaftGroupId, StoredGroup> TakeStoredGroups() = 0;

  // Returns once `write` is synced. At most one per group may be in progress. After an error,
  // the same write must be repeated. kBackpressure means a full disk.
  virtual Task<Status> WriteLog(RaftGroupId group, std::shared_ptr<const LogWrite> write) = 0;
  // Permits the deletion of the entries up to `index`, which the current snapshot includes.
  virtual void ReleaseLog(RaftGroupId group, LogIndex index) = 0;

  // Adds a part to the group's pending snapshot. Part 0 replaces an earlier pending snapshot.
  virtual Task<Status> WriteSnapshotPart(RaftGroupId group, uint32_t part_index, Bytes part) = 0;
  // Atomically and durably makes the pending snapshot current. Default `metadata` deletes the
  // current snapshot instead. After an error, either snapshot may be current after a restart.
  virtual Task<Status> CommitSnapshot(RaftGroupId group, SnapshotMetadata metadata) = 0;
  // Returns kNotFound if the current snapshot does not end at `snapshot_index`.
  virtual Task<Result<Bytes>> ReadSnapshotPart(RaftGroupId group, LogIndex snapshot_index,
                                               uint32_t part_index) = 0;

  // Reads the group's files back from the disk, at a low rate. After an error, the next log write
  // and a snapshot that includes the present entries replace them.
  virtual Task<Status> VerifyFiles(RaftGroupId group) = 0;

  // Returns when the next part of a snapshot may be sent, received or restored. The groups take
  // turns, because they share the node's disk and loop.
  virtual Task<> AwaitTransferTurn() = 0;

  // These keep a restore off the loop, which may lead other groups. They count as snapshot
  // operations.
  virtual Task<Status> RunInBackground(RaftGroupId group, std::function<Status()> job) = 0;
  virtual void ReleaseInBackground(RaftGroupId group, std::shared_ptr<void> object) = 0;
};

// Completions run on `loop`, which must outlive the storage. `on_log_write` runs there before each
// log write. If the filesystem is full, the writing thread calls `free_space`, and tries again
// if that returns true.
Result<std::unique_ptr<Storage>> OpenFileStorage(
    EventLoop& loop, const std::filesystem::path& directory,
    std::function<void()> on_log_write = [] {},
    std::function<bool()> free_space = [] { return false; });

}  // namespace rostrum::raft
