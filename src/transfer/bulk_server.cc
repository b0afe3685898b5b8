#include "transfer/bulk_server.h"

#include <sys/socket.h>

#include "base/errors.h"
#include "base/tuning.h"

namespace rostrum {
namespace {

// A connection without a request for this long no longer counts as load on its thread.
constexpr Duration kIdleDelay = std::chrono::milliseconds(10);
constexpr int kKeepalivesPerSilenceTimeout = 4;

Status MakeNoCopyError() { return {ErrorCode::kNotFound, "the node has no copy of the object"}; }

// Without the window, a repair needs no ramp-up and no polling. It is on because whole chunks delay
// every commit on slow links. Turn it off if the network gives small messages their own queue
// (journal/repair-latency.md).
bool IsSendWindowEnabled() {
  static const bool kIsEnabled = GetTuningValue("ROSTRUM_SEND_WINDOW", 1) != 0;
  return kIsEnabled;
}

}  // namespace

void BulkServer::AcceptConnection(FileDescriptor socket) {
  // Closing the socket discards its unsent chunks, whose memory is then released (I7).
  const linger abort_on_close{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &abort_on_close, sizeof(abort_on_close));
  const auto lease = threads_.AcquireLease();
  if (lease.ok()) (*lease)->Spawn(ServeConnection(*lease, std::move(socket), {}));
}

Task<> BulkServer::ServeConnection(std::shared_ptr<TransferThreads::Lease> lease,
                                   FileDescriptor socket, ConnectionState state) {
  BulkStream stream(lease->loop(), std::move(socket), options_.silence_timeout);
  while (lease->loop().IsCurrentThread()) {
    const Status status = co_await ServeUntilIdle(stream, state);
    if (!status.ok()) {
      // A reader that replaces a slow stream finishes although the version has retired.
      const std::shared_ptr<void> registration = std::move(state.read.registration);
      std::ignore = stream.ReleaseSocket();
      state = {};
      if (registration) co_await Sleep(lease->loop(), 2 * options_.silence_timeout);
      co_return;
    }
    // Pooled connections become active in any combination, so each period of activity chooses its
    // thread again. Otherwise the streams of one object could share a thread while others are idle.
    lease.reset();
    if (state.read.copy) {
      const bool has_request = co_await stream.WaitForInput(
          stream.loop().MakeDeadline(kStallTimeoutFactor * options_.silence_timeout));
      if (!has_request) co_return;
    }
    co_await stream.WaitForInput(kNoDeadline);
    auto next_lease = threads_.AcquireLease();
    if (!next_lease.ok()) co_return;
    lease = std::move(*next_lease);
  }
  lease->Spawn(ServeConnection(lease, stream.ReleaseSocket(), std::move(state)));
}

Task<Status> BulkServer::ServeUntilIdle(BulkStream& stream, ConnectionState& state) {
  while (true) {
    const bool has_request = co_await stream.WaitForInput(stream.loop().MakeDeadline(kIdleDelay));
    if (!has_request) co_return Status();
    const Result<BulkHeader> request = co_await stream.ReceiveHeader();
    ROSTRUM_CO_RETURN_IF_ERROR(request);
    if (request->type == BulkFrameType::kReadChunks) {
      ROSTRUM_CO_RETURN_IF_ERROR(co_await SendChunks(stream, *request, state.read));
      // The next request follows only when the chunk has arrived, so the timer would always fire.
      if (request->traffic_class == TrafficClass::kBackground) co_return Status();
    } else if (request->type == BulkFrameType::kEndReads) {
      if (state.read.sender) state.read.sender->EndRead(stream.socket());
      state.read = {};
    } else if (request->type == BulkFrameType::kWriteChunk) {
      ROSTRUM_CO_RETURN_IF_ERROR(co_await ReceiveChunk(stream, *request, state.upload));
    } else if (request->type == BulkFrameType::kFinishWrites) {
      auto finish = FinishUpload(stream, std::exchange(state.upload, {}));
      ROSTRUM_CO_RETURN_IF_ERROR(co_await finish);
    } else {
      co_return Status(ErrorCode::kCorruption, "the bulk frame is not a request");
    }
  }
}

template <typename T>
Task<Status> BulkServer::WaitWithKeepalive(BulkStream& stream, const Future<T>& future) const {
  const Duration interval = options_.silence_timeout / kKeepalivesPerSilenceTimeout;
  const BulkHeader keepalive{.type = BulkFrameType::kKeepalive};
  while (true) {
    const bool is_ready = co_await future.Wait(stream.loop().MakeDeadline(interval));
    if (is_ready) co_return Status();
    ROSTRUM_CO_RETURN_IF_ERROR(co_await stream.SendFrame(keepalive));
  }
}

Task<Status> BulkServer::AdmitBackgroundChunk(EventLoop& loop, const BulkHeader& request,
                                              Read& read, uint64_t size) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(4);
  if (std::exchange(read.send_slot, nullptr)) {
    send_slots_.RecordChunkTime(loop.GetTime() - read.send_slot_time);
  }
  if (request.traffic_class == TrafficClass::kOverdue) {
    if (!read.overdue_ticket) read.overdue_ticket = overdue_slots_.TakeTicket();
    while (!overdue_slots_.HasSlot(*read.overdue_ticket)) co_await Sleep(loop, kPollInterval);
  }
  // Relays limit their uploads themselves, and do not require complete copies.
  const bool needs_slot =
      request.traffic_class == TrafficClass::kBackground && request.requires_complete_copy != 0;
  if (!needs_slot) co_return co_await gate_.AdmitBackgroundChunk(loop, request.traffic_class, size);
  if (!read.start_time) read.start_time = loop.GetTime();
  const std::shared_ptr<void> waiter = send_slots_.AddWaiter(*read.start_time);
  while (true) {
    read.send_slot_time = loop.GetTime();
    read.send_slot = send_slots_.TryAcquireSlot(*read.start_time, read.send_slot_time);
    if (read.send_slot &&
        gate_.TryAdmitBackgroundChunk(request.traffic_class, size, read.send_slot_time)) {
      co_return Status();
    }
    read.send_slot.reset();
    co_await Sleep(loop, kPollInterval);
  }
}

Task<Status> BulkServer::WaitForBackgroundAdmission(BulkStream& stream, const BulkHeader& request,
                                                    Read& read, uint64_t size) {
  const Future<Status> admission(stream.loop());
  TaskGroup task;
  task.Spawn(ResolveFuture(AdmitBackgroundChunk(stream.loop(), request, read, size), admission));
  co_return co_await WaitWithKeepalive(stream, admission);
}

// The wait is bounded, so that the reader and the put's coordinator keep seeing progress.
Task<> BulkServer::WaitForSendOrder(EventLoop& loop, const ObjectDescriptor& object,
                                    uint32_t index) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(1);
  const TimePoint deadline = loop.MakeDeadline(options_.silence_timeout / 2);
  while (!send_order_.TryAdmitChunk(object, index, loop.GetTime()) && !loop.HasPassed(deadline)) {
    co_await Sleep(loop, kPollInterval);
  }
}

Task<Status> BulkServer::SendChunks(BulkStream& stream, const BulkHeader& request, Read& read) {
  std::shared_ptr<Copy>& copy = read.copy;
  if (!copy || copy->GetDescriptor().id != request.object) copy = copies_.FindCopy(request.object);
  if (copy == nullptr || (request.requires_complete_copy != 0 && !copy->GetChecksum())) {
    co_return co_await stream.SendStatus(MakeNoCopyError());
  }
  const uint64_t end_index = uint64_t{request.chunk_index} + request.chunk_count;
  if (const uint32_t count = copy->GetDescriptor().GetChunkCount(); end_index > count) {
    const Status error =
        MakeError(ErrorCode::kInvalidArgument, "chunk {} is beyond the object's {} chunks",
                  end_index - 1, count);
    co_return co_await stream.SendStatus(error);
  }
  if (request.requires_complete_copy != 0 && request.traffic_class == TrafficClass::kForeground &&
      !read.registration) {
    read.registration = copies_.RegisterRead(copy);
  }
  // One direct reader of an object must not hold up the pieces that all its other readers need.
  if (request.traffic_class == TrafficClass::kForeground && !copies_.IsKept(request.object)) {
    read.foreground = gate_.BeginForeground(stream.loop().GetTime());
  }
  if (!read.sender) read.sender = ChunkSender::Create(options_.send_method, arena_descriptor_);
  for (uint32_t index = request.chunk_index; index < end_index; ++index) {
    const uint64_t size = copy->GetDescriptor().GetChunkLength(index);
    if (request.traffic_class != TrafficClass::kForeground) {
      ROSTRUM_CO_RETURN_IF_ERROR(co_await WaitForBackgroundAdmission(stream, request, read, size));
    }
    const Future<Result<ChunkBuffer>> future(stream.loop());
    copy->ReadChunk(index, MakeThreadSafeSetter(stream.loop(), future));
    ROSTRUM_CO_RETURN_IF_ERROR(co_await WaitWithKeepalive(stream, future));
    Result<ChunkBuffer>& chunk = future.GetValue();
    if (!chunk.ok()) co_return co_await stream.SendStatus(chunk.status());
    sent_bytes_ += size;
    if (read.foreground) gate_.RecordForegroundChunk(size, stream.loop().GetTime());
    if (chunk->arena_offset) read.sent_memory = chunk->pin;
    if (options_.sends_objects_serially && read.foreground && chunk->arena_offset) {
      co_await WaitForSendOrder(stream.loop(), copy->GetDescriptor(), index);
    }
    // Without the cork, each acknowledgement and each chunk's end would send a partial packet.
    const bool is_next_ready = read.foreground && chunk->arena_offset && index + 1 < end_index &&
                               copy->IsChunkReady(index + 1);
    if (is_next_ready) stream.SetCorked(true);
    if (read.send_slot && !read.send_window && IsSendWindowEnabled()) {
      read.send_window =
          std::make_unique<SendWindow>(GetTcpPath(stream.socket()), stream.loop().GetTime());
    }
    auto send = stream.SendChunk(request.object, index, std::move(*chunk), *read.sender,
                                 read.send_window.get());
    ROSTRUM_CO_RETURN_IF_ERROR(co_await send);
    stream.SetCorked(is_next_ready);
    co_await Sleep(stream.loop(), Duration::zero());  // The thread's streams alternate by chunk.
  }
  co_return Status();
}

Task<Status> BulkServer::ReceiveChunk(BulkStream& stream, const BulkHeader& request,
                                      Upload& upload) {
  co_await Sleep(stream.loop(), Duration::zero());
  const std::shared_ptr<Copy> copy = copies_.FindCopy(request.object);
  if (upload.error.ok()) {
    upload.error = copy == nullptr
                       ? MakeNoCopyError()
                       : ValidateChunkHeader(request, copy->GetDescriptor(), request.chunk_index);
  }
  if (copy == nullptr || !upload.error.ok()) {
    co_return co_await stream.DiscardPayload(request.payload_size);
  }
  if (std::exchange(upload.object, request.object) != request.object) upload.chunk_count = 0;
  if (!copy->IsChunkReady(request.chunk_index)) ++upload.chunk_count;
  co_return co_await writer_.ReceiveChunk(stream, request, *copy, upload.error);
}

Task<Status> BulkServer::FinishUpload(BulkStream& stream, Upload upload) {
  const std::shared_ptr<Copy> copy = copies_.FindCopy(upload.object);
  if (upload.error.ok() && copy && upload.chunk_count == copy->GetDescriptor().GetChunkCount()) {
    const Future<Status> completion(stream.loop());  // A copy on disk still has writes in flight.
    copy->NotifyOnCompletion(MakeThreadSafeSetter(stream.loop(), completion));
    ROSTRUM_CO_RETURN_IF_ERROR(co_await WaitWithKeepalive(stream, completion));
    upload.error = completion.GetValue();
  }
  co_return co_await stream.SendStatus(upload.error);
}

}  // namespace rostrum
