#include "node/admin/shutdown_participant.h"

#include "cluster/membership_messages.h"

namespace rostrum {
namespace {

// Lets the replies to the request, and to the `rostrum down` behind it, leave the process.
constexpr Duration kStopDelay = std::chrono::milliseconds(50);
constexpr size_t kMaxCompletedFlushCount = 16;

}  // namespace

ShutdownParticipant::ShutdownParticipant(const AdminContext& context,
                                         const AdminCallbacks& callbacks)
    : context_(context), callbacks_(callbacks), handlers_(context.rpc.dispatcher()) {
  handlers_.Register(this, &ShutdownParticipant::HandleFlush);
  handlers_.Register(this, &ShutdownParticipant::HandleStopProcess);
}

Task<Result<FlushReply>> ShutdownParticipant::HandleFlush(FlushRequest request) {
  const Result<ProcessId> process = co_await GetLocalProcess();
  ROSTRUM_CO_RETURN_IF_ERROR(process);
  if (request.discard) co_return FlushReply{*process, true};
  if (flushes_.size() > kMaxCompletedFlushCount)
    std::erase_if(flushes_, [](const auto& entry) { return entry.second.IsReady(); });
  const auto [entry, is_new] = flushes_.try_emplace(request.shutdown_id, context_.loop);
  const Future<Status> flush = entry->second;
  if (is_new) tasks_.Spawn(ResolveFuture(callbacks_.flush_replicas(), flush));
  const Duration poll_interval = context_.view.settings().GetSuspicionTimeout() / 2;
  const bool is_complete = co_await flush.Wait(context_.loop.MakeDeadline(poll_interval));
  // The coordinator distinguishes a failed flush from a missing reply by this code.
  if (is_complete && !flush.GetValue().ok())
    co_return Status(ErrorCode::kIoError, flush.GetValue().message());
  co_return FlushReply{*process, is_complete};
}

Task<Result<EmptyReply>> ShutdownParticipant::HandleStopProcess(StopProcessRequest request) {
  const Result<ProcessId> process = co_await GetLocalProcess();
  ROSTRUM_CO_RETURN_IF_ERROR(process);
  if (*process != request.process)
    co_return Status(ErrorCode::kNotFound, "the node has restarted since the request was sent");
  Status status;
  if (!request.discard) {
    callbacks_.stop_claiming();
    status = co_await callbacks_.flush_replicas();
  }
  tasks_.Spawn(StopProcess(request.discard));
  ROSTRUM_CO_RETURN_IF_ERROR(status);
  co_return EmptyReply{};
}

Task<Result<ProcessId>> ShutdownParticipant::GetLocalProcess() {
  const ProbeRequest request;
  return context_.rpc.Call(context_.rpc.local_node(), request, kNoDeadline);
}

Task<> ShutdownParticipant::StopProcess(bool discard) {
  co_await Sleep(context_.loop, kStopDelay);
  callbacks_.stop_process(discard);
}

}  // namespace rostrum
