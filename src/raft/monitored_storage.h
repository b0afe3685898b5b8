#pragma once

#include <chrono>
#include <cstdint>
#include <list>
#include <map>
#include <string>
#include <utility>

#include "raft/storage.h"

namespace rostrum::raft {

// Passes operations to another Storage, and judges from their results whether its disk works.
class MonitoredStorage final : public Storage {
 public:
  static constexpr Duration kHangTimeout = std::chrono::seconds(10);
  // An operation that fails for a shorter time is not worth the replacement of a voter.
  static constexpr Duration kErrorGracePeriod = std::chrono::seconds(2);
  // A failure counts for this long if the operation is not repeated, as after the member's removal.
  static constexpr Duration kErrorLifetime = std::chrono::seconds(60);

  MonitoredStorage(EventLoop& loop, Storage& storage) : loop_(loop), storage_(storage) {}

  // Returns an error while an operation hangs or keeps failing.
  Status GetFault() const;

  std::map<RaftGroupId, StoredGroup> TakeStoredGroups() override {
    return storage_.TakeStoredGroups();
  }
  Task<Status> WriteLog(RaftGroupId group, std::shared_ptr<const LogWrite> write) override;
  void ReleaseLog(RaftGroupId group, LogIndex index) override { storage_.ReleaseLog(group, index); }
  Task<Status> WriteSnapshotPart(RaftGroupId group, uint32_t part_index, Bytes part) override;
  Task<Status> CommitSnapshot(RaftGroupId group, SnapshotMetadata metadata) override;
  Task<Result<Bytes>> ReadSnapshotPart(RaftGroupId group, LogIndex snapshot_index,
                                       uint32_t part_index) override;
  Task<Status> VerifyFiles(RaftGroupId group) override;
  Task<> AwaitTransferTurn() override { return storage_.AwaitTransferTurn(); }
  Task<Status> RunInBackground(RaftGroupId group, std::function<Status()> job) override {
    return storage_.RunInBackground(group, std::move(job));
  }
  void ReleaseInBackground(RaftGroupId group, std::shared_ptr<void> object) override {
    storage_.ReleaseInBackground(group, std::move(object));
  }

 private:
  enum class OperationKind : uint8_t { kLogWrite, kSnapshotWrite, kSnapshotRead, kVerification };
  using Operation = std::pair<RaftGroupId, OperationKind>;

  // Consecutive failures of one operation.
  struct FailureSeries {
    TimePoint first_time;
    TimePoint last_time;
    Status last_error;
  };

  static std::string DescribeOperation(Operation operation);

  // Only a success that `is_conclusive` ends a series of failures.
  template <typename T>
  Task<T> MonitorOperation(Operation operation, Task<T> task, bool is_conclusive = true);
  void RecordResult(Operation operation, const Status& status);

  EventLoop& loop_;
  Storage& storage_;
  std::list<std::pair<TimePoint, Operation>> pending_operations_;  // By start time.
  std::map<Operation, FailureSeries> failures_;
};

}  // namespace rostrum::raft
