#include "node/admin/admin_streams.h"

#include <fmt/ranges.h>
#include <fnmatch.h>

#include <algorithm>

#include "cluster/controller_messages.h"
#include "cluster/stream_changes.h"
#include "directory/state/released_versions.h"
#include "protocol/names.h"
#include "protocol/stream_messages.h"

namespace rostrum {
namespace {

// kLost would mean that data is lost.
Status ConvertControllerError(const Status& error) {
  return error.code() == ErrorCode::kLost ? Status(ErrorCode::kUnavailable, error.message())
                                          : error;
}

std::string WidenToPattern(const std::string& glob) {
  return glob.substr(0, glob.find_first_of("*?[")) + '*';
}

std::string FormatRetention(const StreamOptions& options) {
  std::vector<std::string> parts;
  for (const auto& group : options.until_consumed)
    parts.push_back(fmt::format("group {:?}", group));
  if (options.keep_last) parts.emplace_back("keep_last");
  if (options.keep_steps) parts.emplace_back("keep_steps");
  if (options.min_age) parts.emplace_back("min_age");
  return fmt::format("{}", fmt::join(parts, " and "));
}

Task<Result<bool>> HasName(AdminContext context, std::string name, TimePoint deadline) {
  const SampleNamesRequest request{context.view.map().GetShard(name), name};
  const auto names = co_await context.leaders.Call(request.shard, request, deadline);
  ROSTRUM_CO_RETURN_IF_ERROR(names);
  co_return !names->empty();
}

// Returns a name that matches the shell pattern `glob`, among a sample from each shard.
Task<Result<std::optional<std::string>>> FindMatchingName(AdminContext context, std::string glob,
                                                          TimePoint deadline) {
  SampleNamesRequest request{.pattern = WidenToPattern(glob)};
  const auto samples = co_await context.leaders.CallAllShards(request, deadline);
  for (const Result<std::vector<std::string>>& names : samples) {
    if (!names.ok()) continue;
    for (const std::string& name : *names) {
      if (fnmatch(glob.c_str(), name.c_str(), FNM_NOESCAPE) == 0) co_return std::optional(name);
    }
  }
  for (const Result<std::vector<std::string>>& names : samples) ROSTRUM_CO_RETURN_IF_ERROR(names);
  co_return std::optional<std::string>();
}

// An undeclared stream exists, with the default entry, once it has a name.
Task<Result<StreamEntry>> ReadStream(AdminContext context, std::string stream, TimePoint deadline) {
  const ReadStreamRequest request{stream};
  const auto entry = co_await context.leaders.Call(kControllerGroup, request, deadline);
  if (!entry.ok()) co_return ConvertControllerError(entry.status());
  if (entry->has_value()) co_return entry->value();
  const std::vector<std::string> patterns = {stream + "/*", stream};
  Status status =
      MakeError(ErrorCode::kNotFound, "stream {:?} has not been created, and has no names", stream);
  for (const std::string& pattern : patterns) {
    SampleNamesRequest sample{.pattern = pattern};
    const auto samples = co_await context.leaders.CallAllShards(sample, deadline);
    for (const Result<std::vector<std::string>>& names : samples) {
      if (names.ok() && !names->empty()) co_return StreamEntry();
      if (!names.ok()) status = names.status();
    }
  }
  co_return status;
}

void AddCount(const ReleasedVersionCount& part, const StreamOptions& options,
              ReleasedVersionCount& total) {
  total.version_count += part.version_count;
  total.min_counted_step = std::min(total.min_counted_step, part.min_counted_step);
  for (const int64_t step : part.newest_steps) total.AddStep(step, options.keep_steps.value_or(0));
}

Task<Result<ReleasedVersionCount>> CountReleasedInShard(AdminContext context,
                                                        CountReleasedVersionsRequest request,
                                                        TimePoint deadline) {
  ReleasedVersionCount total;
  while (true) {
    auto reply = co_await context.leaders.Call(request.shard, request, deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(reply);
    AddCount(*reply, request.new_options, total);
    if (!reply->next_cursor) co_return total;
    request.cursor = std::move(*reply->next_cursor);
  }
}

// The results are indexed by RaftGroupId.
Task<std::vector<Result<ReleasedVersionCount>>> CountReleasedInShards(
    const AdminContext& context, CountReleasedVersionsRequest request, TimePoint deadline) {
  std::vector<Task<Result<ReleasedVersionCount>>> calls;
  request.cursor = {.name = request.stream};
  for (uint32_t index = 0; index < context.view.map().shards.size(); ++index) {
    request.shard = RaftGroupId{index};
    calls.push_back(CountReleasedInShard(context, request, deadline));
  }
  return RunAll(context.loop, std::move(calls));
}

Task<Result<bool>> IsStreamCreated(AdminContext context, std::string stream, TimePoint deadline) {
  const ReadStreamRequest request{std::move(stream)};
  const auto entry = co_await context.leaders.Call(kControllerGroup, request, deadline);
  if (!entry.ok()) co_return ConvertControllerError(entry.status());
  co_return entry->has_value() && !entry->value().is_implicit;
}

// Puts can precede the creation, and the default settings retain their versions for ever (P4).
// Sets `has_uncounted_shard` if a shard that seems lost may have such versions.
Task<Status> CheckCreation(AdminContext context, const std::string& stream,
                           const StreamOptions& options, TimePoint deadline,
                           bool& has_uncounted_shard) {
  if (!HasRetentionCondition(options)) co_return Status();
  ROSTRUM_CO_RETURN_IF_ERROR(ValidateStreamName(stream));
  ROSTRUM_CO_RETURN_IF_ERROR(ApplyUpdate(context.view.map(), options, {}));
  Result<bool> is_created = co_await IsStreamCreated(context, stream, deadline);
  if (!is_created.ok() || *is_created) co_return is_created.status();

  auto count_calls = CountReleasedInShards(
      context, {.stream = stream, .new_options = options, .is_creation = true}, deadline);
  const std::vector<Result<ReleasedVersionCount>> counts = co_await count_calls;
  ReleasedVersionCount total;
  for (const Result<ReleasedVersionCount>& count : counts) {
    if (count.code() == ErrorCode::kLost) {
      // A stream with names in other shards probably has versions in this one too.
      const Result<StreamEntry> entry = co_await ReadStream(context, stream, deadline);
      has_uncounted_shard = true;
      if (!entry.ok()) continue;
    }
    if (!count.ok()) co_return ConvertControllerError(count.status());
    AddCount(*count, options, total);
  }
  const bool keeps_every_step =
      options.keep_steps && (total.newest_steps.size() < *options.keep_steps ||
                             *total.newest_steps.begin() <= total.min_counted_step);
  if (total.version_count == 0 || keeps_every_step) co_return Status();
  // Another rank may have created the stream, and put these versions, since the first read.
  is_created = co_await IsStreamCreated(context, stream, deadline);
  if (!is_created.ok() || *is_created) co_return is_created.status();
  co_return MakeError(
      ErrorCode::kInvalidArgument,
      "creating stream {:?} with {} would retire up to {} earlier versions; create it "
      "without retention conditions, and add them by an update with force",
      stream, FormatRetention(options), total.version_count);
}

Task<Status> CheckUpdate(AdminContext context, const std::string& stream,
                         const StreamUpdate& update, TimePoint deadline) {
  const ReadStreamRequest read{stream};
  const auto entry = co_await context.leaders.Call(kControllerGroup, read, deadline);
  if (!entry.ok()) co_return ConvertControllerError(entry.status());
  if (!entry->has_value()) co_return Status();  // The controller refuses the update.
  const StreamOptions& options = entry->value().options;
  const Result<StreamOptions> new_options = ApplyUpdate(context.view.map(), options, update);
  ROSTRUM_CO_RETURN_IF_ERROR(new_options);
  const std::optional<StreamOptions> removed = FindRemovedRetention(options, *new_options);
  if (!removed) co_return Status();

  auto all_calls = CountReleasedInShards(
      context, {.stream = stream, .options = options, .new_options = *new_options}, deadline);
  const std::vector<Result<ReleasedVersionCount>> counts = co_await all_calls;
  uint64_t version_count = 0;
  for (const Result<ReleasedVersionCount>& count : counts) {
    if (!count.ok()) co_return ConvertControllerError(count.status());
    version_count += count->version_count;
  }
  if (version_count == 0) co_return Status();
  co_return MakeError(
      ErrorCode::kInvalidArgument,
      "the update of stream {:?} would let {} retained versions retire that otherwise would not, "
      "because it {}; {}force allows it",
      stream, version_count,
      HasRetentionCondition(*removed) ? "removes " + FormatRetention(*removed)
                                      : "adds the first retention condition",
      update.until_consumed && !removed->until_consumed.empty()
          ? "until_consumed replaces the groups, add_groups (--add-group) extends them, and "
          : "");
}

// `request.known_change_count` ensures that the settings have not changed since this check.
Task<Status> CheckChange(AdminContext context, const session::ChangeStreamRequest& request,
                         TimePoint deadline, bool& has_uncounted_shard) {
  if (const auto* options = std::get_if<StreamOptions>(&request.change)) {
    co_return co_await CheckCreation(context, request.stream, *options, deadline,
                                     has_uncounted_shard);
  }
  const auto* update = std::get_if<StreamUpdate>(&request.change);
  if (update != nullptr && !update->force) {
    co_return co_await CheckUpdate(context, request.stream, *update, deadline);
  }
  if (std::holds_alternative<session::StreamClosure>(request.change) ||
      std::holds_alternative<session::StreamReopening>(request.change)) {
    const Result<StreamEntry> entry = co_await ReadStream(context, request.stream, deadline);
    co_return ConvertControllerError(entry.status());
  }
  co_return Status();
}

// Unlike AdminContext::AwaitShards, it waits for a shard that seems lost.
Task<Status> AwaitEveryShard(AdminContext context, Epoch epoch, TimePoint deadline) {
  AwaitEpochRequest request{.epoch = epoch};
  while (true) {
    const auto replies = co_await context.leaders.CallAllShards(request, deadline);
    const auto failure = std::ranges::find_if_not(replies, &Result<EmptyReply>::ok);
    if (failure == replies.end()) co_return Status();
    const TimePoint retry_time =
        context.loop.MakeDeadline(context.view.settings().GetSuspicionTimeout());
    if (failure->code() != ErrorCode::kLost || retry_time >= deadline) co_return failure->status();
    co_await context.view.WaitForChange(retry_time);
  }
}

// Returns 0 if a shard does not answer.
Task<Epoch> ReadLowestAppliedEpoch(AdminContext context, TimePoint deadline) {
  ReadClockRequest request;
  const Duration timeout =
      std::min(context.loop.GetTimeUntil(deadline) / 2, context.view.settings().failure_timeout);
  const auto clocks =
      co_await context.leaders.CallAllShards(request, context.loop.MakeDeadline(timeout));
  Epoch epoch = context.view.map().epoch;
  for (const Result<ShardClock>& clock : clocks)
    epoch = std::min(epoch, clock.ok() ? clock->applied_epoch : Epoch{});
  co_return epoch;
}

Task<Result<session::ChangeStreamReply>> HandleChangeStream(AdminContext context,
                                                            session::ChangeStreamRequest request) {
  const TimePoint deadline = context.loop.MakeDeadline(request.timeout);
  bool has_uncounted_shard = false;
  ROSTRUM_CO_RETURN_IF_ERROR(co_await CheckChange(context, request, deadline, has_uncounted_shard));
  Epoch applied_epoch{};
  if (std::holds_alternative<session::StreamDeletion>(request.change) &&
      context.view.map().streams.size() >= kMaxDeletedStreamCount / 2) {
    applied_epoch = co_await ReadLowestAppliedEpoch(context, deadline);
  }
  const StreamChangeRequest change{
      request.id,    request.stream,     std::move(request.change), request.known_change_count,
      applied_epoch, has_uncounted_shard};
  const Result<MapChangeReply> reply =
      co_await context.leaders.Call(kControllerGroup, change, deadline);
  if (!reply.ok()) co_return ConvertControllerError(reply.status());
  const session::ChangeStreamReply client_reply{reply->retry_change_count, reply->epoch};
  if (reply->retry_change_count) co_return client_reply;
  Status status(ErrorCode::kUnavailable, "the node has not received the new cluster map");
  const bool has_map = co_await context.AwaitLocalMap(reply->epoch, deadline);
  if (has_map) {
    // A new stage must be able to create its stream while a shard is lost.
    auto application = std::holds_alternative<StreamOptions>(change.change)
                           ? context.AwaitShards(reply->epoch, deadline)
                           : AwaitEveryShard(context, reply->epoch, deadline);
    status = co_await application;
  }
  if (status.ok()) co_return client_reply;
  co_return MakeError(
      ErrorCode::kUnavailable,
      "the change of stream {:?} is committed, but not every shard has applied it: {}",
      request.stream, status.message());
}

Task<Result<StreamInfo>> HandleGetStream(AdminContext context, session::GetStreamRequest request) {
  const TimePoint deadline = context.loop.MakeDeadline(request.timeout);
  const Result<StreamEntry> entry = co_await ReadStream(context, request.stream, deadline);
  ROSTRUM_CO_RETURN_IF_ERROR(entry);
  // The shards decide whether a put commits and a subscription ends, so the reply must not precede
  // their application of the state that it reports.
  const Epoch state_epoch = std::max(entry->closure_epoch, entry->deletion_epoch);
  if (state_epoch != Epoch{}) {
    const Status status = co_await context.AwaitShards(state_epoch, deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(status);
  }
  StreamInfo info{entry->options, entry->state == StreamState::kClosed};
  info.options.tolerated_failures =
      entry->options.tolerated_failures.value_or(context.view.map().tolerated_failures);
  co_return info;
}

// A call on one name needs only that name's shard, so the others do not fail or delay it for long.
Task<Result<EmptyReply>> HandleCheckPattern(AdminContext context,
                                            session::CheckPatternRequest request) {
  const std::optional<std::string> glob = GetIntendedGlob(request.pattern);
  if (!glob) co_return EmptyReply{};
  const TimePoint deadline = context.loop.MakeDeadline(request.timeout);
  const Result<bool> is_name = co_await HasName(context, request.pattern, deadline);
  ROSTRUM_CO_RETURN_IF_ERROR(is_name);
  if (*is_name) co_return EmptyReply{};
  const Duration timeout =
      std::min(context.loop.GetTimeUntil(deadline) / 2, context.view.settings().failure_timeout);
  const auto match = co_await FindMatchingName(context, *glob, context.loop.MakeDeadline(timeout));
  if (!match.ok() || !match->has_value()) co_return EmptyReply{};
  co_return MakeError(
      ErrorCode::kInvalidArgument,
      "pattern {:?} equals no name, and only a final '*' is a wildcard; use {:?} to "
      "match names such as {:?}",
      request.pattern, WidenToPattern(*glob), match->value());
}

}  // namespace

void RegisterStreamHandlers(const AdminContext& context, RpcHandlers& handlers) {
  handlers.Register<session::ChangeStreamRequest>(std::bind_front(HandleChangeStream, context));
  handlers.Register<session::GetStreamRequest>(std::bind_front(HandleGetStream, context));
  handlers.Register<session::CheckPatternRequest>(std::bind_front(HandleCheckPattern, context));
}

void DescribeStreams(const ClusterMap& map, SpaceStatus& status) {
  for (const auto& [name, entry] : map.streams) {
    if (entry.state == StreamState::kDeleted) continue;
    // The shards report only the streams that have live versions.
    StreamStatus& stream = status.streams[name];
    stream.is_closed = entry.state == StreamState::kClosed;
    for (const std::string& group : entry.options.until_consumed) {
      stream.unacknowledged.try_emplace(group);
    }
  }
  for (const auto& [name, stream] : status.streams) {
    for (const auto& [group, version_count] : stream.returned_counts) {
      status.problems.push_back(
          fmt::format("stream {:?} retains {} readable versions that group {:?} skipped as lost; a "
                      "new subscription of the group receives them",
                      name, version_count, group));
    }
  }
}

}  // namespace rostrum
