#include "directory/stream_usage.h"

#include "base/errors.h"
#include "base/units.h"

namespace rostrum {

void AddStreamStatuses(const ShardStatus& shard, std::map<std::string, StreamStatus>& totals) {
  const auto add_usage = [](const StreamUsage& usage, StreamUsage& total) {
    total.version_count += usage.version_count;
    total.byte_count += usage.byte_count;
  };
  for (const auto& [name, stream] : shard.streams) {
    StreamStatus& total = totals[name];
    add_usage(stream.live, total.live);
    for (const auto& [group, usage] : stream.unacknowledged) {
      add_usage(usage, total.unacknowledged[group]);
    }
    total.under_protected_count += stream.under_protected_count;
    total.lost_count += stream.lost_count;
    total.unavailable_count += stream.unavailable_count;
    for (const auto& [group, count] : stream.returned_counts) total.returned_counts[group] += count;
  }
}

std::string DescribeStreamUsage(std::string_view stream, const StreamStatus& status) {
  std::string text = fmt::format("stream {:?} holds {} in {} versions", stream,
                                 FormatSize(status.live.byte_count), status.live.version_count);
  for (const auto& [group, usage] : status.unacknowledged) {
    if (usage.version_count == 0) continue;
    text += fmt::format(", group {:?} has not acknowledged {}", group, usage.version_count);
  }
  return text;
}

std::string DescribeRetiredInputs(uint64_t byte_count) {
  return fmt::format(
      "lineage pins {} of retired inputs until their outputs have replicas or retire",
      FormatSize(byte_count));
}

Task<std::shared_ptr<SpaceUsage>> SpaceUsageReader::FetchUsage(TimePoint deadline) {
  if (!next_usage_) next_usage_.emplace(loop_);
  const Future<std::shared_ptr<SpaceUsage>> usage = *next_usage_;
  if (queries_.GetTaskCount() == 0) queries_.Spawn(RunQueries());
  const bool is_ready = co_await usage.Wait(deadline);
  co_return is_ready ? usage.GetValue() : nullptr;
}

Task<> SpaceUsageReader::RunQueries() {
  while (const auto result = std::exchange(next_usage_, std::nullopt)) {
    ShardStatusRequest request;
    const TimePoint deadline = loop_.MakeDeadline(view_.settings().failure_timeout);
    const auto replies = co_await leaders_.CallAllShards(request, deadline);
    auto usage = std::make_shared<SpaceUsage>();
    for (const Result<ShardStatus>& reply : replies) {
      if (reply.ok()) {
        AddStreamStatuses(*reply, usage->streams);
        usage->retired_input_bytes += reply->usage.retired_input_bytes;
      } else {
        usage->is_complete = false;  // Even a lost shard can return with its versions.
      }
    }
    result->SetValue(std::move(usage));
  }
}

}  // namespace rostrum
