#include "node/session/get_handlers.h"

#include <algorithm>

#include "base/errors.h"
#include "protocol/directory_messages.h"

namespace rostrum {

GetHandlers::GetHandlers(SessionContext& context, ReplicaHolder& holder)
    : context_(context), holder_(holder), handlers_(context.dispatcher) {
  handlers_.Register(this, &GetHandlers::GetObject);
  handlers_.Register(&context.reader.fetcher(), &ObjectFetcher::LocateSegments);
  handlers_.Register(this, &GetHandlers::ReadSelections);
  handlers_.Register(this, &GetHandlers::ReportCorruption);
}

Task<Result<session::ObjectReply>> GetHandlers::GetObject(session::GetRequest request) {
  const TimePoint wait_deadline = context_.loop.MakeDeadline(request.wait_time);
  // A wait that lasts until the timeout must still end with the shard's "not found".
  const TimePoint deadline =
      std::max(context_.loop.MakeDeadline(request.timeout),
               AddTimeout(wait_deadline, context_.view.settings().GetSuspicionTimeout()));
  while (true) {
    Result<VersionRecord> record = co_await AwaitRecord(request, wait_deadline, deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(record);
    if (request.needs_node_copy && !context_.is_local) {
      auto fetch =
          context_.reader.fetcher().Fetch(*record, CopyPurpose::kRead, context_.loop.GetTime());
      std::ignore = co_await RunWithDeadline(context_.loop, std::move(fetch), deadline);
    }
    auto opening = request.is_partial
                       ? context_.reader.OpenPart(std::move(*record), context_.is_local, deadline)
                       : context_.reader.Open(std::move(*record), context_.is_local, deadline,
                                              request.ignores_group_loss);
    Result<OpenedObject> object = co_await opening;
    if (object.ok()) {
      // Reading ahead would move whole objects for a client that needs parts of them, and
      // versions that other nodes save for a checkpoint.
      if (!request.is_partial && !request.pinned_input &&
          (request.selector.version || request.selector.step)) {
        read_ahead_.RecordGet(object->record);
      }
      co_return context_.ExportObject(std::move(*object));
    }
    // If the version was superseded before its transfer began, the selector now has another answer.
    if (object.code() != ErrorCode::kRetired && object.code() != ErrorCode::kNotFound) {
      co_return object.status();
    }
  }
}

Task<Result<std::vector<SelectedBytes>>> GetHandlers::ReadSelections(
    session::ReadSelectionsRequest request, ReplyLease& lease) {
  return context_.reader.fetcher().selections().ServeClient(std::move(request), context_.is_local,
                                                            lease);
}

Task<Result<EmptyReply>> GetHandlers::ReportCorruption(session::ReportCorruptionRequest request) {
  if (request.source == context_.view.local_node()) {
    co_await holder_.VerifyCopy(request.object);
  } else {
    context_.rpc.Send(request.source, VerifyCopyNotice{request.object});
  }
  co_return EmptyReply{};
}

Task<Result<VersionRecord>> GetHandlers::AwaitRecord(const session::GetRequest& request,
                                                     TimePoint wait_deadline, TimePoint deadline) {
  // Short waits bound what the shard holds for a reader that has gone.
  const Duration max_wait_time = context_.view.settings().failure_timeout;
  LookupRequest lookup{.name = request.name, .selector = request.selector};
  lookup.pinned_input = request.pinned_input;
  lookup.start_epoch = request.start_epoch;
  lookup.ignores_group_loss = request.ignores_group_loss;
  // A lookup that does not wait reports a rolled-back step as retired.
  const Duration min_wait_time(request.wait_time > Duration::zero() ? 1 : 0);
  while (true) {
    lookup.wait_time =
        std::clamp(context_.loop.GetTimeUntil(wait_deadline), min_wait_time, max_wait_time);
    Result<VersionRecord> record = co_await context_.reader.polls().LookUpVersion(lookup, deadline);
    if (record.code() != ErrorCode::kNotFound || lookup.wait_time < max_wait_time) co_return record;
  }
}

}  // namespace rostrum
