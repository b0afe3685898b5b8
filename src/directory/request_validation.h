// Checks the directory requests that need no state, before they reach a shard's log. Each function
// fails with kInvalidArgument.
#pragma once

#include <cstddef>

#include "protocol/batch_messages.h"
#include "protocol/lineage_messages.h"
#include "protocol/name_restore_messages.h"
#include "protocol/run_messages.h"
#include "protocol/step_messages.h"

namespace rostrum {

inline constexpr size_t kMaxOffersPerRequest = 4096;
inline constexpr uint32_t kMaxQueryLimit = 65536;

Status ValidateRequest(const CommitRequest& request);
Status ValidateRequest(const LookupRequest& request);
Status ValidateRequest(const LookupManyRequest& request);
Status ValidateRequest(const RetireMatchingRequest& request);
Status ValidateRequest(const AckRequest& request);
Status ValidateRequest(const RetireRequest& request);
Status ValidateRequest(const BeginRunRequest& request);
Status ValidateRequest(const RollBackRequest& request);
Status ValidateRequest(const FindCompleteStepRequest& request);
Status ValidateRequest(const SyncRunRecordRequest& request);
Status ValidateRequest(const ListRequest& request);
Status ValidateRequest(const ListNameStatesRequest& request);
Status ValidateRequest(const RestoreNameRequest& request);
Status ValidateRequest(const RestoreNameBatchRequest& batch);
Status ValidateRequest(const CountStepsRequest& request);
Status ValidateRequest(const PinInputRequest& request);
Status ValidateRequest(const ReportWorkerRequest& request);
Status ValidateRequest(const ReportReaderRequest& request);
Status ValidateRequest(const OfferReplicasRequest& request);

}  // namespace rostrum
