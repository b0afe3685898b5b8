#include "directory/request_validation.h"

#include <limits>

#include "base/errors.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

constexpr size_t kMaxClaimsPerCommit = 64;

Status ValidateRange(std::string_view parameter, uint64_t value, uint64_t min_value,
                     uint64_t max_value = std::numeric_limits<uint64_t>::max()) {
  if (value < min_value) {
    return MakeError(ErrorCode::kInvalidArgument, "{} {} must be at least {}", parameter, value,
                     min_value);
  }
  if (value > max_value) {
    return MakeError(ErrorCode::kInvalidArgument, "{} {} must be at most {}", parameter, value,
                     max_value);
  }
  return {};
}

}  // namespace

Status ValidateRequest(const CommitRequest& request) {
  ROSTRUM_RETURN_IF_ERROR(ValidateDescriptor(request.object));
  ROSTRUM_RETURN_IF_ERROR(ValidateRange("put timestamp", request.put.timestamp, 0,
                                        std::numeric_limits<int64_t>::max()));
  ROSTRUM_RETURN_IF_ERROR(
      ValidateRange("attrs size", request.metadata.attributes.size(), 0, kMaxAttributeBytes));
  if (request.sequence_source.id != 0) {
    ROSTRUM_RETURN_IF_ERROR(
        ValidateRange("sequence number", request.sequence.value_or(0), 1, kMaxVersion - 1));
    ROSTRUM_RETURN_IF_ERROR(ValidateRange("sequence origin", request.sequence_source.origin, 0,
                                          std::numeric_limits<int64_t>::max()));
  }
  if (request.lineage) ROSTRUM_RETURN_IF_ERROR(ValidateLineage(*request.lineage));
  if (request.pins && !request.regenerated_object &&
      (!request.lineage || request.claims.size() != 1 ||
       request.pins->inputs.size() != request.lineage->inputs.size())) {
    return {ErrorCode::kInvalidArgument, "pins require one claim, and a lineage with their inputs"};
  }
  return ValidateRange("claim count", request.claims.size(), 0, kMaxClaimsPerCommit);
}

Status ValidateRequest(const LookupRequest& request) {
  const auto& [version, step, newer_than] = request.selector;
  if ((version && step) || (version && newer_than) || (step && newer_than)) {
    return {ErrorCode::kInvalidArgument, "at most one of version, step and newer_than may be set"};
  }
  ROSTRUM_RETURN_IF_ERROR(ValidateRange("version", version.value_or(1), 1));
  return ValidateName(request.name);
}

Status ValidateRequest(const AckRequest& request) {
  ROSTRUM_RETURN_IF_ERROR(ValidateRange("version", request.first_version, 1));
  ROSTRUM_RETURN_IF_ERROR(
      ValidateRange("last_version", request.last_version, request.first_version));
  ROSTRUM_RETURN_IF_ERROR(ValidateGroupName(request.group));
  return ValidateName(request.name);
}

Status ValidateRequest(const RetireRequest& request) {
  ROSTRUM_RETURN_IF_ERROR(ValidateRange("version", request.version, 1));
  return ValidateName(request.name);
}

Status ValidateRequest(const BeginRunRequest& request) {
  ROSTRUM_RETURN_IF_ERROR(ValidateRange("name_count", request.name_count, 1));
  return ValidateStreamName(request.stream);
}

Status ValidateRequest(const RollBackRequest& request) { return ValidatePattern(request.pattern); }

Status ValidateRequest(const FindCompleteStepRequest& request) {
  ROSTRUM_RETURN_IF_ERROR(ValidateRange("name_count", request.name_count, 1));
  return ValidatePattern(request.pattern);
}

Status ValidateRequest(const SyncRunRecordRequest& request) {
  const Rollback& rollback = request.record.rollback;
  for (const std::string& pattern : rollback.patterns) {
    ROSTRUM_RETURN_IF_ERROR(ValidatePattern(pattern));
    ROSTRUM_RETURN_IF_ERROR(ValidateRange("log time count", rollback.log_times.size(),
                                          uint64_t{ToInteger(request.shard)} + 1));
  }
  return ValidateStreamName(request.stream);
}

Status ValidateRequest(const ListRequest& request) {
  ROSTRUM_RETURN_IF_ERROR(ValidateRange("limit", request.limit, 1, kMaxQueryLimit));
  return request.pattern == "*" ? Status() : ValidatePattern(request.pattern);
}

Status ValidateRequest(const ListNameStatesRequest& request) {
  return ValidatePattern(request.pattern);
}

Status ValidateRequest(const RestoreNameRequest& request) {
  ROSTRUM_RETURN_IF_ERROR(ValidateRange("latest_version", request.latest_version,
                                        request.expected_version, kMaxVersion / 2));
  return ValidateName(request.name);
}

Status ValidateRequest(const CountStepsRequest& request) {
  for (const std::string& pattern : request.patterns) {
    ROSTRUM_RETURN_IF_ERROR(ValidatePattern(pattern));
  }
  return ValidateRange("limit", request.limit, 1, kMaxQueryLimit);
}

Status ValidateRequest(const PinInputRequest& request) {
  return ValidateRange("replica_count", request.owner.replica_count, 1, kMaxClaimsPerCommit);
}

Status ValidateRequest(const ReportWorkerRequest& request) {
  return ValidateRecipeName(request.report.recipe);
}

Status ValidateRequest(const ReportReaderRequest& request) {
  ROSTRUM_RETURN_IF_ERROR(ValidateStreamName(request.member.stream));
  ROSTRUM_RETURN_IF_ERROR(ValidateGroupName(request.member.group));
  ROSTRUM_RETURN_IF_ERROR(
      ValidateRange("reader size", request.size, 1, ReportReaderRequest::kMaxSize));
  return ValidateRange("reader rank", request.rank, 0, request.size - 1);
}

Status ValidateRequest(const OfferReplicasRequest& request) {
  for (const ReplicaOffer& offer : request.offers) {
    if (!offer.name.empty()) ROSTRUM_RETURN_IF_ERROR(ValidateName(offer.name));
    const ReplicaId& first_claim = request.offers.front().claim.id;
    if (offer.claim.id.node != first_claim.node ||
        offer.claim.id.incarnation != first_claim.incarnation) {
      return {ErrorCode::kInvalidArgument, "offers must come from one incarnation of one node"};
    }
  }
  return ValidateRange("offer count", request.offers.size(), 0, kMaxOffersPerRequest);
}

}  // namespace rostrum
