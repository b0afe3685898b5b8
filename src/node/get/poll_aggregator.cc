#include "node/get/poll_aggregator.h"

#include <algorithm>

#include "base/hash.h"

namespace rostrum {
namespace {

constexpr size_t kMaxLookupCount = 256;

}  // namespace

PollAggregator::PollAggregator(Rpc& rpc, ClusterView& view, LeaderClient& leaders)
    : rpc_(rpc), loop_(rpc.loop()), view_(view), leaders_(leaders), handlers_(rpc.dispatcher()) {
  handlers_.Register(this, &PollAggregator::HandleSharedLookup);
}

Task<Result<VersionRecord>> PollAggregator::LookUpVersion(LookupRequest& lookup,
                                                          TimePoint deadline) {
  if (lookup.wait_time > Duration::zero() || lookup.pinned_input) {
    co_return co_await leaders_.CallShard(lookup, deadline);
  }
  const SharedLookupRequest request{lookup};
  const Key key = Encode(request);
  std::optional<Result<VersionRecord>> record;
  if (missed_lookups_.contains(key)) record = co_await CallAggregator(request, deadline);
  if (!record) record = co_await leaders_.CallShard(lookup, deadline);
  if (record->code() == ErrorCode::kNotFound) {
    if (missed_lookups_.size() >= kMaxLookupCount) missed_lookups_.clear();
    missed_lookups_.insert(key);
  } else {
    missed_lookups_.erase(key);
  }
  co_return std::move(*record);
}

Task<std::optional<Result<VersionRecord>>> PollAggregator::CallAggregator(
    const SharedLookupRequest& request, TimePoint deadline) {
  const Duration timeout = view_.settings().GetSuspicionTimeout() / 4;
  const bool has_time_for_fallback = loop_.GetTimeUntil(deadline) > 2 * timeout;
  if (!has_time_for_fallback || !loop_.HasPassed(retry_time_)) co_return std::nullopt;
  Result<VersionRecord> record = co_await rpc_.Call(ChooseAggregator(request.lookup.name), request,
                                                    loop_.MakeDeadline(timeout));
  if (record.ok() || record.code() == ErrorCode::kNotFound) co_return record;
  retry_time_ = loop_.MakeDeadline(view_.settings().failure_timeout);
  co_return std::nullopt;
}

// Nodes that disagree only share fewer lookups.
NodeId PollAggregator::ChooseAggregator(const std::string& name) const {
  const ClusterMap& map = view_.map();
  const std::vector<NodeId>& voters = map.GetPlacement(map.GetShard(name)).voters;
  const uint64_t first_index = HashText(name) % map.nodes.size();
  for (size_t i = 0; i < map.nodes.size(); ++i) {
    const NodeId node = map.nodes.nth((first_index + i) % map.nodes.size())->first;
    if (view_.IsResponsive(node) && std::ranges::count(voters, node) == 0) return node;
  }
  return view_.local_node();
}

Task<Result<VersionRecord>> PollAggregator::HandleSharedLookup(SharedLookupRequest request) {
  if (!view_.IsReady() || tasks_.GetTaskCount() >= kMaxLookupCount) {
    co_return Status(ErrorCode::kUnavailable, "the node cannot share another lookup");
  }
  const auto [entry, is_new] = unsent_lookups_.try_emplace(Encode(request), loop_);
  const Future<Result<VersionRecord>> record = entry->second;
  if (is_new) tasks_.Spawn(SendLookup(std::move(request)));
  co_return co_await AwaitValue(record);
}

Task<> PollAggregator::SendLookup(SharedLookupRequest request) {
  if (loop_.HasPassed(send_time_)) send_time_ = std::max(loop_.GetTime(), send_time_ + kInterval);
  co_await Sleep(loop_, loop_.GetTimeUntil(send_time_));
  const Future<Result<VersionRecord>> record = unsent_lookups_.extract(Encode(request)).mapped();
  const TimePoint deadline = loop_.MakeDeadline(view_.settings().GetSuspicionTimeout());
  co_await ResolveFuture(leaders_.CallShard(request.lookup, deadline), record);
}

}  // namespace rostrum
