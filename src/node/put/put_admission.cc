#include "node/put/put_admission.h"

#include <algorithm>

#include "base/errors.h"
#include "base/units.h"
#include "node/admin/stream_status.h"
#include "protocol/admission_messages.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

std::string DescribeStream(std::string_view stream, const StreamStatus& status) {
  std::string text = fmt::format("stream {:?} holds {} in {} versions", stream,
                                 FormatSize(status.live.byte_count), status.live.version_count);
  for (const auto& [group, usage] : status.unacknowledged) {
    if (usage.version_count == 0) continue;
    text += fmt::format(", group {:?} has not acknowledged {}", group, usage.version_count);
  }
  return text;
}

}  // namespace

Task<Result<PutAdmission::QuotaCharge>> PutAdmission::ChargeQuota(const ObjectDescriptor& object,
                                                                  TimePoint deadline) {
  const std::string stream(GetStreamName(object.name));
  const std::shared_ptr<ChargedBytes> charged =
      charges_.try_emplace(stream, std::make_shared<ChargedBytes>()).first->second;
  Status failure = MakeError(ErrorCode::kUnavailable,
                             "the usage of stream {:?} was not known before the timeout", stream);
  for (Duration delay = 5ms; !loop_.HasPassed(deadline);
       delay = std::min<Duration>(2 * delay, 200ms)) {
    // A put that finishes during the query may be missing from its result.
    const uint64_t finished_bytes = charged->finished;
    const std::shared_ptr<SpaceUsage> usage = co_await FetchUsage(deadline);
    if (!usage) break;
    const uint64_t max_bytes = view_.map().GetStream(stream).options.max_bytes.value_or(UINT64_MAX);
    if (object.size > max_bytes) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "size {} exceeds max_bytes {} of stream {:?}", object.size, max_bytes,
                          stream);
    }
    const StreamStatus& status = (*usage)[stream];
    if (status.live.byte_count + charged->started - finished_bytes + object.size <= max_bytes) {
      charged->started += object.size;
      co_return QuotaCharge(
          nullptr, [charged, size = object.size](void* /*unused*/) { charged->finished += size; });
    }
    failure =
        MakeError(ErrorCode::kBackpressure, "{:?} ({} bytes) does not fit in max_bytes {}: {}",
                  object.name, object.size, max_bytes, DescribeStream(stream, status));
    co_await Sleep(loop_, std::min(delay, loop_.GetTimeUntil(deadline)));
  }
  co_return failure;
}

Task<bool> PutAdmission::IsNameLagging(const std::string& name) {
  if (view_.map().GetStream(name).options.until_consumed.empty()) co_return false;
  IsNameLaggingRequest request{.name = name};
  const TimePoint deadline = loop_.MakeDeadline(view_.settings().GetSuspicionTimeout() / 4);
  const Result<bool> is_lagging = co_await leaders_.CallShard(request, deadline);
  co_return is_lagging.ok() && *is_lagging;
}

Task<Status> PutAdmission::ExplainBackpressure(Status error) {
  constexpr size_t kMaxStreamCount = 3;
  constexpr Duration kTimeout = 100ms;  // The put's own timeout has passed.
  if (error.code() != ErrorCode::kBackpressure) co_return error;
  const std::shared_ptr<SpaceUsage> usage = co_await FetchUsage(loop_.MakeDeadline(kTimeout));
  if (!usage) co_return error;
  std::vector<std::pair<std::string, StreamStatus>> streams(usage->begin(), usage->end());
  std::ranges::stable_sort(streams, std::greater(),
                           [](const auto& stream) { return stream.second.live.byte_count; });
  streams.resize(std::min(streams.size(), kMaxStreamCount));
  std::string message = error.message();
  for (const auto& [stream, status] : streams) message += "; " + DescribeStream(stream, status);
  co_return Status(error.code(), std::move(message));
}

Task<std::shared_ptr<PutAdmission::SpaceUsage>> PutAdmission::FetchUsage(TimePoint deadline) {
  if (!next_usage_) next_usage_.emplace(loop_);
  const Future<std::shared_ptr<SpaceUsage>> usage = *next_usage_;
  if (queries_.GetTaskCount() == 0) queries_.Spawn(RunUsageQueries());
  const bool is_ready = co_await usage.Wait(deadline);
  co_return is_ready ? usage.GetValue() : nullptr;
}

Task<> PutAdmission::RunUsageQueries() {
  while (const auto result = std::exchange(next_usage_, std::nullopt)) {
    ShardStatusRequest request;
    const TimePoint deadline = loop_.MakeDeadline(view_.settings().failure_timeout);
    const auto replies = co_await leaders_.CallAllShards(request, deadline);
    auto usage = std::make_shared<SpaceUsage>();
    for (const Result<ShardStatus>& reply : replies) {
      if (reply.ok()) AddStreamStatuses(*reply, *usage);
    }
    result->SetValue(std::move(usage));
  }
}

}  // namespace rostrum
