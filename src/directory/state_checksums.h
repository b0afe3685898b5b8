// Detects replicas of a shard whose states have diverged, through a bug or a memory error.
#pragma once

#include <memory>
#include <optional>
#include <set>

#include "directory/leader_context.h"

namespace rostrum {

// To any replica. The reply is empty while the replica has not finished the checksum of the
// ChecksumCommand at `log_time`, and kNotFound if it never will.
struct ReadChecksumRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ReadChecksum"};
  using Reply = std::optional<uint64_t>;

  RaftGroupId shard{};
  Duration log_time{};
};

// Computes one replica's checksums, in the slices of a snapshot, while entries continue to apply.
class StateChecksummer {
 public:
  explicit StateChecksummer(EventLoop& loop) : loop_(loop) {}

  void StartChecksum(std::shared_ptr<const ShardState> state);
  Result<ReadChecksumRequest::Reply> ReadChecksum(const ShardState& state, Duration log_time) const;

 private:
  Task<> ComputeInSlices(std::shared_ptr<const ShardState> state);

  EventLoop& loop_;
  Duration log_time_{};
  std::optional<uint64_t> checksum_;
  TaskGroup task_;
};

// The leader's part: has the voters compute a checksum now and then, and compares the results.
class ChecksumMonitor {
 public:
  explicit ChecksumMonitor(const LeaderContext& context);

  const std::set<NodeId>& divergent_voters() const { return divergent_voters_; }

 private:
  Task<> ComparePeriodically();
  Task<> CompareChecksums(Duration log_time);
  Task<std::optional<uint64_t>> AwaitChecksum(NodeId node, Duration log_time, TimePoint deadline);

  const LeaderContext& context_;
  std::set<NodeId> divergent_voters_;
  TaskGroup task_;
};

}  // namespace rostrum
