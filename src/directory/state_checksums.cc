#include "directory/state_checksums.h"

#include <algorithm>
#include <vector>

#include "base/log.h"
#include "directory/state/shard_snapshot.h"

namespace rostrum {
namespace {

constexpr int kFailureTimeoutsPerInterval = 15;
// A large shard is checked less often, so that it spends at most this fraction of its time on it.
constexpr int kDutyCycleDivisor = 200;

}  // namespace

void StateChecksummer::StartChecksum(std::shared_ptr<const ShardState> state) {
  task_.CancelAll();
  log_time_ = state->time();
  checksum_.reset();
  task_.Spawn(ComputeInSlices(std::move(state)));
}

Task<> StateChecksummer::ComputeInSlices(std::shared_ptr<const ShardState> state) {
  uint64_t checksum = 0;
  ShardSnapshotSource source(*state, &checksum);
  while (!source.PrepareNextPart() || source.ReadNextPart()) {
    co_await Sleep(loop_, Duration::zero());
  }
  checksum_ = checksum;
}

Result<ReadChecksumRequest::Reply> StateChecksummer::ReadChecksum(const ShardState& state,
                                                                  Duration log_time) const {
  if (log_time == log_time_) return checksum_;
  if (log_time > state.time()) return ReadChecksumRequest::Reply();
  return Status(ErrorCode::kNotFound, "the replica has skipped the entry of the checksum");
}

ChecksumMonitor::ChecksumMonitor(const LeaderContext& context) : context_(context) {
  task_.Spawn(ComparePeriodically());
}

Task<> ChecksumMonitor::ComparePeriodically() {
  EventLoop& loop = context_.loop();
  Duration checked_log_time{};
  Duration check_duration{};
  while (true) {
    const Duration interval = std::max(kFailureTimeoutsPerInterval * context_.GetFailureTimeout(),
                                       kDutyCycleDivisor * check_duration);
    co_await Sleep(loop, interval);
    if (context_.state().GetActivityTime() == checked_log_time) continue;
    auto proposal = context_.Propose(ChecksumCommand());
    const Result<Duration> log_time = co_await proposal;
    if (!log_time.ok()) continue;
    checked_log_time = *log_time;
    const TimePoint start_time = loop.GetTime();
    co_await CompareChecksums(*log_time);
    check_duration = loop.GetTime() - start_time;
  }
}

Task<> ChecksumMonitor::CompareChecksums(Duration log_time) {
  const std::optional<uint64_t> expected =
      co_await AwaitChecksum(context_.rpc().local_node(), log_time, kNoDeadline);
  if (!expected) co_return;
  const TimePoint deadline = context_.loop().MakeDeadline(context_.GetFailureTimeout());
  const std::vector<NodeId> voters = context_.group().GetStatus().voters;
  std::erase_if(divergent_voters_,
                [&](NodeId node) { return std::ranges::count(voters, node) == 0; });
  for (const NodeId voter : voters) {
    if (!context_.view().IsResponsive(voter)) continue;
    const std::optional<uint64_t> checksum = co_await AwaitChecksum(voter, log_time, deadline);
    if (checksum == expected) {
      divergent_voters_.erase(voter);
    } else if (checksum && divergent_voters_.insert(voter).second) {
      Log(LogLevel::kError,
          "{} has the state checksum {:016x} on node {:?}, but {:016x} on its leader",
          DescribeRaftGroup(context_.shard()), *checksum, context_.view().map().GetNodeName(voter),
          *expected);
    }
  }
}

Task<std::optional<uint64_t>> ChecksumMonitor::AwaitChecksum(NodeId node, Duration log_time,
                                                             TimePoint deadline) {
  const ReadChecksumRequest request{context_.shard(), log_time};
  while (!context_.loop().HasPassed(deadline)) {
    const auto checksum = co_await context_.rpc().Call(node, request, deadline);
    if (!checksum.ok()) break;
    if (checksum->has_value()) co_return *checksum;
    co_await Sleep(context_.loop(), context_.GetRetryDelay());
  }
  co_return std::nullopt;
}

}  // namespace rostrum
