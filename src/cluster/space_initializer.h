#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "cluster/controller_messages.h"
#include "cluster/discovery.h"

namespace rostrum {

// Forms the controller of a new space, at most once. Three checks prevent a second controller: no
// discovered node has a map or a log; every one of them is reserved for this attempt; and the
// SeedSource has no record of an earlier initialization, which covers a space whose disks are all
// empty.
class SpaceInitializer {
 public:
  SpaceInitializer(Rpc& rpc, SeedSource& seeds, ClusterView& view, Discovery& discovery);

 private:
  Task<Result<EmptyReply>> HandleInitialize(InitializeRequest request);
  // Fails with kUnavailable if a later attempt may succeed.
  Task<Status> TryInitialize(const InitializeRequest& request);
  // Returns the error to report if no map follows.
  Task<Status> SendBootstrap();
  // Returns whether every node accepted `request`.
  Task<bool> CallAllNodes(const ClusterMap& map, const ReserveNodeRequest& request);
  Result<EmptyReply> HandleReserveNode(const ReserveNodeRequest& request);

  Rpc& rpc_;
  SeedSource& seeds_;
  ClusterView& view_;
  Discovery& discovery_;
  std::optional<BootstrapRequest> bootstrap_;  // Repeated until the controller has a map.
  std::optional<uint64_t> reserved_attempt_;
  std::deque<uint64_t> released_attempts_;  // A delayed reservation of these has no effect.
  RpcHandlers handlers_;
};

}  // namespace rostrum
