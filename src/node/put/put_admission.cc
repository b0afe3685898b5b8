#include "node/put/put_admission.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/admission_messages.h"

namespace rostrum {

Task<bool> PutAdmission::IsNameLagging(const std::string& name) {
  const StreamOptions& options = view_.map().GetStream(name).options;
  if (options.until_consumed.empty() && !options.keep_steps) co_return false;
  IsNameLaggingRequest request{.name = name};
  const TimePoint deadline = loop_.MakeDeadline(view_.settings().GetSuspicionTimeout() / 4);
  const Result<bool> is_lagging = co_await leaders_.CallShard(request, deadline);
  co_return is_lagging.ok() && *is_lagging;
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
