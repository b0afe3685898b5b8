#include "node/session/archive_handlers.h"

#include <algorithm>

#include "base/errors.h"
#include "node/get/version_info.h"
#include "node/session/name_restore_router.h"
#include "node/session/shard_check.h"
#include "protocol/directory_messages.h"
#include "protocol/run_restore_messages.h"

namespace rostrum {
namespace {

constexpr Duration kMinHoldTime = std::chrono::milliseconds(100);
constexpr Duration kMinPollTimeout = std::chrono::seconds(2);

}  // namespace

ArchiveHandlers::ArchiveHandlers(SessionContext& context)
    : context_(context), handlers_(context.dispatcher) {
  handlers_.Register(this, &ArchiveHandlers::TakeCut);
  handlers_.Register(this, &ArchiveHandlers::RelayToShard<session::ReadCutRequest>);
  handlers_.Register(this, &ArchiveHandlers::RelayToShard<session::RestoreRunsRequest>);
  handlers_.Register(this, &ArchiveHandlers::RelayToShard<session::RetireLostVersionsRequest>);
  handlers_.Register(this, &ArchiveHandlers::RelayToShard<session::MarkRestoreRequest>);
  handlers_.Register(this, &ArchiveHandlers::ListVersions);
  handlers_.Register(this, &ArchiveHandlers::RenewCut);
  handlers_.Register(this, &ArchiveHandlers::RestoreNames);
  handlers_.Register(this, &ArchiveHandlers::PollArchiveTask);
  handlers_.Register(this, &ArchiveHandlers::IsLinkBusy);
  handlers_.Register<session::EndArchiveTaskRequest>(
      [this](const session::EndArchiveTaskRequest& request) {
        context_.rpc.Send(request.node, request.notice);
        return EmptyReply();
      });
}

Task<Result<std::vector<Status>>> ArchiveHandlers::RestoreNames(
    session::RestoreNamesRequest request) {
  auto routing = RouteNameRequests(context_, std::move(request.requests),
                                   context_.loop.MakeDeadline(request.timeout));
  co_return co_await routing;
}

Task<Result<std::optional<Bytes>>> ArchiveHandlers::PollArchiveTask(
    session::PollArchiveTaskRequest request) {
  const Duration timeout =
      std::min(request.timeout,
               std::max<Duration>(context_.view.settings().failure_timeout, kMinPollTimeout));
  co_return co_await context_.rpc.Call(request.node, request.node_request,
                                       context_.loop.MakeDeadline(timeout));
}

Task<Result<bool>> ArchiveHandlers::IsLinkBusy(session::IsLinkBusyRequest request) {
  const IsLinkBusyRequest node_request;
  co_return co_await context_.rpc.Call(context_.view.local_node(), node_request,
                                       context_.loop.MakeDeadline(request.timeout));
}

Task<Result<session::SpaceCut>> ArchiveHandlers::TakeCut(session::TakeCutRequest request) {
  EventLoop& loop = context_.loop;
  const TimePoint deadline = loop.MakeDeadline(request.timeout);
  for (Duration hold_time = kMinHoldTime;; hold_time = std::min(2 * hold_time, kMaxCutHoldTime)) {
    session::SpaceCut cut;
    const Status status = co_await AttemptCut(request, hold_time, deadline, cut);
    if (status.ok()) co_return cut;
    session::RenewCutRequest release{std::move(cut.shards), Duration::min(), kCutLifetime};
    auto call = RenewCut(std::move(release));
    std::ignore = co_await call;
    co_await Sleep(loop, std::min(hold_time, loop.GetTimeUntil(deadline)));
    if (status.code() == ErrorCode::kLost) co_return status;
    if (loop.HasPassed(deadline)) {
      co_return MakeError(ErrorCode::kUnavailable, "no consistent cut before the timeout: {}",
                          status.message());
    }
  }
}

// If no shard has changed between its cut and a confirmation that starts after all cuts, every
// shard had the state of its cut at the instant between the two rounds.
Task<Status> ArchiveHandlers::AttemptCut(const session::TakeCutRequest& request, Duration hold_time,
                                         TimePoint deadline, session::SpaceCut& cut) {
  // The other shards should not hold their commits while one elects a leader.
  ReadClockRequest probe;
  const auto clocks = co_await context_.leaders.CallAllShards(probe, deadline);
  BeginCutRequest begin{.attempt = context_.loop.GenerateRandom(),
                        .hold_time = hold_time,
                        .streams = request.streams};
  std::vector<Task<Result<ShardCut>>> begin_calls;
  for (const Result<ShardClock>& clock : clocks) {
    if (clock.ok()) {
      begin_calls.push_back(context_.leaders.Call(begin.shard, begin, deadline));
    } else if (!request.skips_lost_shards || clock.code() != ErrorCode::kLost ||
               ++cut.lost_shard_count == clocks.size()) {
      co_return clock.status();
    }
    begin.shard = GetSuccessor(begin.shard);
  }
  auto all_begin_calls = RunAll(context_.loop, std::move(begin_calls));
  const auto replies = co_await all_begin_calls;
  for (const Result<ShardCut>& reply : replies) {
    if (reply.ok()) cut.shards.push_back(*reply);
  }
  for (const Result<ShardCut>& reply : replies) ROSTRUM_CO_RETURN_IF_ERROR(reply);

  std::vector<Task<Result<bool>>> calls;
  for (const ShardCut& part : cut.shards) {
    calls.push_back(
        context_.leaders.Call(part.shard, ConfirmCutRequest{part.shard, part.id}, deadline));
  }
  auto all_calls = RunAll(context_.loop, std::move(calls));
  const auto confirmations = co_await all_calls;
  for (size_t index = 0; index < confirmations.size(); ++index) {
    ROSTRUM_CO_RETURN_IF_ERROR(confirmations[index]);
    if (*confirmations[index]) continue;
    co_return MakeError(ErrorCode::kUnavailable,
                        "shard {} resumed its commits before all shards had answered",
                        ToInteger(cut.shards[index].shard));
  }
  co_return Status();
}

template <typename Request, typename Reply>
Task<Result<Reply>> ArchiveHandlers::RelayToShard(Request request) {
  const RaftGroupId shard = request.shard_request.shard;
  ROSTRUM_CO_RETURN_IF_ERROR(CheckShard(context_.view.map(), shard));
  co_return co_await context_.leaders.Call(shard, request.shard_request,
                                           context_.loop.MakeDeadline(request.timeout));
}

Task<Result<VersionPage<VersionInfo>>> ArchiveHandlers::ListVersions(
    session::ListVersionsRequest request) {
  auto call = RelayToShard(std::move(request));
  const Result<VersionPage<VersionRecord>> records = co_await call;
  ROSTRUM_CO_RETURN_IF_ERROR(records);
  VersionPage<VersionInfo> page{.next_cursor = records->next_cursor};
  for (const VersionRecord& record : records->live_versions) {
    page.live_versions.push_back(MakeVersionInfo(context_.view.map(), record));
  }
  for (const VersionRecord& record : records->lost_versions) {
    page.lost_versions.push_back(MakeVersionInfo(context_.view.map(), record));
  }
  co_return page;
}

Task<Result<ReplicaBytes>> ArchiveHandlers::RenewCut(session::RenewCutRequest request) {
  // A shard without a leader must not let the others' parts expire.
  const TimePoint deadline =
      context_.loop.MakeDeadline(std::min(request.timeout, kCutLifetime / 8));
  std::vector<Task<Result<ReplicaBytes>>> calls;
  for (const ShardCut& cut : request.shards) {
    ROSTRUM_CO_RETURN_IF_ERROR(CheckShard(context_.view.map(), cut.shard));
    calls.push_back(context_.leaders.Call(
        cut.shard, RenewCutRequest{cut.shard, cut.id, request.max_age}, deadline));
  }
  auto all_calls = RunAll(context_.loop, std::move(calls));
  const auto replies = co_await all_calls;
  ReplicaBytes pinned_bytes;
  for (const Result<ReplicaBytes>& reply : replies) {
    if (!reply.ok()) continue;
    pinned_bytes.total += reply->total;
    pinned_bytes.durable += reply->durable;
    pinned_bytes.replica_count += reply->replica_count;
  }
  co_return pinned_bytes;
}

}  // namespace rostrum
