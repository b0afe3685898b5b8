#include "node/put/put_admission.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/admission_messages.h"
#include "protocol/names.h"
#include "protocol/run_messages.h"

namespace rostrum {
namespace {

// True if the stream of `name` has a run, and no name of it has a higher live step than `name`.
// With `requires_pending_step`, that step must also have fewer live versions than `name_count`.
Task<Result<bool>> IsNameLeading(const ClusterView& view, LeaderClient& leaders,
                                 const std::string& name, bool requires_pending_step,
                                 TimePoint deadline) {
  const std::string stream(GetStreamName(name));
  const GetRunRequest run_request{.shard = view.map().GetShard(stream), .stream = stream};
  const Result<RunState> state = co_await leaders.Call(run_request.shard, run_request, deadline);
  if (!state.ok()) co_return state.status();
  if (state->run.id == 0) co_return false;

  CountStepsRequest request{.shard = view.map().GetShard(name), .patterns = {name}, .limit = 1};
  const Result<StepCounts> steps = co_await leaders.Call(request.shard, request, deadline);
  if (!steps.ok()) co_return steps.status();
  if (steps->empty()) co_return false;
  const int64_t step = steps->begin()->first;

  request.patterns = MakeStreamPatterns(stream);
  const auto replies = co_await leaders.CallAllShards(request, deadline);
  uint64_t version_count = 0;
  for (const Result<StepCounts>& reply : replies) {
    if (!reply.ok() || reply->empty()) continue;
    const auto& [highest_step, count] = *reply->begin();
    if (highest_step > step) co_return false;
    if (highest_step == step) version_count += count.GetTotal();
  }
  co_return !requires_pending_step || version_count < state->run.name_count;
}

}  // namespace

Task<bool> PutAdmission::IsNameLagging(const std::string& name) {
  const StreamOptions& options = view_.map().GetStream(name).options;
  if (options.until_consumed.empty() && !options.keep_steps) co_return false;
  const size_t group_count = options.until_consumed.size();
  IsNameLaggingRequest request{.name = name};
  const Duration timeout = view_.settings().GetSuspicionTimeout() / 4;
  const Result<bool> is_lagging = co_await leaders_.CallShard(request, loop_.MakeDeadline(timeout));
  if (!is_lagging.ok() || !*is_lagging) co_return false;
  if (group_count == 1) co_return true;
  // One shard cannot compare names. Its answer is also true for ranks in lockstep without a group,
  // and for the fastest rank if one of several groups acknowledges each version on arrival.
  const Result<bool> is_leading =
      co_await IsNameLeading(view_, leaders_, name, group_count > 0, loop_.MakeDeadline(timeout));
  co_return is_leading.ok() && !*is_leading;
}

Task<Status> PutAdmission::ExplainBackpressure(Status error) {
  constexpr size_t kMaxStreamCount = 3;
  constexpr Duration kTimeout =
      std::chrono::milliseconds(100);  // The put's own timeout has passed.
  if (error.code() != ErrorCode::kBackpressure) co_return error;
  const std::shared_ptr<SpaceUsage> usage =
      co_await usage_reader_.FetchUsage(loop_.MakeDeadline(kTimeout));
  if (!usage) co_return error;
  std::vector<std::pair<std::string, StreamStatus>> streams(usage->streams.begin(),
                                                            usage->streams.end());
  std::ranges::stable_sort(streams, std::greater(),
                           [](const auto& stream) { return stream.second.live.byte_count; });
  streams.resize(std::min(streams.size(), kMaxStreamCount));
  std::string message = error.message();
  for (const auto& [stream, status] : streams) {
    // The refusal of a quota already describes its stream.
    if (message.find(fmt::format("stream {:?} holds", stream)) == std::string::npos)
      message += "; " + DescribeStreamUsage(stream, status);
  }
  if (usage->retired_input_bytes > 0)
    message += "; " + DescribeRetiredInputs(usage->retired_input_bytes);
  co_return Status(error.code(), std::move(message));
}

}  // namespace rostrum
