#include "node/session/metadata_handlers.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <map>

#include "base/errors.h"
#include "node/get/version_info.h"
#include "protocol/directory_messages.h"

namespace rostrum {
namespace {

// With the largest names and attributes, a page stays within one frame.
constexpr uint32_t kListPageSize = 512;
constexpr uint32_t kStepPageSize = 1024;

struct StepCandidate {
  std::optional<int64_t> step;
  bool is_decided = true;  // False if `step` is complete only with versions that may become lost.
};

// Returns the highest step that is, or may again become, readable for `name_count` names.
Task<Result<StepCandidate>> FindStepCandidate(LeaderClient& leaders, CountStepsRequest& request,
                                              uint64_t name_count, TimePoint deadline) {
  using StepLimits = std::numeric_limits<int64_t>;
  request.max_step = StepLimits::max();
  while (true) {
    const auto pages = co_await leaders.CallAllShards(request, deadline);
    std::map<int64_t, StepCount, std::greater<>> totals;
    int64_t min_counted_step = StepLimits::min();  // Every shard has counted down to here.
    for (const Result<CountStepsRequest::Reply>& page : pages) {
      ROSTRUM_CO_RETURN_IF_ERROR(page);
      for (const auto& [step, count] : *page) {
        totals[step].readable_count += count.readable_count;
        totals[step].undecided_count += count.undecided_count;
      }
      if (page->size() == request.limit) {
        min_counted_step = std::max(min_counted_step, page->begin()->first);
      }
    }
    for (const auto& [step, total] : totals) {
      if (step < min_counted_step) break;
      if (total.readable_count + total.undecided_count >= name_count) {
        co_return StepCandidate{step, total.readable_count >= name_count};
      }
    }
    if (min_counted_step == StepLimits::min()) co_return StepCandidate{};
    request.max_step = min_counted_step - 1;
  }
}

Task<Status> RetireAfterStepInShard(LeaderClient& leaders, RetireAfterStepRequest request,
                                    TimePoint deadline) {
  while (true) {
    auto reply = co_await leaders.Call(request.shard, request, deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(reply);
    RetireAfterStepRequest::Reply& cursor = *reply;
    if (!cursor) co_return Status();
    request.cursor = std::move(*cursor);
  }
}

}  // namespace

MetadataHandlers::MetadataHandlers(SessionContext& context)
    : loop_(context.loop),
      view_(context.view),
      leaders_(context.leaders),
      polls_(context.reader.polls()),
      handlers_(context.dispatcher) {
  handlers_.Register(this, &MetadataHandlers::StatVersion);
  handlers_.Register(this, &MetadataHandlers::ListNames);
  handlers_.Register(this, &MetadataHandlers::ReadClocks);
  handlers_.Register(this, &MetadataHandlers::ListNameStates);
  handlers_.Register(this, &MetadataHandlers::RestoreName);
  handlers_.Register(this, &MetadataHandlers::AckVersions);
  handlers_.Register(this, &MetadataHandlers::RetireVersion);
  handlers_.Register(this, &MetadataHandlers::FindCompleteStep);
  handlers_.Register(this, &MetadataHandlers::RetireAfterStep);
}

Task<Result<VersionInfo>> MetadataHandlers::StatVersion(session::StatRequest request) {
  LookupRequest lookup{.name = std::move(request.name), .selector = request.selector};
  const auto record = co_await polls_.LookUpVersion(lookup, loop_.MakeDeadline(request.timeout));
  ROSTRUM_CO_RETURN_IF_ERROR(record);
  co_return MakeVersionInfo(view_.map(), *record);
}

Task<Result<std::vector<VersionInfo>>> MetadataHandlers::ListNames(session::ListRequest request) {
  // Names hash evenly, so each shard supplies about an equal part of the page.
  const auto shard_limit =
      static_cast<uint32_t>(DivideRoundingUp(kListPageSize, view_.map().shards.size()));
  ListRequest list{.pattern = std::move(request.pattern),
                   .start_after = std::move(request.start_after),
                   .limit = shard_limit};
  const auto pages = co_await leaders_.CallAllShards(list, loop_.MakeDeadline(request.timeout));

  std::vector<VersionInfo> infos;
  std::optional<std::string_view> last_complete_name;  // Every shard has listed up to here.
  for (const Result<std::vector<VersionRecord>>& page : pages) {
    ROSTRUM_CO_RETURN_IF_ERROR(page);
    for (const VersionRecord& record : *page) infos.push_back(MakeVersionInfo(view_.map(), record));
    if (page->size() < shard_limit) continue;
    const std::string_view last_name = page->back().object.name;
    last_complete_name = std::min(last_complete_name.value_or(last_name), last_name);
  }
  if (last_complete_name) {
    std::erase_if(infos, [&](const VersionInfo& info) { return info.name > *last_complete_name; });
  }
  std::ranges::sort(infos, {}, &VersionInfo::name);
  co_return infos;
}

Task<Result<std::vector<ShardClock>>> MetadataHandlers::ReadClocks(
    session::ReadClocksRequest request) {
  const TimePoint deadline = loop_.MakeDeadline(request.timeout);
  ReadClockRequest read{view_.map().GetShard(request.name)};
  std::vector<Result<ShardClock>> replies;
  if (request.name.empty()) {
    replies = co_await leaders_.CallAllShards(read, deadline);
  } else {
    const Result<ShardClock> reply = co_await leaders_.Call(read.shard, read, deadline);
    replies.push_back(reply);
  }
  std::vector<ShardClock> clocks;
  for (const Result<ShardClock>& reply : replies) {
    ROSTRUM_CO_RETURN_IF_ERROR(reply);
    clocks.push_back(*reply);
  }
  co_return clocks;
}

Task<Result<NameStatePage>> MetadataHandlers::ListNameStates(
    session::ListNameStatesRequest request) {
  const ListNameStatesRequest& list = request.shard_request;
  const uint32_t shard_count = view_.map().shards.size();
  if (ToInteger(list.shard) >= shard_count) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the space has no shard {}",
                        ToInteger(list.shard));
  }
  Result<NameStatePage> page =
      co_await leaders_.Call(list.shard, list, loop_.MakeDeadline(request.timeout));
  if (page.ok()) page->shard_count = shard_count;
  co_return page;
}

Task<Result<EmptyReply>> MetadataHandlers::RestoreName(session::RestoreNameRequest request) {
  return leaders_.CallShard(request.shard_request, loop_.MakeDeadline(request.timeout));
}

Task<Result<EmptyReply>> MetadataHandlers::AckVersions(session::AckRequest request) {
  AckRequest ack{.name = std::move(request.name),
                 .group = std::move(request.group),
                 .first_version = request.first_version,
                 .last_version = request.last_version,
                 .call_epoch = request.call_epoch,
                 .is_lost_event = request.is_lost_event};
  return leaders_.CallShard(ack, loop_.MakeDeadline(request.timeout));
}

Task<Result<EmptyReply>> MetadataHandlers::RetireVersion(session::RetireRequest request) {
  RetireRequest retire{.name = std::move(request.name),
                       .version = request.version,
                       .call_epoch = request.call_epoch};
  return leaders_.CallShard(retire, loop_.MakeDeadline(request.timeout));
}

Task<Result<std::optional<int64_t>>> MetadataHandlers::FindCompleteStep(
    session::FindCompleteStepRequest request) {
  const TimePoint deadline = loop_.MakeDeadline(request.timeout);
  CountStepsRequest count{.pattern = std::move(request.pattern), .limit = kStepPageSize};
  while (true) {
    count.epoch = view_.map().epoch;
    count.suspects.assign(view_.snapshot().suspects.begin(), view_.snapshot().suspects.end());
    const Result<StepCandidate> candidate =
        co_await FindStepCandidate(leaders_, count, request.name_count, deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(candidate);
    if (candidate->is_decided) co_return candidate->step;
    // A lower step would be wrong too, because the caller retires the versions above it.
    const Duration retry_delay = view_.settings().GetSuspicionTimeout() / 4;
    co_await Sleep(loop_, std::min(retry_delay, loop_.GetTimeUntil(deadline)));
    if (loop_.HasPassed(deadline)) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "step {} of {:?} has versions that are not lost, but no holder of them "
                          "returned before the timeout",
                          candidate->step.value(), count.pattern);
    }
  }
}

Task<Result<EmptyReply>> MetadataHandlers::RetireAfterStep(
    session::RetireAfterStepRequest request) {
  if (request.clocks.size() != view_.map().shards.size()) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the request has {} clocks for {} shards",
                        request.clocks.size(), view_.map().shards.size());
  }
  std::vector<Task<Status>> calls;
  for (uint32_t index = 0; index < request.clocks.size(); ++index) {
    const RetireAfterStepRequest retire{GroupId{index}, request.pattern, request.step,
                                        request.clocks[index].log_time};
    calls.push_back(RetireAfterStepInShard(leaders_, retire, loop_.MakeDeadline(request.timeout)));
  }
  auto all_calls = RunAll(loop_, std::move(calls));
  const std::vector<Status> statuses = co_await all_calls;
  for (const Status& status : statuses) ROSTRUM_CO_RETURN_IF_ERROR(status);
  co_return EmptyReply{};
}

}  // namespace rostrum
