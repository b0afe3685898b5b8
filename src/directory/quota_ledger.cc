#include "directory/quota_ledger.h"

#include "base/errors.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

constexpr size_t kMaxChargeCount = 100'000;

}  // namespace

Task<Result<EmptyReply>> QuotaLedger::AddCharge(ChargeQuotaRequest request) {
  const std::string stream(GetStreamName(request.name));
  const std::optional<uint64_t> max_bytes =
      context_.state().map().GetStream(stream).options.max_bytes;
  if (!max_bytes) co_return EmptyReply{};
  if (request.size > *max_bytes) {
    co_return MakeError(ErrorCode::kInvalidArgument, "size {} exceeds max_bytes {} of stream {:?}",
                        request.size, *max_bytes, stream);
  }
  ExpireCharges();
  if (charges_.size() >= kMaxChargeCount && !charges_.contains(request.charge_id)) {
    co_return MakeError(ErrorCode::kBackpressure,
                        "the shard of stream {:?} is at its limit of {} running puts with a quota",
                        stream, kMaxChargeCount);
  }
  // The entry exists during the query, so that a release that arrives meanwhile takes effect.
  ChargedBytes& stream_bytes = streams_[stream];
  Charge& entry = charges_.try_emplace(request.charge_id, Charge{&stream_bytes}).first->second;
  entry.expiry_time = context_.loop().MakeDeadline(2 * context_.GetFailureTimeout());
  if (entry.granted_bytes > 0) co_return EmptyReply{};

  // A put that commits during the query may be missing from its result, so it still counts.
  const uint64_t released_bytes = stream_bytes.released;
  const std::shared_ptr<SpaceUsage> usage = co_await usage_reader_.FetchUsage(kNoDeadline);
  const auto charge = charges_.find(request.charge_id);
  if (!usage->is_complete || charge == charges_.end()) {
    co_return MakeError(ErrorCode::kUnavailable, "a shard did not report the usage of stream {:?}",
                        stream);
  }
  if (charge->second.granted_bytes > 0) co_return EmptyReply{};  // For a duplicate of the request.
  const StreamStatus& status = usage->streams[stream];
  if (status.live.byte_count + (stream_bytes.granted - released_bytes) >
      *max_bytes - request.size) {
    co_return MakeError(ErrorCode::kBackpressure,
                        "{:?} ({} bytes) does not fit in max_bytes {}: {}", request.name,
                        request.size, *max_bytes, DescribeStreamUsage(stream, status));
  }
  charge->second.granted_bytes = request.size;
  stream_bytes.granted += request.size;
  co_return EmptyReply{};
}

void QuotaLedger::ReleaseCharge(ObjectId charge_id) {
  if (const auto charge = charges_.extract(charge_id)) {
    charge.mapped().stream_bytes->released += charge.mapped().granted_bytes;
  }
}

void QuotaLedger::ExpireCharges() {
  const EventLoop& loop = context_.loop();
  if (!loop.HasPassed(next_expiry_check_time_)) return;
  next_expiry_check_time_ = loop.MakeDeadline(context_.GetFailureTimeout() / 4);
  for (auto next = charges_.begin(); next != charges_.end();) {
    const auto& [charge_id, charge] = *next++;
    if (loop.HasPassed(charge.expiry_time)) ReleaseCharge(charge_id);
  }
}

}  // namespace rostrum
