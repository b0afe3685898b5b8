#pragma once

#include <functional>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/future.h"
#include "cluster/cluster_view.h"
#include "net/rpc.h"
#include "protocol/repair_batch_messages.h"
#include "store/store.h"
#include "transfer/bulk_transfer.h"

namespace rostrum {

// Moves the bytes of a ReplicateBatchRequest, as its target and as its source.
class InlineBatchReader {
 public:
  using Contents = ReadInlineBatchRequest::Reply;
  using ObjectReader = std::function<Task<Result<Bytes>>(ReadInlineRequest)>;

  // `read_object` serves the local copies.
  InlineBatchReader(Rpc& rpc, ClusterView& view, Store& store, TransferCounters& counters,
                    ObjectReader read_object);

  // Returns one element for each request of `batch`, with bytes that match its record. An empty
  // one needs a fetch of its own, unless this node has a copy. Fails if the source does not answer,
  // and the objects have no other. Returns no element if the read has not finished after a quarter
  // of `failure_timeout`. It continues, and the next call for the batch joins it.
  Task<Result<Contents>> ReadFromSource(const ReplicateBatchRequest& batch);

 private:
  using ReadKey = std::pair<NodeId, std::vector<ObjectId>>;
  using ReadMap = std::map<ReadKey, Future<Result<Contents>>>;

  Task<> RunRead(ReadMap::iterator read, Duration silence_timeout);
  Task<Result<Contents>> HandleReadInlineBatch(ReadInlineBatchRequest request);

  Rpc& rpc_;
  ClusterView& view_;
  Store& store_;
  TransferCounters& counters_;
  ObjectReader read_object_;
  ReadMap reads_;
  TaskGroup tasks_;
  RpcHandlers handlers_;
};

}  // namespace rostrum
