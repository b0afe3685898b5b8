#include "transfer/bulk_server.h"

#include <sys/socket.h>

#include "base/errors.h"
#include "base/tuning.h"
#include "transfer/chunk_receiver.h"
#include "transfer/detour_forwarder.h"

namespace rostrum {
namespace {

// A connection without a request for this long no longer counts as load on its thread.
constexpr Duration kIdleDelay = std::chrono::milliseconds(10);
// The first keepalive tells the reader that the delay is not that of its path.
constexpr Duration kFirstKeepaliveDelay = std::chrono::milliseconds(10);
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

std::unique_ptr<LinkScheduler::Grant> BulkServer::Read::TakeFinishedGrant() {
  if (grant) grant->RecordProgress(granted_request.byte_count);
  return std::move(grant);
}

void BulkServer::AcceptConnection(FileDescriptor socket) {
  // Closing the socket discards its unsent chunks, whose memory is then released (I7).
  const linger abort_on_close{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &abort_on_close, sizeof(abort_on_close));
  const auto lease = threads_.AcquireLease();
  if (lease.ok()) (*lease)->Spawn(ServeConnection(*lease, std::move(socket), {}));
}

Task<> BulkServer::ServeConnection(std::shared_ptr<TransferThreads::Lease> lease,
                                   FileDescriptor socket, ConnectionState state) {
  BulkSocket connection(lease->loop(), std::move(socket), options_.silence_timeout);
  while (lease->loop().IsCurrentThread()) {
    const Status status = co_await ServeUntilIdle(connection, state);
    if (!status.ok()) {
      // A reader that replaces a slow connection finishes although the version has retired.
      const std::shared_ptr<void> registration = std::move(state.read.registration);
      std::ignore = connection.ReleaseSocket();
      state = {};
      if (registration) co_await Sleep(lease->loop(), 2 * options_.silence_timeout);
      co_return;
    }
    if (state.detour_source) {
      lease.reset();
      auto forwarding =
          ForwardDetour(resources_, connector_, connection.loop(), connection.ReleaseSocket(),
                        *state.detour_source, options_.silence_timeout);
      co_await forwarding;
      co_return;
    }
    // Pooled connections become active in any combination, so each period of activity chooses its
    // thread again. Otherwise the connections of one object could share a thread while others are
    // idle.
    lease.reset();
    if (state.read.copy) {
      const bool has_request = co_await connection.WaitForInput(
          connection.loop().MakeDeadline(kStallTimeoutFactor * options_.silence_timeout));
      if (!has_request) co_return;
    }
    co_await connection.WaitForInput(kNoDeadline);
    auto next_lease = threads_.AcquireLease();
    if (!next_lease.ok()) co_return;
    lease = std::move(*next_lease);
  }
  lease->Spawn(ServeConnection(lease, connection.ReleaseSocket(), std::move(state)));
}

Task<Status> BulkServer::ServeUntilIdle(BulkSocket& connection, ConnectionState& state) {
  while (true) {
    const bool has_request =
        co_await connection.WaitForInput(connection.loop().MakeDeadline(kIdleDelay));
    if (!has_request) co_return Status();
    const Result<BulkHeader> request = co_await connection.ReceiveHeader();
    ROSTRUM_CO_RETURN_IF_ERROR(request);
    if (request->type == BulkFrameType::kReadChunks) {
      ROSTRUM_CO_RETURN_IF_ERROR(co_await SendChunks(connection, *request, state.read));
      // The next request follows only when the chunk has arrived, so the timer would always fire.
      if (request->traffic_class == TrafficClass::kBackground) co_return Status();
    } else if (request->type == BulkFrameType::kEndReads) {
      if (state.read.sender) state.read.sender->EndRead(connection.socket());
      state.read.TakeFinishedGrant();
      state.read = {};
    } else if (request->type == BulkFrameType::kChunksReceived) {
      state.read.TakeFinishedGrant();
    } else if (request->type == BulkFrameType::kOpenDetour &&
               request->payload_size == sizeof(NodeId)) {
      state = {.detour_source = NodeId{}};
      const Result<uint64_t> checksum =
          co_await connection.ReceivePayload(ViewMutableBytes(*state.detour_source));
      co_return checksum.status();
    } else if (request->type == BulkFrameType::kWriteChunk) {
      ROSTRUM_CO_RETURN_IF_ERROR(co_await ReceiveChunk(connection, *request, state.upload));
    } else if (request->type == BulkFrameType::kFinishWrites) {
      auto finish = FinishUpload(connection, std::exchange(state.upload, {}));
      ROSTRUM_CO_RETURN_IF_ERROR(co_await finish);
    } else {
      co_return Status(ErrorCode::kCorruption, "the bulk frame is not a request");
    }
  }
}

template <typename T>
Task<Status> BulkServer::WaitWithKeepalive(BulkSocket& connection, const Future<T>& future) const {
  const Duration max_interval = options_.silence_timeout / kKeepalivesPerSilenceTimeout;
  const BulkHeader keepalive{.type = BulkFrameType::kKeepalive};
  for (Duration interval = std::min(kFirstKeepaliveDelay, max_interval);; interval = max_interval) {
    const bool is_ready = co_await future.Wait(connection.loop().MakeDeadline(interval));
    if (is_ready) co_return Status();
    ROSTRUM_CO_RETURN_IF_ERROR(co_await connection.SendFrame(keepalive));
    resources_.uplink->CheckForStall();
  }
}

Task<Status> BulkServer::WaitForUplink(BulkSocket& connection, Read& read,
                                       LinkScheduler::Request request) {
  // A new foreground request would be granted at once, and the transfer threads contend for the
  // scheduler.
  const LinkScheduler::Request& previous = read.granted_request;
  if (read.grant && request.traffic_class == TrafficClass::kForeground &&
      previous.traffic_class == request.traffic_class &&
      previous.holds_share == request.holds_share) {
    read.grant->RecordProgress(std::exchange(read.granted_request, request).byte_count);
    co_return Status();
  }
  const Future<bool> is_active(connection.loop());
  {
    // The new request competes for the link that the previous grant frees.
    const std::unique_ptr<LinkScheduler::Grant> previous_grant = read.TakeFinishedGrant();
    read.grant = resources_.uplink->RequestGrant(
        request, std::bind_front(MakeThreadSafeSetter(connection.loop(), is_active), true));
  }
  read.granted_request = request;
  if (read.grant->IsActive()) co_return Status();
  co_return co_await WaitWithKeepalive(connection, is_active);
}

Task<Status> BulkServer::SendChunks(BulkSocket& connection, const BulkHeader& request, Read& read) {
  const bool is_from_holder = (request.read_flags & kRequiresCompleteCopyFlag) != 0;
  std::shared_ptr<Copy>& copy = read.copy;
  if (!copy || copy->GetDescriptor().id != request.object)
    copy = resources_.copies.FindCopy(request.object);
  if (copy == nullptr || (is_from_holder && !copy->GetChecksum())) {
    co_return co_await connection.SendStatus(MakeNoCopyError());
  }
  const uint64_t end_index = uint64_t{request.chunk_index} + request.chunk_count;
  if (const uint32_t count = copy->GetDescriptor().GetChunkCount(); end_index > count) {
    const Status error =
        MakeError(ErrorCode::kInvalidArgument, "chunk {} is beyond the object's {} chunks",
                  end_index - 1, count);
    co_return co_await connection.SendStatus(error);
  }
  if (is_from_holder && request.traffic_class == TrafficClass::kForeground && !read.registration) {
    read.registration = resources_.copies.RegisterRead(copy);
  }
  if (!read.sender) read.sender = ChunkSender::Create(options_.send_method, arena_descriptor_);
  // One direct reader of an object must not hold up the pieces that all its other readers need.
  const bool holds_share =
      (request.read_flags & kLimitedByReaderFlag) == 0 && !resources_.copies.IsKept(request.object);
  const bool is_repair = request.traffic_class == TrafficClass::kBackground && is_from_holder;
  for (uint32_t index = request.chunk_index; index < end_index; ++index) {
    const LinkScheduler::Request uplink_request = MakeUplinkRequest(
        copy->GetDescriptor(), index, request.traffic_class, is_from_holder, holds_share);
    // A chunk from disk occupies one of few buffers, so it is read only once it may be sent.
    const bool was_ready = copy->IsChunkReady(index);
    if (was_ready) {
      ROSTRUM_CO_RETURN_IF_ERROR(co_await WaitForUplink(connection, read, uplink_request));
    } else {
      read.TakeFinishedGrant();
    }
    const Future<Result<ChunkBuffer>> future(connection.loop());
    copy->ReadChunk(index, MakeThreadSafeSetter(connection.loop(), future));
    ROSTRUM_CO_RETURN_IF_ERROR(co_await WaitWithKeepalive(connection, future));
    Result<ChunkBuffer>& chunk = future.GetValue();
    if (!chunk.ok()) co_return co_await connection.SendStatus(chunk.status());
    if (!was_ready)
      ROSTRUM_CO_RETURN_IF_ERROR(co_await WaitForUplink(connection, read, uplink_request));
    resources_.sent_bytes += uplink_request.byte_count;
    if (chunk->arena_offset) read.sent_memory = chunk->pin;
    // Without the cork, each acknowledgement and each chunk's end would send a partial packet.
    const bool is_next_ready = request.traffic_class == TrafficClass::kForeground &&
                               chunk->arena_offset && index + 1 < end_index &&
                               copy->IsChunkReady(index + 1);
    if (is_next_ready) connection.SetCorked(true);
    if (is_repair && !read.send_window && IsSendWindowEnabled()) {
      read.send_window = std::make_unique<SendWindow>(GetTcpPath(connection.socket()),
                                                      connection.loop().GetTime());
    }
    auto send = connection.SendChunk(request.object, index, std::move(*chunk), *read.sender,
                                     read.send_window.get());
    ROSTRUM_CO_RETURN_IF_ERROR(co_await send);
    connection.SetCorked(is_next_ready);
    co_await connection.YieldAfterBytes(uplink_request.byte_count);
  }
  co_return Status();
}

Task<Status> BulkServer::ReceiveChunk(BulkSocket& connection, const BulkHeader& request,
                                      Upload& upload) {
  co_await Sleep(connection.loop(), Duration::zero());
  const std::shared_ptr<Copy> copy = resources_.copies.FindCopy(request.object);
  // Closing the connection stops the client, which reads a status only after its last chunk.
  if (copy == nullptr) co_return MakeNoCopyError();
  if (upload.error.ok())
    upload.error = ValidateChunkHeader(request, copy->GetDescriptor(), request.chunk_index);
  if (!upload.error.ok()) co_return co_await connection.DiscardPayload(request.payload_size);
  if (std::exchange(upload.object, request.object) != request.object) upload.chunk_count = 0;
  const bool is_new = !copy->IsChunkReady(request.chunk_index);
  Status chunk_error;
  ROSTRUM_CO_RETURN_IF_ERROR(
      co_await ReceiveChunkIntoCopy(resources_, connection, request, *copy, chunk_error));
  if (chunk_error.code() == ErrorCode::kCorruption) {
    upload.damaged_indexes.insert(request.chunk_index);
  } else {
    upload.error = chunk_error;
    if (is_new) ++upload.chunk_count;
  }
  co_return Status();
}

Task<Status> BulkServer::FinishUpload(BulkSocket& connection, Upload upload) {
  const std::shared_ptr<Copy> copy = resources_.copies.FindCopy(upload.object);
  if (upload.error.ok() && copy && upload.chunk_count == copy->GetDescriptor().GetChunkCount()) {
    const Future<Status> completion(
        connection.loop());  // A copy on disk still has writes in flight.
    copy->NotifyOnCompletion(MakeThreadSafeSetter(connection.loop(), completion));
    ROSTRUM_CO_RETURN_IF_ERROR(co_await WaitWithKeepalive(connection, completion));
    upload.error = completion.GetValue();
  }
  for (const uint32_t index : upload.damaged_indexes) {
    const BulkHeader header{.type = BulkFrameType::kDamagedChunk, .chunk_index = index};
    ROSTRUM_CO_RETURN_IF_ERROR(co_await connection.SendFrame(header));
  }
  co_return co_await connection.SendStatus(upload.error);
}

}  // namespace rostrum
