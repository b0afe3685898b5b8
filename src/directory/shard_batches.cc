// The part of a shard that looks up, retires or restores many versions or names for one request.
#include "directory/request_validation.h"
#include "directory/shard.h"
#include "directory/state/version_scan.h"
#include "protocol/names.h"

namespace rostrum {

Status ValidateRequest(const LookupManyRequest& request) {
  if (request.keys.size() <= kMaxKeysPerBatch) return {};
  return MakeError(ErrorCode::kInvalidArgument, "key count {} must be at most {}",
                   request.keys.size(), kMaxKeysPerBatch);
}

Status ValidateRequest(const RetireMatchingRequest& request) {
  return ValidatePattern(request.pattern);
}

Status ValidateRequest(const RestoreNameBatchRequest& batch) {
  if (batch.requests.size() > kMaxKeysPerBatch) {
    return MakeError(ErrorCode::kInvalidArgument, "name count {} must be at most {}",
                     batch.requests.size(), kMaxKeysPerBatch);
  }
  for (const RestoreNameRequest& request : batch.requests)
    ROSTRUM_RETURN_IF_ERROR(ValidateRequest(request));
  return {};
}

Task<Result<LookupManyRequest::Reply>> Shard::LookUpVersions(LookupManyRequest request) {
  constexpr uint64_t kMaxReplyBytes = kMiB;
  const ReadClockRequest barrier{id_};
  const Result<ShardClock> clock = co_await ReadState(barrier);
  ROSTRUM_CO_RETURN_IF_ERROR(clock);

  const ShardReader reader(*state_);
  LookupManyRequest::Reply results;
  results.reserve(request.keys.size());
  LookupRequest lookup{.start_epoch = request.start_epoch};
  uint64_t reply_bytes = 0;
  for (VersionKey& key : request.keys) {
    lookup.name = std::move(key.name);
    lookup.selector = key.selector;
    const Status validity = ValidateRequest(lookup);
    Result<VersionRecord> record = validity.ok() ? reader.Read(lookup) : validity;
    if (!record.ok()) {
      results.push_back({record.status()});
      continue;
    }
    if (record->relies_on_lineage) {
      leader_->regenerator().PrioritizeObject(record->object.id);
    }
    reply_bytes += record->EstimateSize();
    results.push_back({Status(), *std::move(record)});
    if (reply_bytes >= kMaxReplyBytes) break;
  }
  co_return results;
}

Result<RetireMatchingRequest::Reply> ShardState::Apply(const RetireMatchingRequest& request) {
  RetireMatchingRequest::Reply reply{.next_cursor = request.cursor};
  size_t budget = kScanStepSize;
  const auto retire_version = [&](VersionId id) {
    if (catalog_.GetVersion(id).commit_time > request.call_log_time) return;
    retention_.RetireVersion(id);
    ++reply.retired_count;
  };
  if (ScanVersions(catalog_, request.pattern, *reply.next_cursor, budget, retire_version)) {
    reply.next_cursor.reset();
  }
  return reply;
}

Result<RestoreNameBatchRequest::Reply> ShardState::Apply(const RestoreNameBatchRequest& batch) {
  RestoreNameBatchRequest::Reply statuses;
  for (const RestoreNameRequest& request : batch.requests)
    statuses.push_back(Apply(request).status());
  return statuses;
}

}  // namespace rostrum
