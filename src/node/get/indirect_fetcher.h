#pragma once

#include <optional>

#include "node/get/object_fetcher.h"

namespace rostrum {

// Has the receiver fetch a version, so that the sender can read it from there.
struct IndirectFetchRequest {
  static constexpr MessageType kType{Plane::kData, "IndirectFetch"};
  using Reply = EmptyReply;

  std::optional<VersionRecord> record;  // Without it, the request only tests the link.
};

// Keeps a version readable on a node whose links to all its holders are broken. The failure
// detector does not notice such a fault, because the holders still reach their observers.
class IndirectFetcher {
 public:
  IndirectFetcher(Rpc& rpc, ClusterView& view, ObjectFetcher& fetcher);

  // If holders of `record` are responsive but none answers this node, has one other node fetch the
  // version, and returns that node.
  Task<std::optional<NodeId>> RequestCopy(const VersionRecord& record);

 private:
  bool HasResponsiveHolder(const VersionRecord& record) const;
  Task<bool> CanReachHolder(const VersionRecord& record);
  Task<> ProbeHolder(NodeId holder, Future<bool> has_answered);
  Task<Result<EmptyReply>> FailAtSuspicion(NodeId peer, const VersionRecord& record);
  Task<Result<EmptyReply>> FetchForPeer(IndirectFetchRequest request);

  Rpc& rpc_;
  ClusterView& view_;
  ObjectFetcher& fetcher_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
