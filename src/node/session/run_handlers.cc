#include "node/session/run_handlers.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "protocol/names.h"

namespace rostrum {

RunHandlers::RunHandlers(SessionContext& context)
    : loop_(context.loop),
      view_(context.view),
      leaders_(context.leaders),
      handlers_(context.dispatcher) {
  handlers_.Register(this, &RunHandlers::GetRun);
  handlers_.Register(this, &RunHandlers::BeginRun);
  handlers_.Register(this, &RunHandlers::ListPublishers);
  handlers_.Register(this, &RunHandlers::FindCompleteStep);
  handlers_.Register(this, &RunHandlers::RetireAfterStep);
}

template <RequestMessage Request>
Task<Result<typename Request::Reply>> RunHandlers::CallHomeShard(std::string pattern,
                                                                 Request request,
                                                                 Duration timeout) {
  const TimePoint deadline = loop_.MakeDeadline(timeout);
  request.shard = view_.map().GetShard(GetStreamName(pattern));
  for (Status previous_error;;) {
    const TimePoint start_time = loop_.GetTime();
    auto reply = co_await leaders_.Call(request.shard, request, deadline);
    // An attempt that the deadline has interrupted does not say what the shard is waiting for.
    if (reply.code() == ErrorCode::kOutcomeUnknown && !previous_error.ok()) {
      co_return MakeError(reply.code(), "{}; its previous answer was: {}", reply.status().message(),
                          previous_error.message());
    }
    if (reply.code() != ErrorCode::kUnavailable) co_return reply;
    previous_error = reply.status();
    const Duration retry_delay = view_.settings().GetSuspicionTimeout() / 4;
    // An attempt like this one would be interrupted, which makes the outcome unknown.
    const Duration attempt_time =
        std::min(loop_.GetTime() - start_time, view_.settings().failure_timeout / 2);
    const Duration remaining_time = loop_.GetTimeUntil(deadline);
    co_await Sleep(loop_,
                   remaining_time < retry_delay + attempt_time ? remaining_time : retry_delay);
    if (loop_.HasPassed(deadline)) co_return reply;
  }
}

Task<Result<RunState>> RunHandlers::GetRun(session::GetRunRequest request) {
  return CallHomeShard(request.stream, GetRunRequest{.stream = request.stream}, request.timeout);
}

Task<Result<std::optional<Run>>> RunHandlers::BeginRun(session::BeginRunRequest request) {
  return CallHomeShard(request.shard_request.stream, request.shard_request, request.timeout);
}

Task<Result<session::ListPublishersRequest::Reply>> RunHandlers::ListPublishers(
    session::ListPublishersRequest request) {
  ROSTRUM_CO_RETURN_IF_ERROR(ValidateStreamName(request.stream));
  const std::vector<std::string> patterns = MakeStreamPatterns(request.stream);
  const TimePoint deadline =
      loop_.MakeDeadline(std::max(request.timeout, view_.settings().GetSuspicionTimeout()));
  session::ListPublishersRequest::Cursor& cursor = request.cursor;
  session::ListPublishersRequest::Reply reply;
  while (reply.names.empty() && cursor.scan_index < patterns.size() * view_.map().shards.size()) {
    const CountPublishersRequest scan{static_cast<RaftGroupId>(cursor.scan_index / patterns.size()),
                                      patterns[cursor.scan_index % patterns.size()],
                                      {request.step},
                                      cursor.start_after,
                                      /*lists_names=*/true};
    if (view_.map().CanMatch(scan.pattern, scan.shard)) {
      Result<PublisherCounts> page = co_await leaders_.Call(scan.shard, scan, deadline);
      ROSTRUM_CO_RETURN_IF_ERROR(page);
      reply.names = std::move(page->names);
      cursor.start_after = std::move(page->last_name);
    }
    if (cursor.start_after.empty()) ++cursor.scan_index;
  }
  if (!reply.names.empty()) reply.next_cursor = std::move(cursor);
  co_return reply;
}

Task<Result<std::optional<int64_t>>> RunHandlers::FindCompleteStep(
    session::FindCompleteStepRequest request) {
  const FindCompleteStepRequest search{{}, request.pattern, request.name_count, view_.map().epoch};
  return CallHomeShard(request.pattern, search, request.timeout);
}

Task<Result<EmptyReply>> RunHandlers::RetireAfterStep(session::RetireAfterStepRequest request) {
  const RollBackRequest rollback{{}, request.pattern, request.step, std::move(request.clocks)};
  return CallHomeShard(request.pattern, rollback, request.timeout);
}

}  // namespace rostrum
