// Divides a batch of acknowledgements into log entries of bounded work (I13).

#include "directory/request_validation.h"
#include "directory/shard.h"
#include "directory/state/version_scan.h"

namespace rostrum {
namespace {

// In versions of a short name. Out of order, an acknowledgement also moves about a quarter of its
// name's version ids, and half of its group's ranges, which are four times as large.
uint64_t EstimateAckCost(const Catalog& catalog, const AckRequest& request) {
  constexpr size_t kMaxOrderedRangeCount = 64;
  constexpr uint64_t kMovedIdsPerVersion = 32768;
  const uint64_t version_count = request.last_version - request.first_version + 1;
  const std::optional<NameId> name = catalog.FindName(request.name);
  if (!name || version_count > kScanStepSize) return version_count;
  const size_t range_count =
      catalog.GetName(*name).GetAcknowledgements(request.group).ranges.size();
  if (range_count <= kMaxOrderedRangeCount) return version_count;
  const uint64_t moved_count = catalog.GetVersions(*name).size() / 4 + 2 * range_count;
  return version_count * (1 + moved_count / kMovedIdsPerVersion);
}

}  // namespace

Task<Result<AckBatchRequest::Reply>> Shard::AckBatch(AckBatchRequest request) {
  const std::vector<AckRequest>& acks = request.acknowledgements;
  for (const AckRequest& ack : acks) ROSTRUM_CO_RETURN_IF_ERROR(ValidateRequest(ack));
  AckBatchRequest::Reply statuses;
  while (statuses.size() < acks.size()) {
    ROSTRUM_CO_RETURN_IF_ERROR(co_await AwaitWritableState(Epoch{1}));
    AckBatchRequest entry{id_};
    uint64_t budget = kScanStepSize;
    for (size_t index = statuses.size(); index < acks.size(); ++index) {
      const uint64_t cost = EstimateAckCost(state_->catalog(), acks[index]);
      if (cost > budget) break;
      budget -= cost;
      AckRequest& ack = entry.acknowledgements.emplace_back(acks[index]);
      // A regeneration gives the version another object.
      if (ack.read_object) ack.read_object = state_->lineage().GetCurrentId(*ack.read_object);
    }
    if (entry.acknowledgements.empty()) {  // The next range needs entries of its own.
      const Result<EmptyReply> reply = co_await AckVersions(acks[statuses.size()]);
      const bool is_retried =
          reply.code() == ErrorCode::kNotLeader || reply.code() == ErrorCode::kOutcomeUnknown;
      if (is_retried) co_return reply.status();
      statuses.push_back(reply.status());
      continue;
    }
    auto proposal = leader_->context().Propose(std::move(entry));
    const Result<AckBatchRequest::Reply> reply = co_await proposal;
    ROSTRUM_CO_RETURN_IF_ERROR(reply);
    statuses.insert(statuses.end(), reply->begin(), reply->end());
  }
  co_return statuses;
}

}  // namespace rostrum
