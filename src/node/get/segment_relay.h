#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "cluster/cluster_view.h"
#include "net/rpc.h"
#include "protocol/segment_messages.h"
#include "store/store.h"
#include "transfer/bulk_transfer.h"

namespace rostrum {

// Spreads the reads of an object over the links of all nodes if the readers' nodes have no RAM for
// it. Every node derives the same relays from the cluster map. See docs/fan-in.md.
class SegmentRelay {
 public:
  SegmentRelay(Rpc& rpc, const ClusterView& view, Store& store, BulkTransfer& transfer);

  Task<session::LocateSegmentsRequest::Reply> LocateSegments(
      session::LocateSegmentsRequest request);

 private:
  // Has the last of `request.ancestors` cache the segment, and returns that node if it does.
  Task<std::optional<NodeContact>> RequestSegment(CacheSegmentRequest request);
  Task<Result<EmptyReply>> CacheSegment(CacheSegmentRequest request);
  Task<> FetchSegment(std::shared_ptr<Copy> copy, CacheSegmentRequest request);

  Rpc& rpc_;
  const ClusterView& view_;
  Store& store_;
  BulkTransfer& transfer_;
  TaskGroup fetches_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
