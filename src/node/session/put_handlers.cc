#include "node/session/put_handlers.h"

#include "base/errors.h"
#include "base/scope_exit.h"

namespace rostrum {
namespace {

void RecordWriter(SessionContext& context, PutServices& services,
                  const session::PutHeader& header) {
  if (context.is_local) {
    services.local_writers.RecordPut(header.name, header.metadata.run);
  } else {
    context.remote_writer.RecordPut(header.name, header.metadata.run);
  }
}

}  // namespace

PutHandlers::PutHandlers(SessionContext& context, PutServices& services)
    : context_(context), services_(services), order_(context.loop), handlers_(context.dispatcher) {
  handlers_.Register(this, &PutHandlers::PutInline);
  handlers_.Register(this, &PutHandlers::BeginPut);
  handlers_.Register(this, &PutHandlers::MarkChunksWritten);
  handlers_.Register(this, &PutHandlers::CommitPut);
  handlers_.Register(this, &PutHandlers::AbortPut);
  handlers_.Register(this, &PutHandlers::CancelCapacityWait);
  handlers_.Register(this, &PutHandlers::CancelPut);
}

Task<Result<session::PutReply>> PutHandlers::PutInline(session::PutInlineRequest request) {
  if (request.data.size() != request.header.size || request.data.size() > kMaxInlineBytes) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "inline put has {} bytes; its header has size {} and the limit is {}",
                        request.data.size(), request.header.size, kMaxInlineBytes);
  }
  const TimePoint deadline = context_.loop.MakeDeadline(request.timeout);
  RecordWriter(context_, services_, request.header);
  const PutId id = request.header.id;
  OpenPut put(*this, std::move(request.header), std::move(request.data));
  put.operation.set_call_epoch(request.call_epoch);
  const auto running = running_operations_.emplace(id, &put.operation);
  const ScopeExit erase_running([&] { running_operations_.erase(running); });
  ROSTRUM_CO_RETURN_IF_ERROR(co_await put.operation.Reserve(deadline));
  put.reservation_time = context_.loop.GetTime();
  co_return co_await CommitOperation(put, request.checksum, deadline);
}

Task<Result<session::PutReply>> PutHandlers::CommitOperation(OpenPut& put, uint64_t checksum,
                                                             TimePoint deadline) {
  const TimePoint write_end_time = context_.loop.GetTime();
  Result<session::PutReply> reply = co_await put.operation.Commit(checksum, deadline);
  if (!reply.ok() || !reply->info) co_return reply;
  // A put that the shard had decided earlier has no copies.
  TimePoint order_end_time = write_end_time;
  TimePoint claim_time = write_end_time;
  if (!put.operation.is_decided()) {
    const PutCopies& copies = put.operation.copies();
    order_end_time = std::max(order_end_time, copies.claim_wait_start_time());
    claim_time = copies.claim_time();
  }
  const TimePoint end_time = context_.loop.GetTime();
  services_.put_times.RecordDuration(end_time - put.start_time);
  services_.commit_times.RecordDuration(end_time - claim_time);
  reply->info->timings = {.reserve = put.reservation_time - put.start_time,
                          .write = write_end_time - put.reservation_time,
                          .order = order_end_time - write_end_time,
                          .replicate = claim_time - order_end_time,
                          .commit = end_time - claim_time};
  co_return reply;
}

Task<Result<session::BeginPutReply>> PutHandlers::BeginPut(session::BeginPutRequest request) {
  if (request.header.size <= kMaxInlineBytes) {
    co_return MakeError(ErrorCode::kInvalidArgument, "a put of size {} must be inline",
                        request.header.size);
  }
  RecordWriter(context_, services_, request.header);
  const PutId id = request.header.id;
  const TimePoint deadline = context_.loop.MakeDeadline(request.timeout);
  auto put =
      std::make_unique<OpenPut>(*this, std::move(request.header), Bytes(), request.is_allocation);
  ROSTRUM_CO_RETURN_IF_ERROR(co_await ReserveUnlessAborted(id, put->operation, deadline));
  put->reservation_time = context_.loop.GetTime();

  if (put->operation.is_decided()) {
    if (request.is_allocation) co_return put->operation.GetRefusal();
    open_puts_[id] = std::move(put);
    co_return session::BeginPutReply{.is_decided = true};
  }
  const PutCopies& copies = put->operation.copies();
  session::BeginPutReply reply{.object = copies.object(), .map_epoch = context_.view.map().epoch};
  // A client may fill its allocation for any time, but a silent one must not block the stream.
  if (QuotaCharge* charge = put->operation.FindQuotaCharge();
      charge != nullptr && request.is_allocation) {
    reply.needs_heartbeats = true;
    charge->RenewWhile([&context = context_] {
      const Duration timeout = context.view.settings().failure_timeout;
      return !context.loop.HasPassed(context.heartbeat_time + timeout);
    });
  }
  std::shared_ptr<ArenaBuffer> memory;
  if (context_.is_local && copies.local_copy()) memory = copies.local_copy()->PinMemory();
  put->is_in_shared_memory = memory != nullptr;
  if (memory) {
    reply.location = context_.pins.AddPin(std::move(memory));
  } else {
    const NodeEntry* entry = context_.view.map().FindNode(copies.GetEntryNode());
    if (entry == nullptr)
      co_return Status(ErrorCode::kUnavailable, "the first copy's node has left");
    reply.location = session::RemoteLocation{{entry->contact}};
  }
  open_puts_[id] = std::move(put);
  co_return reply;
}

Task<Status> PutHandlers::ReserveUnlessAborted(PutId id, PutOperation& operation,
                                               TimePoint deadline) {
  const Future<Status> result(context_.loop);
  const auto entry = pending_reservations_.emplace(id, PendingReservation{result});
  const ScopeExit erase_entry([&] { pending_reservations_.erase(entry); });
  const auto running = running_operations_.emplace(id, &operation);
  const ScopeExit erase_running([&] { running_operations_.erase(running); });
  TaskGroup reservation;
  reservation.Spawn(ResolveFuture(operation.Reserve(deadline), result));
  co_await result.Wait();
  if (entry->second.is_aborted)
    co_return Status(ErrorCode::kCancelled, "the client aborted the put");
  co_return result.GetValue();
}

void PutHandlers::MarkChunksWritten(const session::ChunksWrittenNotice& notice) {
  const auto entry = open_puts_.find(notice.put);
  if (entry == open_puts_.end() || !entry->second->is_in_shared_memory) return;
  Copy& copy = *entry->second->operation.copies().local_copy();
  if (notice.first_index + notice.checksums.size() > copy.GetDescriptor().GetChunkCount()) return;
  uint32_t index = notice.first_index;
  for (const uint64_t checksum : notice.checksums) copy.MarkChunkReady(index++, checksum);
}

Task<Result<session::PutReply>> PutHandlers::CommitPut(session::CommitPutRequest request) {
  auto entry = open_puts_.extract(request.put);
  if (!entry) co_return Status(ErrorCode::kInvalidArgument, "CommitPut names no open put");
  const TimePoint deadline = context_.loop.MakeDeadline(request.timeout);
  PutOperation& operation = entry.mapped()->operation;
  operation.EnterOrder(order_);
  operation.SetId(request.final_id, request.predecessor_timestamp);
  operation.set_call_epoch(request.call_epoch);
  const auto running = running_operations_.emplace(request.final_id, &operation);
  const ScopeExit erase_running([&] { running_operations_.erase(running); });
  const auto committing = committing_puts_.emplace(request.put, entry.mapped().get());
  const ScopeExit erase_committing([&] { committing_puts_.erase(committing); });
  Result<session::PutReply> reply =
      co_await CommitOperation(*entry.mapped(), request.checksum, deadline);
  // The client pins the first copy, so a new attempt would need capacity for a second one. It
  // sends CommitPut again, or AbortPut.
  if (reply.ok() && reply->is_epoch_stale && !entry.mapped()->is_aborted)
    open_puts_.insert(std::move(entry));
  co_return reply;
}

void PutHandlers::AbortPut(const session::AbortPutNotice& notice) {
  if (const auto put = open_puts_.extract(notice.put); put && notice.has_upload_failed)
    put.mapped()->operation.RecordFailedUpload();
  for (auto [entry, end] = committing_puts_.equal_range(notice.put); entry != end; ++entry) {
    entry->second->is_aborted = true;
  }
  for (auto [entry, end] = pending_reservations_.equal_range(notice.put); entry != end; ++entry) {
    entry->second.is_aborted = true;
    entry->second.result.SetValue(Status());
  }
}

void PutHandlers::CancelCapacityWait(const session::CancelCapacityWaitNotice& notice) {
  for (auto [entry, end] = running_operations_.equal_range(notice.put); entry != end; ++entry) {
    entry->second->CancelCapacityWait();
  }
}

Task<Result<session::PutReply>> PutHandlers::CancelPut(session::CancelPutRequest request) {
  const ClusterView& view = context_.view;
  CommitRequest commit{.shard = view.map().GetShard(request.name),
                       .epoch = view.map().epoch,
                       .put = request.put,
                       .coordinator = view.local_node(),
                       .object = {.id = services_.GenerateObjectId(),
                                  .name = request.name,
                                  .chunk_size = ChooseChunkSize(0)}};
  commit.cancels_put_out_of_order = true;
  const Result<CommitReply> reply = co_await context_.leaders.Call(
      commit.shard, commit, context_.loop.MakeDeadline(view.settings().failure_timeout));
  if (reply.code() != ErrorCode::kCancelled) {
    co_return MakeError(ErrorCode::kUnavailable, "its shard has not cancelled the put of {:?}",
                        request.name);
  }
  co_return session::PutReply{.refusal = session::MakeEndedWaitError(request.name)};
}

}  // namespace rostrum
