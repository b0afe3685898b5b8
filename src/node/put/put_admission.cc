#include "node/put/put_admission.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/admission_messages.h"
#include "protocol/names.h"
#include "protocol/run_record.h"

namespace rostrum {
namespace {

// Returns the highest of the shards' replies.
Task<std::optional<int64_t>> SkipOmittedSteps(LeaderClient& leaders, const std::string& name,
                                              int64_t min_step, TimePoint deadline) {
  SkipOmittedStepsRequest request{.stream = std::string(GetStreamName(name)), .min_step = min_step};
  const auto replies = co_await leaders.CallAllShards(request, deadline);
  std::optional<int64_t> step;
  for (const Result<std::optional<int64_t>>& reply : replies) {
    if (reply.ok()) step = std::max(step, *reply);
  }
  co_return step;
}

}  // namespace

Task<bool> PutAdmission::IsNameLagging(const std::string& name) {
  const StreamOptions& options = view_.map().GetStream(name).options;
  if (options.until_consumed.empty() && !options.keep_steps) co_return false;
  const bool has_groups = !options.until_consumed.empty();
  IsNameLaggingRequest request{.name = name};
  const Duration timeout = view_.settings().GetSuspicionTimeout() / 4;
  const Result<NameLag> lag = co_await leaders_.CallShard(request, loop_.MakeDeadline(timeout));
  if (!lag.ok() || !lag->may_lag) co_return false;
  if (!lag->last_pending_step && (has_groups || !lag->has_live_step)) co_return true;
  // The name lags if it lacks the lowest pending step that no other name has omitted. Without
  // a pending step, the ranks are in lockstep, and keep_steps waits for none of them.
  constexpr int kMaxRoundCount = 16;
  int64_t min_step = lag->min_pending_step.value_or(kMaxStep);
  for (int count = 0; count < kMaxRoundCount; ++count) {
    const std::optional<int64_t> step =
        co_await SkipOmittedSteps(leaders_, name, min_step, loop_.MakeDeadline(timeout));
    if (step > lag->last_pending_step) break;
    if (!step || step == min_step) co_return false;
    min_step = *step;
  }
  co_return true;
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
