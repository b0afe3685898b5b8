#include "node/session/name_restore_router.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/future.h"
#include "protocol/ack_messages.h"
#include "protocol/batch_messages.h"

namespace rostrum {
namespace {

// A full shard gains room as its leader reclaims the retired names that were just restored.
template <typename Request>
Task<Status> CallNameShard(SessionContext& context, Request& request, TimePoint deadline) {
  constexpr Duration kMinRetryDelay = std::chrono::milliseconds(5);
  constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(500);
  EventLoop& loop = context.loop;
  const TimePoint last_retry_time = loop.MakeDeadline(loop.GetTimeUntil(deadline) / 2);
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    const Result<EmptyReply> reply = co_await context.leaders.CallShard(request, deadline);
    if (reply.code() != ErrorCode::kBackpressure || loop.HasPassed(last_retry_time))
      co_return reply.status();
    co_await Sleep(loop, delay);
  }
}

// Returns an upper bound of the versions that the shard visits, or of what takes as long.
uint64_t EstimateCost(const RestoreNameRequest& request) {
  constexpr uint64_t kHistoryBytesPerVersion = 128;
  const uint64_t max_live_count = request.history.empty() ? 0 : request.expected_version;
  return std::max({uint64_t{1}, max_live_count, request.history.size() / kHistoryBytesPerVersion});
}

template <typename Message>
struct NameBatch {
  Message message;
  std::vector<size_t> indexes;  // Of its requests in the caller's list.
  uint64_t cost = 0;
};

// Returns the indexes of the requests that have succeeded.
template <typename Message>
Task<std::vector<size_t>> SendBatch(SessionContext& context, NameBatch<Message> batch,
                                    TimePoint deadline) {
  const Result<std::vector<Status>> statuses =
      co_await context.leaders.Call(batch.message.shard, batch.message, deadline);
  std::vector<size_t> indexes;
  for (size_t position = 0; statuses.ok() && position < statuses->size(); ++position) {
    if ((*statuses)[position].ok()) indexes.push_back(batch.indexes.at(position));
  }
  co_return indexes;
}

std::vector<Task<std::vector<size_t>>> CreateBatchCalls(
    SessionContext& context, const std::vector<session::NameRequest>& requests,
    TimePoint deadline) {
  std::vector<Task<std::vector<size_t>>> calls;
  std::map<RaftGroupId, NameBatch<RestoreNameBatchRequest>> state_batches;
  std::map<RaftGroupId, NameBatch<AckBatchRequest>> ack_batches;  // The shard divides these itself.
  const auto add_call = [&](RaftGroupId shard, auto& batch) {
    batch.message.shard = shard;
    calls.push_back(SendBatch(context, std::exchange(batch, {}), deadline));
  };
  for (size_t index = 0; index < requests.size(); ++index) {
    if (const auto* ack = std::get_if<AckRequest>(&requests[index])) {
      auto& batch = ack_batches[context.view.map().GetShard(ack->name)];
      batch.message.acknowledgements.push_back(*ack);
      batch.indexes.push_back(index);
      continue;
    }
    const auto& state = std::get<RestoreNameRequest>(requests[index]);
    const RaftGroupId shard = context.view.map().GetShard(state.name);
    auto& batch = state_batches[shard];
    const uint64_t cost = std::min<uint64_t>(EstimateCost(state), kMaxKeysPerBatch);
    if (batch.cost + cost > kMaxKeysPerBatch) add_call(shard, batch);  // I13.
    batch.message.requests.push_back(state);
    batch.indexes.push_back(index);
    batch.cost += cost;
  }
  for (auto& [shard, batch] : state_batches) add_call(shard, batch);
  for (auto& [shard, batch] : ack_batches) add_call(shard, batch);
  return calls;
}

}  // namespace

Task<std::vector<Status>> RouteNameRequests(SessionContext& context,
                                            std::vector<session::NameRequest> requests,
                                            TimePoint deadline) {
  auto batch_calls = RunAll(context.loop, CreateBatchCalls(context, requests, deadline));
  const std::vector<std::vector<size_t>> successes = co_await batch_calls;
  std::vector<bool> has_succeeded(requests.size());
  for (const std::vector<size_t>& indexes : successes) {
    for (const size_t index : indexes) has_succeeded[index] = true;
  }

  // The requests are idempotent, so each that has failed is repeated by itself.
  std::vector<size_t> indexes;
  std::vector<Task<Status>> calls;
  for (size_t index = 0; index < requests.size(); ++index) {
    if (has_succeeded[index]) continue;
    indexes.push_back(index);
    calls.push_back(std::visit(
        [&](auto& request) { return CallNameShard(context, request, deadline); }, requests[index]));
  }
  auto all_calls = RunAll(context.loop, std::move(calls));
  std::vector<Status> results = co_await all_calls;
  std::vector<Status> statuses(requests.size());
  for (size_t position = 0; position < indexes.size(); ++position)
    statuses[indexes[position]] = std::move(results[position]);
  co_return statuses;
}

}  // namespace rostrum
