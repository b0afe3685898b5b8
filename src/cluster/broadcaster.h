// Sends a request to many nodes through a tree. Linux keeps at most 1,024 neighbor entries by
// default, so no node may contact all others of a large space.
#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/future.h"
#include "cluster/cluster_view.h"
#include "net/rpc.h"

namespace rostrum {

// The number of peers that one node calls for one broadcast, unless relays fail.
inline constexpr size_t kMaxBroadcastFanOut = 64;

struct BroadcastTarget {
  std::optional<NodeId> node;        // If unset, the node that listens on `endpoint`.
  std::optional<Endpoint> endpoint;  // Required for a process that the map does not list.
  Bytes payload;                     // The encoded request.
  std::optional<NodeId> relay;       // Makes the call, for a target behind a cut link.
};

struct BroadcastOptions {
  Duration timeout{};
  bool skips_suspects = false;  // A call fails as soon as its node is suspect or dead.
};

struct BroadcastRequest {
  static constexpr MessageType kType{Plane::kControl, "Broadcast"};
  using Reply = std::vector<Bytes>;  // One encoded Result per target.

  Plane plane{};
  std::string type_name;
  std::vector<BroadcastTarget> targets;
  BroadcastOptions options;
};

// Returns one result per target. Each target receives its Request at most once, and a node that
// relays the broadcast receives its own last. A failed relay fails its whole subtree.
template <RequestMessage Request>
Task<std::vector<Result<typename Request::Reply>>> Broadcast(Rpc& rpc,
                                                             std::vector<BroadcastTarget> targets,
                                                             BroadcastOptions options) {
  using Reply = typename Request::Reply;
  const BroadcastRequest request{Request::kType.plane, std::string(Request::kType.name),
                                 std::move(targets), options};
  const auto replies = co_await rpc.Call(rpc.local_node(), request, kNoDeadline);
  if (!replies.ok()) co_return std::vector<Result<Reply>>(request.targets.size(), replies.status());
  std::vector<Result<Reply>> results;
  for (const Bytes& reply : *replies) results.push_back(DecodeResult<Reply>(reply));
  co_return results;
}

// Serves BroadcastRequest on the control plane, as the root or as a relay.
class Broadcaster {
 public:
  // Returns the node of a target that has an endpoint, after making it reachable by Rpc.
  using Resolver = std::function<Task<std::optional<NodeId>>(const BroadcastTarget&, TimePoint)>;

  Broadcaster(Rpc& rpc, ClusterView& view, Resolver resolve_endpoint);

 private:
  class Operation;

  Task<Result<std::vector<Bytes>>> HandleBroadcast(BroadcastRequest request);

  Rpc& rpc_;
  ClusterView& view_;
  Resolver resolve_endpoint_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
