// Divides a batch of acknowledgements into log entries of bounded work (I13).

#include "directory/request_validation.h"
#include "directory/shard.h"
#include "directory/state/version_scan.h"

namespace rostrum {
namespace {

uint64_t CountAcknowledgedVersions(const AckRequest& request) {
  return request.last_version - request.first_version + 1;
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
    for (size_t index = statuses.size();
         index < acks.size() && CountAcknowledgedVersions(acks[index]) <= budget; ++index) {
      budget -= CountAcknowledgedVersions(acks[index]);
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
