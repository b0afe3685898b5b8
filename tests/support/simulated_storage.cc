#include "support/simulated_storage.h"

#include <utility>

#include "base/errors.h"

namespace rostrum {

std::map<RaftGroupId, raft::StoredGroup> SimulatedStorage::TakeStoredGroups() {
  std::map<RaftGroupId, raft::StoredGroup> groups;
  for (auto& [id, group] : disk_.groups) {
    if (std::exchange(group.is_log_corrupt, false)) group.stored.entries.clear();
    groups.emplace(id, group.stored);
  }
  return groups;
}

Task<Status> SimulatedStorage::WriteLog(RaftGroupId group,
                                        std::shared_ptr<const raft::LogWrite> write) {
  return PerformWrite([this, group, write] { disk_.groups[group].stored.ApplyWrite(*write); });
}

void SimulatedStorage::ReleaseLog(RaftGroupId group, raft::LogIndex index) {
  if (index != raft::LogIndex{}) disk_.groups[group].stored.TrimToSnapshot();
}

Task<Status> SimulatedStorage::WriteSnapshotPart(RaftGroupId group, uint32_t part_index,
                                                 Bytes part) {
  std::vector<Bytes>& parts = pending_parts_[group];
  if (part_index == 0) parts.clear();
  ROSTRUM_CHECK(parts.size() == part_index);
  parts.push_back(std::move(part));
  auto write = PerformWrite([] {});
  co_return co_await write;
}

Task<Status> SimulatedStorage::CommitSnapshot(RaftGroupId group, raft::SnapshotMetadata metadata) {
  return PerformWrite([this, group, metadata] {
    std::vector<Bytes> parts = std::exchange(pending_parts_[group], {});
    if (metadata.part_count == 0) parts.clear();
    ROSTRUM_CHECK(parts.size() == metadata.part_count);
    SimulatedRaftDisk::Group& files = disk_.groups[group];
    files.stored.snapshot = metadata;
    files.snapshot_parts = std::move(parts);
    files.is_snapshot_corrupt = files.is_log_corrupt = false;
  });
}

Task<Result<Bytes>> SimulatedStorage::ReadSnapshotPart(RaftGroupId group,
                                                       raft::LogIndex snapshot_index,
                                                       uint32_t part_index) {
  co_await AwaitDisk();
  if (conditions_.read_error != ErrorCode::kOk) {
    co_return MakeError(conditions_.read_error, "injected read error");
  }
  const SimulatedRaftDisk::Group& files = disk_.groups[group];
  if (files.stored.snapshot.position.index != snapshot_index) {
    co_return MakeError(ErrorCode::kNotFound, "the snapshot has been replaced");
  }
  if (files.is_snapshot_corrupt) co_return MakeError(ErrorCode::kCorruption, "injected corruption");
  co_return files.snapshot_parts.at(part_index);
}

Task<Status> SimulatedStorage::VerifyFiles(RaftGroupId group) {
  co_await AwaitDisk();
  if (conditions_.read_error != ErrorCode::kOk) {
    co_return MakeError(conditions_.read_error, "injected read error");
  }
  const SimulatedRaftDisk::Group& files = disk_.groups[group];
  if (!files.is_snapshot_corrupt && !files.is_log_corrupt) co_return Status();
  co_return MakeError(ErrorCode::kCorruption, "injected corruption");
}

Task<> SimulatedStorage::AwaitTransferTurn() { return Sleep(loop_, DrawLatency()); }

Task<Status> SimulatedStorage::RunInBackground(RaftGroupId /*group*/, std::function<Status()> job) {
  co_await Sleep(loop_, DrawLatency());
  co_return job();
}

Task<Status> SimulatedStorage::PerformWrite(std::function<void()> update_disk) {
  const ErrorCode error = conditions_.write_error;
  const bool is_early = error != ErrorCode::kBackpressure && loop_.GenerateRandom() % 4 == 0;
  if (is_early) update_disk();
  co_await AwaitDisk();
  if (error != ErrorCode::kOk) co_return MakeError(error, "injected write error");
  if (!is_early) update_disk();
  co_return Status();
}

Task<> SimulatedStorage::AwaitDisk() {
  co_await Sleep(loop_, DrawLatency());
  while (conditions_.is_hung) co_await conditions_changed_.Wait();
}

Duration SimulatedStorage::DrawLatency() {
  const Duration range = conditions_.max_latency - conditions_.min_latency;
  return conditions_.min_latency + Duration(loop_.GenerateRandom() % (range.count() + 1));
}

}  // namespace rostrum
