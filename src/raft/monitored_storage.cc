#include "raft/monitored_storage.h"

#include <array>

#include "base/errors.h"
#include "base/scope_exit.h"
#include "base/units.h"

namespace rostrum::raft {

Status MonitoredStorage::GetFault() const {
  if (!pending_operations_.empty()) {
    const auto& [start_time, operation] = pending_operations_.front();
    if (loop_.HasPassed(start_time + kHangTimeout)) {
      return MakeError(ErrorCode::kIoError, "{} has not finished in {}",
                       DescribeOperation(operation), FormatDuration(kHangTimeout));
    }
  }
  for (const auto& [operation, series] : failures_) {
    if (series.last_time - series.first_time >= kErrorGracePeriod &&
        !loop_.HasPassed(series.last_time + kErrorLifetime)) {
      return MakeError(series.last_error.code(), "{} fails: {}", DescribeOperation(operation),
                       series.last_error.message());
    }
  }
  return {};
}

Task<Status> MonitoredStorage::WriteLog(RaftGroupId group, std::shared_ptr<const LogWrite> write) {
  return MonitorOperation({group, OperationKind::kLogWrite},
                          storage_.WriteLog(group, std::move(write)));
}

// A nearly full disk accepts the first parts of every attempt.
Task<Status> MonitoredStorage::WriteSnapshotPart(RaftGroupId group, uint32_t part_index,
                                                 Bytes part) {
  return MonitorOperation({group, OperationKind::kSnapshotWrite},
                          storage_.WriteSnapshotPart(group, part_index, std::move(part)),
                          /*is_conclusive=*/false);
}

Task<Status> MonitoredStorage::CommitSnapshot(RaftGroupId group, SnapshotMetadata metadata) {
  const bool is_deletion = metadata.position.index == LogIndex{};
  return MonitorOperation({group, OperationKind::kSnapshotWrite},
                          storage_.CommitSnapshot(group, std::move(metadata)), !is_deletion);
}

Task<Result<Bytes>> MonitoredStorage::ReadSnapshotPart(RaftGroupId group, LogIndex snapshot_index,
                                                       uint32_t part_index) {
  return MonitorOperation({group, OperationKind::kSnapshotRead},
                          storage_.ReadSnapshotPart(group, snapshot_index, part_index));
}

// It is paced, so its duration says nothing about the disk.
Task<Status> MonitoredStorage::VerifyFiles(RaftGroupId group) {
  const Status status = co_await storage_.VerifyFiles(group);
  RecordResult({group, OperationKind::kVerification}, status);
  co_return status;
}

std::string MonitoredStorage::DescribeOperation(Operation operation) {
  static constexpr std::array kDescriptions = {"writing the log", "writing a snapshot",
                                               "reading the snapshot", "verifying the files"};
  return fmt::format("{} of group {}", kDescriptions.at(ToInteger(operation.second)),
                     ToInteger(operation.first));
}

template <typename T>
Task<T> MonitoredStorage::MonitorOperation(Operation operation, Task<T> task, bool is_conclusive) {
  const auto entry =
      pending_operations_.emplace(pending_operations_.end(), loop_.GetTime(), operation);
  const ScopeExit remove_entry([&] { pending_operations_.erase(entry); });
  T result = co_await task;
  // A snapshot that was replaced, or is corrupt, says nothing about the disk's other groups.
  const bool concerns_only_snapshot =
      operation.second == OperationKind::kSnapshotRead &&
      (result.code() == ErrorCode::kNotFound || result.code() == ErrorCode::kCorruption);
  if (result.ok() ? is_conclusive : !concerns_only_snapshot)
    RecordResult(operation, result.status());
  co_return result;
}

void MonitoredStorage::RecordResult(Operation operation, const Status& status) {
  if (status.ok()) {
    failures_.erase(operation);
    return;
  }
  const auto [entry, is_new] = failures_.try_emplace(operation);
  FailureSeries& series = entry->second;
  if (is_new || loop_.HasPassed(series.last_time + kErrorLifetime))
    series.first_time = loop_.GetTime();
  series.last_time = loop_.GetTime();
  series.last_error = status;
}

}  // namespace rostrum::raft
