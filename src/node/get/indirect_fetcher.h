#pragma once

#include <optional>

#include "node/get/object_fetcher.h"

namespace rostrum {

struct IndirectFetchReply {
  Bytes padding;
};

// Has the receiver fetch a version, so that the sender can read it from there.
struct IndirectFetchRequest {
  static constexpr MessageType kType{Plane::kData, "IndirectFetch"};
  using Reply = IndirectFetchReply;

  std::optional<VersionRecord> record;  // Without it, the request only tests the link.
  bool requests_padding = false;        // The test fails on a path that drops only large packets.
};

// Keeps a version readable on a node whose links to all its holders are broken. The failure
// detector does not notice such a fault, because the holders still reach their observers.
class IndirectFetcher {
 public:
  IndirectFetcher(Rpc& rpc, ClusterView& view, ObjectFetcher& fetcher);

  // If holders of `record` are responsive but none answers this node, has one other node fetch the
  // version, and returns that node. `failure_count` reads of it have failed.
  Task<std::optional<NodeId>> RequestCopy(const VersionRecord& record, uint32_t failure_count);

 private:
  bool HasResponsiveHolder(const VersionRecord& record) const;
  Task<bool> CanReachHolder(const VersionRecord& record, bool requests_padding);
  Task<> ProbeHolder(NodeId holder, bool requests_padding, Future<bool> has_answered);
  // Returns a peer that holds no replica of `record`, and answers this node now.
  Task<std::optional<NodeId>> FindReachablePeer(const VersionRecord& record);
  Task<> ProbePeer(NodeId peer, Future<NodeId> first_peer);
  Task<Result<IndirectFetchReply>> FailAtSuspicion(NodeId peer, const VersionRecord& record);
  Task<Result<IndirectFetchReply>> FetchForPeer(IndirectFetchRequest request);

  Rpc& rpc_;
  ClusterView& view_;
  ObjectFetcher& fetcher_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
