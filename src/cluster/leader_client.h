#pragma once

#include <string_view>
#include <utility>
#include <vector>

#include "base/future.h"
#include "cluster/cluster_view.h"
#include "cluster/leader_path_monitor.h"
#include "cluster/peer_watcher.h"
#include "net/rpc.h"

namespace rostrum {

inline constexpr std::string_view kLostQuorumRemedy =
    "Start or reconnect the missing nodes, or run `rostrum recover` if they cannot return";

struct LeaderCallOptions {
  Duration wait_time{};             // The leader may hold a long poll for this long.
  bool ignores_group_loss = false;  // The call tries the voters instead of failing with kLost.
  // Set for a long poll. Returns its request with another `wait_time`.
  std::function<Bytes(Duration)> encode_with_wait_time;
};

// True while calls to `group` through this node fail with kLost.
bool IsRaftGroupLost(const ClusterView& view, RaftGroupId group);

// Sends idempotent requests to the leader of the controller or of a shard. It resends a request as
// soon as another leader is announced, so a call never waits for a timeout on a silent leader.
class LeaderClient {
 public:
  LeaderClient(Rpc& rpc, ClusterView& view);

  PeerWatcher& watcher() { return watcher_; }

  // Returns the leader's reply. Without one by `deadline`, fails with kOutcomeUnknown if an attempt
  // may have taken effect, and with kUnavailable otherwise. Fails with kLost while a majority of
  // the group's voters is dead, unless this node is exiting. Sets `*had_unknown_outcome` once an
  // attempt ends without an answer.
  template <RequestMessage Request>
  Task<Result<typename Request::Reply>> Call(RaftGroupId group, const Request& request,
                                             TimePoint deadline,
                                             bool* had_unknown_outcome = nullptr) {
    LeaderCallOptions options;
    if constexpr (requires { request.wait_time; }) {
      options.wait_time = request.wait_time;
      if (request.wait_time > Duration::zero()) {
        options.encode_with_wait_time = [poll = request](Duration wait_time) mutable {
          poll.wait_time = wait_time;
          return Encode(poll);
        };
      }
    }
    if constexpr (requires { Request::kIgnoresGroupLoss; }) {
      options.ignores_group_loss = Request::kIgnoresGroupLoss;
    }
    if constexpr (requires { request.ignores_group_loss; }) {
      options.ignores_group_loss = request.ignores_group_loss;
    }
    return DecodeReply<typename Request::Reply>(CallEncoded(
        group, Request::kType, Encode(request), std::move(options), deadline, had_unknown_outcome));
  }

  // Sends `notice` to the announced leader, on the route by which that last answered a call.
  template <typename Notice>
  void SendNotice(RaftGroupId group, const Notice& notice) {
    static_assert(Notice::kType.plane == Plane::kConsensus);
    SendEncodedNotice(group, Notice::kType, Encode(notice));
  }

  // Sets `request.shard` to the shard of `request.name`, and calls it.
  template <RequestMessage Request>
  Task<Result<typename Request::Reply>> CallShard(Request& request, TimePoint deadline) {
    request.shard = view_.map().GetShard(request.name);
    return Call(request.shard, request, deadline);
  }

  // Calls every shard concurrently. The results are indexed by RaftGroupId.
  template <RequestMessage Request>
  Task<std::vector<Result<typename Request::Reply>>> CallAllShards(Request& request,
                                                                   TimePoint deadline) {
    std::vector<Task<Result<typename Request::Reply>>> calls;
    for (uint32_t index = 0; index < view_.map().shards.size(); ++index) {
      request.shard = RaftGroupId{index};
      calls.push_back(Call(request.shard, request, deadline));
    }
    return RunAll(rpc_.loop(), std::move(calls));
  }

  // Calls the shards that can have a name matching `request.pattern`, concurrently.
  template <RequestMessage Request>
  Task<std::vector<Result<typename Request::Reply>>> CallMatchingShards(Request& request,
                                                                        TimePoint deadline) {
    std::vector<Task<Result<typename Request::Reply>>> calls;
    for (uint32_t index = 0; index < view_.map().shards.size(); ++index) {
      request.shard = RaftGroupId{index};
      if (!view_.map().CanMatch(request.pattern, request.shard)) continue;
      calls.push_back(Call(request.shard, request, deadline));
    }
    return RunAll(rpc_.loop(), std::move(calls));
  }

 private:
  void SendEncodedNotice(RaftGroupId group, MessageType type, Bytes payload);
  Task<Result<Bytes>> CallEncoded(RaftGroupId group, MessageType type, Bytes payload,
                                  LeaderCallOptions options, TimePoint deadline,
                                  bool* had_unknown_outcome);

  Rpc& rpc_;
  ClusterView& view_;
  PeerWatcher watcher_;
  LeaderPathMonitor paths_;
};

}  // namespace rostrum
