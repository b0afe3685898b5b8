#include "node/put/retention_admission.h"

#include <algorithm>
#include <ranges>

#include "directory/name_progress.h"
#include "protocol/admission_messages.h"
#include "protocol/names.h"
#include "protocol/run_messages.h"

namespace rostrum {
namespace {

constexpr uint64_t kMaxReservedCount = UINT32_MAX;

}  // namespace

Task<std::optional<uint64_t>> RetentionAdmission::FindReplacedBytes(const std::string& name) {
  const StreamOptions options = view_.map().GetStream(name).options;
  if (!options.keep_last || options.keep_steps || options.min_age ||
      !options.until_consumed.empty()) {
    co_return std::nullopt;
  }
  LookupRequest lookup{.name = name};
  const Result<VersionRecord> latest = co_await leaders_.CallShard(lookup, MakeDeadline());
  if (!latest.ok()) co_return std::nullopt;
  const bool is_window_full =
      co_await MayHaveLiveVersions(leaders_, *latest, *options.keep_last, MakeDeadline());
  co_return is_window_full ? std::optional(latest->object.size) : std::nullopt;
}

Task<uint64_t> RetentionAdmission::GetRunReserve(const ObjectDescriptor& object) {
  const StreamOptions& options = view_.map().GetStream(object.name).options;
  if ((options.until_consumed.empty() && !options.keep_steps) ||
      HasCapacityFor(object, kMaxReservedCount)) {
    co_return 0;
  }
  const uint64_t required_count = GetRequiredVersionCount(options);
  const std::string stream(GetStreamName(object.name));
  const uint64_t name_count = co_await FetchNameCount(stream);
  if (name_count < 2) co_return 0;
  const __uint128_t replica_count = __uint128_t{required_count} * (name_count - 1) *
                                    view_.map().GetProtection(object.name).replica_count;
  const auto reserved_count = static_cast<uint64_t>(
      std::min<__uint128_t>(replica_count / CountUpNodes(), kMaxReservedCount));
  if (reserved_count == 0 || HasCapacityFor(object, reserved_count)) co_return 0;

  IsNameLaggingRequest request{.name = object.name};
  const Result<NameLag> lag = co_await leaders_.CallShard(request, MakeDeadline());
  if (!lag.ok() || !lag->last_pending_step) co_return 0;
  const uint64_t live_version_count = co_await FetchLiveVersionCount(stream);
  const uint64_t mean_count = live_version_count / name_count;
  const LeadCriteria criteria{std::nullopt, required_count, SubtractSaturating(mean_count, 1),
                              mean_count * 7 / 4 + 1};
  const bool is_ahead = co_await IsNameAhead(leaders_, object.name, criteria, MakeDeadline());
  co_return is_ahead ? reserved_count : 0;
}

bool RetentionAdmission::BeginRefresh(CachedCount& count) const {
  if (!loop_.HasPassed(count.expiry_time)) return false;
  count.expiry_time = loop_.MakeDeadline(view_.settings().failure_timeout / 4);
  return true;
}

Task<uint64_t> RetentionAdmission::FetchNameCount(std::string stream) {
  if (summaries_.size() > 2 * view_.map().streams.size()) summaries_.clear();
  if (BeginRefresh(summaries_[stream].name_count)) {
    const GetRunRequest request{.shard = view_.map().GetShard(stream), .stream = stream};
    const Result<RunState> state = co_await leaders_.Call(request.shard, request, MakeDeadline());
    if (state.ok()) summaries_[stream].name_count.value = state->run.name_count;
  }
  co_return summaries_[stream].name_count.value;
}

// It asks every shard, so only a put that would take the run's reserve calls it.
Task<uint64_t> RetentionAdmission::FetchLiveVersionCount(std::string stream) {
  if (BeginRefresh(summaries_[stream].live_version_count)) {
    ShardStatusRequest request;
    const auto replies = co_await leaders_.CallAllShards(request, MakeDeadline());
    uint64_t version_count = 0;
    for (const Result<ShardStatus>& reply : replies) {
      if (reply.ok() && reply->streams.contains(stream))
        version_count += reply->streams.at(stream).live.version_count;
    }
    summaries_[stream].live_version_count.value = version_count;
  }
  co_return summaries_[stream].live_version_count.value;
}

uint64_t RetentionAdmission::CountUpNodes() {
  if (std::exchange(counted_epoch_, view_.map().epoch) != view_.map().epoch) {
    up_node_count_ =
        std::max<uint64_t>(1, std::ranges::count(view_.map().nodes | std::views::values,
                                                 NodeState::kUp, &NodeEntry::state));
  }
  return up_node_count_;
}

bool RetentionAdmission::HasCapacityFor(const ObjectDescriptor& object,
                                        uint64_t reserved_count) const {
  CopyOptions options(CopyPurpose::kPut);
  options.run_reserve_count = reserved_count;
  return store_.HasCapacityFor(object, options);
}

TimePoint RetentionAdmission::MakeDeadline() const {
  return loop_.MakeDeadline(view_.settings().GetSuspicionTimeout() / 4);
}

}  // namespace rostrum
