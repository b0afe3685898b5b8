#include "directory/quota_ledger.h"

#include "base/errors.h"
#include "base/hash.h"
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
  const uint64_t name_hash = entry.name_hash = HashText(request.name);
  const RunId run = context_.state().runs().GetStream(stream).record.run.id;
  if (std::exchange(stream_bytes.run, run) != run) stream_bytes.max_size = 0;
  stream_bytes.max_size = std::max(stream_bytes.max_size, request.size);

  // A put that commits during the query may be missing from its result, so it still counts.
  const uint64_t released_bytes = stream_bytes.released;
  const std::shared_ptr<SpaceUsage> usage = co_await usage_reader_.FetchUsage(kNoDeadline);
  const StreamStatus& status = usage->streams[stream];
  const auto leaves_free = [&](uint64_t byte_count) {
    return status.live.byte_count + (stream_bytes.granted - released_bytes) + byte_count <=
           *max_bytes - request.size;
  };
  uint64_t reserve = GetRunReserve(stream, *max_bytes);
  if (leaves_free(0) && !leaves_free(reserve) &&
      !stream_bytes.granted_name_hashes.contains(name_hash)) {
    const bool is_ahead = co_await IsNameAhead(request.name);
    if (!is_ahead && !stream_bytes.granted_name_hashes.contains(name_hash)) reserve = 0;
  }
  const auto charge = charges_.find(request.charge_id);
  if (!usage->is_complete || charge == charges_.end()) {
    co_return MakeError(ErrorCode::kUnavailable, "a shard did not report the usage of stream {:?}",
                        stream);
  }
  if (charge->second.granted_bytes > 0) co_return EmptyReply{};  // For a duplicate of the request.
  if (!leaves_free(reserve)) {
    const std::string detail =
        leaves_free(0) ? fmt::format(", of which {} are reserved for the slower names", reserve)
                       : "";
    co_return MakeError(ErrorCode::kBackpressure,
                        "{:?} ({} bytes) does not fit in max_bytes {}{}: {}", request.name,
                        request.size, *max_bytes, detail, DescribeStreamUsage(stream, status));
  }
  charge->second.granted_bytes = request.size;
  stream_bytes.granted += request.size;
  if (request.size > 0) stream_bytes.granted_name_hashes.insert(name_hash);
  co_return EmptyReply{};
}

uint64_t QuotaLedger::GetRunReserve(const std::string& stream, uint64_t max_bytes) const {
  const RunDefinition& run = context_.state().runs().GetStream(stream).record.run;
  if (run.id == 0 || run.name_count < 2) return 0;
  const StreamOptions& options = context_.state().map().GetStream(stream).options;
  // The slower names put one step more than the stream keeps before a version retires.
  const double step_count = 1 + static_cast<double>(std::max(options.keep_steps.value_or(0),
                                                             options.keep_last.value_or(0)));
  const double byte_count = step_count * static_cast<double>(run.name_count - 1) *
                            static_cast<double>(streams_.at(stream).max_size);
  if (byte_count >= static_cast<double>(max_bytes)) return max_bytes;
  // Their objects may be larger than any so far.
  return std::max(static_cast<uint64_t>(byte_count), max_bytes / 8);
}

Task<bool> QuotaLedger::IsNameAhead(const std::string& name) {
  LookupRequest lookup{.name = name};
  const Result<VersionRecord> latest = co_await leaders_.CallShard(
      lookup, context_.loop().MakeDeadline(context_.GetFailureTimeout() / 8));
  if (!latest.ok()) {
    co_return latest.code() != ErrorCode::kNotFound&& latest.code() !=
        ErrorCode::kRetired&& latest.code() != ErrorCode::kLost;
  }
  co_return latest->metadata.step >
      context_.state().runs().GetStream(name).record.newest_complete_step;
}

void QuotaLedger::ReleaseCharge(ObjectId charge_id) {
  const auto entry = charges_.extract(charge_id);
  if (!entry || entry.mapped().granted_bytes == 0) return;
  const Charge& charge = entry.mapped();
  charge.stream_bytes->released += charge.granted_bytes;
  charge.stream_bytes->granted_name_hashes.extract(charge.name_hash);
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
