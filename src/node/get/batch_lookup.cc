#include "node/get/batch_lookup.h"

#include <map>
#include <span>

namespace rostrum {
namespace {

struct ShardLookups {
  LookupManyRequest request;
  std::vector<size_t> indexes;  // Of its keys in the whole batch.
};

Task<bool> LookUpInShard(LeaderClient& leaders, ShardLookups& lookups, TimePoint deadline,
                         std::vector<LookupResult>& results) {
  LookupManyRequest& request = lookups.request;
  for (std::span<const size_t> indexes = lookups.indexes; !indexes.empty();) {
    auto reply = co_await leaders.Call(request.shard, request, deadline);
    if (reply.ok() && (reply->empty() || reply->size() > indexes.size())) {
      reply = Status(ErrorCode::kUnavailable, "the reply to LookupMany is malformed");
    }
    if (!reply.ok()) {
      for (const size_t index : indexes) results[index].status = reply.status();
      co_return false;
    }
    for (size_t i = 0; i < reply->size(); ++i) results[indexes[i]] = std::move((*reply)[i]);
    indexes = indexes.subspan(reply->size());
    request.keys.erase(request.keys.begin(), request.keys.begin() + std::ssize(*reply));
  }
  co_return true;
}

}  // namespace

Task<std::vector<LookupResult>> LookUpVersions(EventLoop& loop, const ClusterView& view,
                                               LeaderClient& leaders, std::vector<VersionKey> keys,
                                               std::optional<Epoch> start_epoch,
                                               TimePoint deadline) {
  std::map<RaftGroupId, ShardLookups> lookups_by_shard;
  for (size_t index = 0; index < keys.size(); ++index) {
    ShardLookups& lookups = lookups_by_shard[view.map().GetShard(keys[index].name)];
    lookups.request.keys.push_back(std::move(keys[index]));
    lookups.indexes.push_back(index);
  }
  std::vector<LookupResult> results(keys.size());
  std::vector<Task<bool>> calls;
  for (auto& [shard, lookups] : lookups_by_shard) {
    lookups.request.shard = shard;
    lookups.request.start_epoch = start_epoch;
    calls.push_back(LookUpInShard(leaders, lookups, deadline, results));
  }
  co_await RunAll(loop, std::move(calls));
  co_return results;
}

}  // namespace rostrum
