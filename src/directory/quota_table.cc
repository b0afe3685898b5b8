#include "directory/quota_table.h"

#include "base/errors.h"
#include "base/hash.h"
#include "directory/name_progress.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

constexpr size_t kMaxChargeCount = 100'000;

}  // namespace

Task<Result<uint64_t>> QuotaTable::Serve(ChargeQuotaRequest request) {
  const std::string stream(GetStreamName(request.name));
  const std::optional<uint64_t> max_bytes =
      context_.state().map().GetStream(stream).options.max_bytes;
  if (!max_bytes) co_return uint64_t{0};
  if (request.size > *max_bytes) {
    co_return MakeError(ErrorCode::kInvalidArgument, "size {} exceeds max_bytes {} of stream {:?}",
                        request.size, *max_bytes, stream);
  }
  ExpireCharges();
  const RaftGroupId name_shard = context_.state().map().GetShard(request.name);
  if (tokens_.contains(name_shard) && tokens_.at(name_shard) == request.refused_token)
    tokens_.erase(name_shard);
  if (charges_.size() >= kMaxChargeCount && !charges_.contains(request.charge_id)) {
    co_return MakeError(ErrorCode::kBackpressure,
                        "the shard of stream {:?} is at its limit of {} running puts with a quota",
                        stream, kMaxChargeCount);
  }
  // The entry exists during the query, so that a release that arrives meanwhile takes effect.
  ChargedBytes& stream_bytes = streams_[stream];
  Charge& entry = charges_.try_emplace(request.charge_id, Charge{&stream_bytes}).first->second;
  entry.expiry_time = context_.loop().MakeDeadline(2 * context_.GetFailureTimeout());
  entry.name_shard = name_shard;
  const uint64_t name_hash = entry.name_hash = HashText(request.name);
  ROSTRUM_CO_RETURN_IF_ERROR(co_await AwaitTokens());
  const uint64_t token = tokens_.at(name_shard);
  if (charges_.contains(request.charge_id) && charges_.at(request.charge_id).granted_bytes > 0)
    co_return token;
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
    const bool is_ahead = co_await IsNameAhead(request, *max_bytes);
    if (!is_ahead && !stream_bytes.granted_name_hashes.contains(name_hash)) reserve = 0;
  }
  const auto charge = charges_.find(request.charge_id);
  if (!usage->is_complete || charge == charges_.end()) {
    co_return MakeError(ErrorCode::kUnavailable, "a shard did not report the usage of stream {:?}",
                        stream);
  }
  if (charge->second.granted_bytes > 0) co_return token;  // For a duplicate of the request.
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
  co_return token;
}

Task<Result<EmptyReply>> QuotaTable::Serve(ReleaseQuotaRequest request) {
  ReleaseCharge(request.charge_id);
  co_return EmptyReply{};
}

Task<Result<uint64_t>> QuotaTable::Serve(RenewQuotaTokenRequest request) {
  IssuedToken& issued = issued_tokens_[request.quota_shard];
  if (issued.token == 0 || issued.renewal_id != request.renewal_id)
    issued = {request.renewal_id, context_.loop().GenerateRandom() | 1};
  const uint64_t token = issued.token;
  // It changes nothing, and applies after the commits that have been proposed.
  auto barrier = context_.Propose(ConfirmDropsCommand());
  ROSTRUM_CO_RETURN_IF_ERROR(co_await barrier);
  co_return token;
}

void QuotaTable::CheckToken(CommitRequest& request) const {
  const uint64_t token = std::exchange(request.quota_token, 0);
  if (!request.charged_max_bytes) return;
  const auto issued_token =
      issued_tokens_.find(context_.state().map().GetShard(GetStreamName(request.object.name)));
  if (issued_token == issued_tokens_.end() || issued_token->second.token != token)
    request.charged_max_bytes.reset();
}

Task<Status> QuotaTable::AwaitTokens() {
  while (tokens_.size() < context_.view().map().shards.size()) {
    if (!renewal_ || renewal_->IsReady())
      renewal_tasks_.Spawn(ResolveFuture(RenewMissingTokens(), renewal_.emplace(context_.loop())));
    const Status status = co_await AwaitValue(renewal_.value());
    if (!status.ok()) co_return Status(ErrorCode::kUnavailable, status.message());
  }
  co_return Status();
}

Task<Status> QuotaTable::RenewMissingTokens() {
  const TimePoint deadline = context_.loop().MakeDeadline(context_.GetFailureTimeout());
  const uint64_t renewal_id = context_.loop().GenerateRandom();
  std::vector<RenewQuotaTokenRequest> requests;
  for (uint32_t index = 0; index < context_.view().map().shards.size(); ++index) {
    if (!tokens_.contains(RaftGroupId{index}))
      requests.push_back({RaftGroupId{index}, context_.shard(), renewal_id});
  }
  std::vector<Task<Result<uint64_t>>> calls;
  calls.reserve(requests.size());
  for (const RenewQuotaTokenRequest& request : requests)
    calls.push_back(leaders_.Call(request.shard, request, deadline));
  auto all_calls = RunAll(context_.loop(), std::move(calls));
  const std::vector<Result<uint64_t>> replies = co_await all_calls;
  // The next leader's renewal then follows this one, and invalidates its tokens.
  ROSTRUM_CO_RETURN_IF_ERROR(co_await context_.group().AwaitReadBarrier());
  Status status;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (replies[index].ok()) {
      tokens_[requests[index].shard] = *replies[index];
    } else {
      status = replies[index].status();
    }
  }
  co_return status;
}

uint64_t QuotaTable::GetRunReserve(const std::string& stream, uint64_t max_bytes) const {
  const RunDefinition& run = context_.state().runs().GetStream(stream).record.run;
  if (run.id == 0 || run.name_count < 2) return 0;
  const StreamOptions& options = context_.state().map().GetStream(stream).options;
  const auto step_count = static_cast<double>(GetRequiredVersionCount(options));
  const double byte_count = step_count * static_cast<double>(run.name_count - 1) *
                            static_cast<double>(streams_.at(stream).max_size);
  // The estimate is far too high if one name has much larger objects than the others.
  if (2 * byte_count >= static_cast<double>(max_bytes)) return max_bytes / 2;
  // Their objects may be larger than any so far.
  return std::max(static_cast<uint64_t>(byte_count), max_bytes / 8);
}

Task<bool> QuotaTable::IsNameAhead(const ChargeQuotaRequest& request, uint64_t max_bytes) {
  const TimePoint deadline = context_.loop().MakeDeadline(context_.GetFailureTimeout() / 4);
  const std::string stream(GetStreamName(request.name));
  const RunRecord& record = context_.state().runs().GetStream(stream).record;
  const uint64_t name_count = record.run.name_count;
  if (name_count < 2 || request.size == 0) co_return false;
  const uint64_t quota_share = max_bytes / name_count / request.size;
  const uint64_t reserve_share =
      std::max(GetRunReserve(stream, max_bytes) / (name_count - 1) / request.size,
               GetRequiredVersionCount(context_.state().map().GetStream(stream).options));
  const LeadCriteria criteria{record.newest_complete_step, reserve_share,
                              SubtractSaturating(quota_share, reserve_share), quota_share};
  co_return co_await rostrum::IsNameAhead(leaders_, request.name, criteria, deadline);
}

void QuotaTable::ReleaseCharge(ObjectId charge_id) {
  const auto entry = charges_.extract(charge_id);
  if (!entry || entry.mapped().granted_bytes == 0) return;
  const Charge& charge = entry.mapped();
  charge.stream_bytes->released += charge.granted_bytes;
  charge.stream_bytes->granted_name_hashes.extract(charge.name_hash);
}

void QuotaTable::ExpireCharges() {
  const EventLoop& loop = context_.loop();
  if (!loop.HasPassed(next_expiry_check_time_)) return;
  next_expiry_check_time_ = loop.MakeDeadline(context_.GetFailureTimeout() / 4);
  for (auto next = charges_.begin(); next != charges_.end();) {
    const auto& [charge_id, charge] = *next++;
    if (!loop.HasPassed(charge.expiry_time)) continue;
    if (charge.granted_bytes > 0) tokens_.erase(charge.name_shard);  // Its commit may be in flight.
    ReleaseCharge(charge_id);
  }
}

}  // namespace rostrum
