#include "node/subscription/ack_router.h"

#include <map>

namespace rostrum {

Task<std::vector<Status>> RouteAcknowledgements(EventLoop& loop, const ClusterView& view,
                                                LeaderClient& leaders,
                                                std::vector<AckRequest> acknowledgements,
                                                TimePoint deadline) {
  std::map<RaftGroupId, std::vector<size_t>> indices_by_shard;
  for (size_t index = 0; index < acknowledgements.size(); ++index) {
    indices_by_shard[view.map().GetShard(acknowledgements[index].name)].push_back(index);
  }
  std::vector<Task<Result<AckBatchRequest::Reply>>> calls;
  for (const auto& [shard, indices] : indices_by_shard) {
    AckBatchRequest request{shard};
    for (const size_t index : indices) {
      request.acknowledgements.push_back(std::move(acknowledgements[index]));
    }
    calls.push_back(leaders.Call(shard, request, deadline));
  }
  const std::vector<Result<AckBatchRequest::Reply>> replies =
      co_await RunAll(loop, std::move(calls));
  std::vector<Status> statuses(acknowledgements.size());
  auto reply = replies.begin();
  for (const auto& [shard, indices] : indices_by_shard) {
    for (size_t position = 0; position < indices.size(); ++position) {
      statuses[indices[position]] = reply->ok() ? (*reply)->at(position) : reply->status();
    }
    ++reply;
  }
  co_return statuses;
}

}  // namespace rostrum
