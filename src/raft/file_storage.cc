#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/file.h"
#include "base/thread_pool.h"
#include "raft/log_file.h"
#include "raft/record_file.h"
#include "raft/snapshot_file.h"
#include "raft/storage.h"

namespace rostrum::raft {
namespace {

constexpr Duration kTransferInterval = std::chrono::milliseconds(2);  // About 32 MB/s.
constexpr Duration kVerificationTimePerMiB = std::chrono::milliseconds(125);

// Each group has its own log thread, so its syncs wait neither for other groups nor for snapshots.
struct GroupFiles {
  GroupFiles(const std::filesystem::path& directory, FileReclaimer& file_reclaimer)
      : reclaimer(file_reclaimer), log(directory), snapshot(directory, reclaimer) {}

  // Runs on `log_thread`.
  void DeleteSegments(LogIndex index) {
    for (const std::filesystem::path& path : log.ReleaseSegments(index)) {
      reclaimer.DeleteSegment(path);
    }
  }

  FileReclaimer& reclaimer;
  LogFile log;
  SnapshotFile snapshot;
  ThreadPool snapshot_thread{"raft-snapshot", /*max_thread_count=*/1};
  ThreadPool log_thread{"raft-log", /*max_thread_count=*/1};
};

class FileStorage : public Storage {
 public:
  FileStorage(EventLoop& loop, std::filesystem::path directory, std::function<void()> on_log_write,
              std::function<bool()> free_space)
      : loop_(loop),
        directory_(std::move(directory)),
        on_log_write_(std::move(on_log_write)),
        free_space_(std::move(free_space)) {}

  Status LoadGroups() {
    // The sync can fail on a read-only disk, whose replicas the node still serves.
    const Status creation = CreateDurableDirectory(directory_);
    const Result<std::vector<uint64_t>> numbers = ListNumberedFiles(directory_, kGroupPrefix);
    if (!numbers.ok()) return creation.ok() ? numbers.status() : creation;
    for (const uint64_t number : *numbers) {
      const auto group = static_cast<RaftGroupId>(number);
      const Status status = LoadGroup(group);
      if (status.code() == ErrorCode::kIoError) {
        stored_groups_[group] = {
            .load_error = MakeError(status.code(),
                                    "cannot load {}: {}; restart the node once the disk works, or "
                                    "after deleting that directory",
                                    GetDirectory(group).string(), status.message())};
      } else if (!status.ok()) {
        return MakeError(status.code(), "cannot load {}: {}", GetDirectory(group).string(),
                         status.message());
      }
    }
    return {};
  }

  std::map<RaftGroupId, StoredGroup> TakeStoredGroups() override {
    return std::exchange(stored_groups_, {});
  }

  Task<Status> WriteLog(RaftGroupId group, std::shared_ptr<const LogWrite> write) override {
    on_log_write_();
    GroupFiles& files = GetFiles(group);
    return files.log_thread.Run(loop_, [this, &files, write = std::move(write)] {
      Status status = files.log.Write(*write);
      while (status.code() == ErrorCode::kBackpressure && free_space_())
        status = files.log.Write(*write);
      if (status.ok()) files.DeleteSegments(LogIndex{});  // Those that the write has made obsolete.
      return status;
    });
  }

  void ReleaseLog(RaftGroupId group, LogIndex index) override {
    GroupFiles& files = GetFiles(group);
    files.log_thread.Post([&files, index] { files.DeleteSegments(index); });
  }

  Task<Status> WriteSnapshotPart(RaftGroupId group, uint32_t part_index, Bytes part) override {
    GroupFiles& files = GetFiles(group);
    return files.snapshot_thread.Run(loop_, [&files, part_index, part = std::move(part)] {
      return files.snapshot.WritePart(part_index, part);
    });
  }

  Task<Status> CommitSnapshot(RaftGroupId group, SnapshotMetadata metadata) override {
    GroupFiles& files = GetFiles(group);
    return files.snapshot_thread.Run(
        loop_, [&files, metadata] { return files.snapshot.Commit(metadata); });
  }

  Task<Result<Bytes>> ReadSnapshotPart(RaftGroupId group, LogIndex snapshot_index,
                                       uint32_t part_index) override {
    GroupFiles& files = GetFiles(group);
    return files.snapshot_thread.Run(loop_, [&files, snapshot_index, part_index] {
      return files.snapshot.ReadPart(snapshot_index, part_index);
    });
  }

  Task<Status> VerifyFiles(RaftGroupId group) override {
    GroupFiles& files = GetFiles(group);
    ROSTRUM_CO_RETURN_IF_ERROR(co_await VerifyLog(files));
    co_return co_await VerifySnapshot(group, files);
  }

  Task<> AwaitTransferTurn() override {
    last_turn_time_ = std::max(loop_.GetTime(), last_turn_time_ + kTransferInterval);
    return Sleep(loop_, loop_.GetTimeUntil(last_turn_time_));
  }

  Task<Status> RunInBackground(RaftGroupId group, std::function<Status()> job) override {
    return GetFiles(group).snapshot_thread.Run(loop_, std::move(job));
  }

  void ReleaseInBackground(RaftGroupId group, std::shared_ptr<void> object) override {
    GetFiles(group).snapshot_thread.Post(
        [object = std::move(object)]() mutable { object.reset(); });
  }

 private:
  Task<std::vector<SegmentExtent>> ListSegments(GroupFiles& files) {
    return files.log_thread.Run(loop_, [&files] { return files.log.ListSegments(); });
  }

  // The reads run on the snapshot thread, so that they delay no commit.
  Task<Status> VerifyLog(GroupFiles& files) {
    const std::vector<SegmentExtent> segments = co_await ListSegments(files);
    for (const SegmentExtent& segment : segments) {
      auto check = files.snapshot_thread.Run(loop_, [segment] { return VerifySegment(segment); });
      const Status status = co_await check;
      if (!status.ok()) {
        const std::vector<SegmentExtent> needed_segments = co_await ListSegments(files);
        if (std::ranges::count(needed_segments, segment.path, &SegmentExtent::path) == 0) continue;
        files.log_thread.Post([&files] { files.log.CloseSegment(); });
        co_return status;
      }
      co_await Sleep(loop_, kVerificationTimePerMiB * segment.size / kMiB);
    }
    co_return Status();
  }

  Task<Status> VerifySnapshot(RaftGroupId group, GroupFiles& files) {
    auto check =
        files.snapshot_thread.Run(loop_, [&files] { return files.snapshot.VerifyFooter(); });
    const Result<SnapshotMetadata> snapshot = co_await check;
    ROSTRUM_CO_RETURN_IF_ERROR(snapshot);
    for (uint32_t index = 0; index < snapshot->part_count; ++index) {
      const Result<Bytes> part = co_await ReadSnapshotPart(group, snapshot->position.index, index);
      if (part.code() == ErrorCode::kNotFound) break;  // A newer snapshot has replaced it.
      ROSTRUM_CO_RETURN_IF_ERROR(part);
      co_await Sleep(loop_, kVerificationTimePerMiB * part->size() / kMiB);
    }
    co_return Status();
  }

  Status LoadGroup(RaftGroupId group) {
    GroupFiles& files = GetFiles(group);
    Result<SnapshotMetadata> snapshot = files.snapshot.Load();
    ROSTRUM_RETURN_IF_ERROR(snapshot);
    StoredGroup& stored = stored_groups_[group];
    stored.snapshot = std::move(*snapshot);
    ROSTRUM_RETURN_IF_ERROR(files.log.Load(stored));
    // A killed process may have renamed or created a file without syncing the directory.
    return SyncDirectory(GetDirectory(group));
  }

  std::filesystem::path GetDirectory(RaftGroupId group) const {
    return directory_ / fmt::format("{}{}", kGroupPrefix, ToInteger(group));
  }

  GroupFiles& GetFiles(RaftGroupId group) {
    const auto entry = groups_.find(group);
    if (entry != groups_.end()) return entry->second;
    return groups_.try_emplace(group, GetDirectory(group), reclaimer_).first->second;
  }

  EventLoop& loop_;
  std::filesystem::path directory_;
  std::function<void()> on_log_write_;
  std::function<bool()> free_space_;
  std::map<RaftGroupId, StoredGroup> stored_groups_;
  TimePoint last_turn_time_;
  FileReclaimer reclaimer_;
  std::map<RaftGroupId, GroupFiles> groups_;
};

}  // namespace

Result<std::unique_ptr<Storage>> OpenFileStorage(EventLoop& loop,
                                                 const std::filesystem::path& directory,
                                                 std::function<void()> on_log_write,
                                                 std::function<bool()> free_space) {
  auto storage = std::make_unique<FileStorage>(loop, directory, std::move(on_log_write),
                                               std::move(free_space));
  ROSTRUM_RETURN_IF_ERROR(storage->LoadGroups());
  return std::unique_ptr<Storage>(std::move(storage));
}

}  // namespace rostrum::raft
