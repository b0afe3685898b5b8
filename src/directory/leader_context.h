#pragma once

#include <utility>

#include "cluster/cluster_view.h"
#include "directory/state/shard_state.h"
#include "net/rpc.h"
#include "raft/group.h"

namespace rostrum {

// What the components of a shard's leader share during one term.
class LeaderContext {
 public:
  // `idle_time` is how long the previous leader is known to have led after the last entry.
  LeaderContext(RaftGroupId shard, Rpc& rpc, ClusterView& view, raft::Group& group,
                const ShardState& state, Duration idle_time = {})
      : shard_(shard),
        rpc_(rpc),
        view_(view),
        group_(group),
        state_(state),
        log_time_origin_(rpc.loop().GetTime() - state.time() - idle_time) {}

  RaftGroupId shard() const { return shard_; }
  Rpc& rpc() const { return rpc_; }
  EventLoop& loop() const { return rpc_.loop(); }
  ClusterView& view() const { return view_; }
  raft::Group& group() const { return group_; }
  const ShardState& state() const { return state_; }

  Duration GetFailureTimeout() const { return view_.settings().failure_timeout; }
  // The delay before a failed proposal or request is repeated.
  Duration GetRetryDelay() const { return GetFailureTimeout() / 40; }
  Duration GetLogTime() const { return loop().GetTime() - log_time_origin_; }

  // Outside SpacePhase::kRunning, absent holders are expected back, so no replica is created or
  // moved and no version is declared lost. After a crash of all nodes, the shard's map has the old
  // phase until the new leader has committed its first update.
  bool AllowsRepair() const {
    return state_.map().phase == SpacePhase::kRunning &&
           view_.map().phase_epoch <= state_.map().phase_epoch;
  }

  // True while holders may still be starting, or reading their disks, after a cold start.
  bool IsColdStart() const {
    constexpr int kColdStartFailureTimeouts = 30;
    const std::optional<Duration> start_time = state_.phase_change_time();
    return state_.map().phase != SpacePhase::kRunning ||
           (start_time &&
            GetLogTime() - *start_time < kColdStartFailureTimeouts * GetFailureTimeout());
  }

  // The task may outlive this object. Its errors include those of raft::Group::Propose.
  template <typename Command>
  Task<Result<typename Command::Reply>> Propose(Command command) const {
    const ShardLogEntry entry{GetLogTime(), std::move(command), kCurrentShardRules};
    return DecodeReply<typename Command::Reply>(group_.Propose(Encode(entry)));
  }

 private:
  RaftGroupId shard_;
  Rpc& rpc_;
  ClusterView& view_;
  raft::Group& group_;
  const ShardState& state_;
  TimePoint log_time_origin_;
};

}  // namespace rostrum
