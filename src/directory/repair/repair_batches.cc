// The part of the RepairScheduler that sends inline objects in batches.
#include <algorithm>
#include <utility>

#include "directory/repair/repair_scheduler.h"
#include "protocol/repair_batch_messages.h"

namespace rostrum {

size_t RepairScheduler::GetBatchSizeLimit(const Source& source) {
  // A short queue still spreads over many targets.
  constexpr size_t kMinBatchCount = 16;
  return std::clamp<size_t>(source.queued_count / kMinBatchCount, 1, kMaxRepairBatchSize);
}

// After a refusal, each version searches for capacity by itself.
bool RepairScheduler::CanJoinBatch(VersionId id) const {
  return state_.catalog().GetVersion(id).size <= kMaxInlineBytes &&
         backlog_.FindRepair(id)->refusal_count == 0;
}

void RepairScheduler::StartBatch(std::vector<Transfer> transfers) {
  ReplicateBatchRequest request{transfers.front().source};
  request.requests.reserve(transfers.size());
  Transfer batch = transfers.front();
  batch.size = 0;
  for (const Transfer& transfer : transfers) {
    request.requests.push_back(MakeRequest(transfer));
    batch.size += transfer.size;
  }
  Source& source = sources_[batch.source];
  source.batched_count += transfers.size();
  source.window.StartTransfer(batch.size);
  tasks_.Spawn(RunBatch(batch, std::move(transfers), Encode(request)));
}

Task<> RepairScheduler::RunBatch(Transfer batch, std::vector<Transfer> transfers, Bytes request) {
  Result<std::vector<Status>> statuses = std::vector<Status>();
  // The source's disk may have a queue of any length, which another target would only join.
  while (statuses.ok() && statuses->empty()) {
    auto call = DecodeReply<ReplicateBatchRequest::Reply>(
        CallTarget(batch, ReplicateBatchRequest::kType, request));
    statuses = co_await call;
  }
  if (statuses.ok() && statuses->size() != transfers.size())
    statuses = Status(ErrorCode::kUnavailable, "the reply has the wrong number of statuses");
  sources_[batch.source].batched_count -= transfers.size();
  FinishTransfer(batch);
  for (size_t index = 0; index < transfers.size(); ++index) {
    const ErrorCode code = statuses.ok() ? (*statuses)[index].code() : statuses.code();
    RecordOutcome(transfers[index], code);
    EndAttempt(transfers[index].version, code);
  }
}

}  // namespace rostrum
