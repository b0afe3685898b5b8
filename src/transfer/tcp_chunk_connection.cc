#include "transfer/tcp_chunk_connection.h"

#include <sys/socket.h>

#include <deque>
#include <mutex>

#include "base/errors.h"
#include "base/scope_exit.h"
#include "transfer/chunk_receiver.h"

namespace rostrum {
namespace {

// Requests are too small and few to fill a socket's buffer. If they do, the receiver sees the
// error.
bool SendAtOnce(const FileDescriptor& socket, ByteView header, ByteView payload = {}) {
  SendBuffers buffers{header, payload};
  if (SendSome(socket, buffers).ok() && buffers.IsEmpty()) return true;
  shutdown(socket.get(), SHUT_RDWR);
  return false;
}

bool SendEmptyFrame(const FileDescriptor& socket, BulkFrameType type) {
  const BulkHeader header{.type = type};
  return SendAtOnce(socket, ViewBytes(header));
}

// What a transfer thread holds while it receives.
struct ReceiverReferences {
  std::shared_ptr<TransferThreads::Lease> lease;
  std::shared_ptr<Copy> copy;
};

// It outlives its TcpChunkConnection until the transfer thread has stopped writing.
class TcpReadState : public std::enable_shared_from_this<TcpReadState> {
 public:
  TcpReadState(const TcpConnectionServices& services, const ReadTarget& target,
               std::shared_ptr<PeerActivity> peer)
      : services_(services),
        route_(target.route),
        first_request_{
            .type = BulkFrameType::kReadChunks,
            .traffic_class = target.traffic_class,
            .read_flags = target.requires_complete_copy ? kRequiresCompleteCopyFlag : uint8_t{0},
            .object = target.source_offset.object,
            .chunk_index = target.source_offset.first_chunk_index},
        peer_(std::move(peer)),
        idle_socket_(services.pool.TakeConnection(route_)) {}

  void ReadBatch(const std::shared_ptr<Copy>& copy, ChunkBatch batch,
                 ChunkConnection::Callback on_done);
  ConnectionProgress GetProgress() const {
    return {.has_answered = progress_.has_frame,
            .received_bytes = progress_.payload_bytes,
            .is_source_waiting = progress_.is_peer_waiting,
            .source_wait_count = progress_.keepalive_count,
            .loss_count = progress_.loss_count,
            .min_round_trip_time = min_round_trip_time_};
  }
  void LimitWindow(uint64_t byte_count) { progress_.window_bytes = byte_count; }
  void Close();

 private:
  void SendRequests(const FileDescriptor& socket, const ChunkBatch& batch) const;
  void PostOutcome(Result<VerifiedChunk> outcome);
  void DeliverOutcome(Result<VerifiedChunk> outcome);

  // These run on a transfer thread.
  static Task<> RunReceiver(std::shared_ptr<TcpReadState> state, ReceiverReferences references,
                            FileDescriptor socket);
  Task<Status> ReceiveOnAnySocket(ReceiverReferences& references, FileDescriptor socket);
  Task<Result<FileDescriptor>> OpenSocket(EpollLoop& loop) const;
  Task<Status> ReceiveBatches(BulkSocket& connection, ReceiverReferences& references);
  // `duplicate` receives the chunk instead of `copy`, unless it is null.
  Task<Status> ReceiveChunk(BulkSocket& connection, Copy& copy, uint32_t index,
                            VerifiedChunk* duplicate);

  const TcpConnectionServices& services_;
  const Route route_;
  const BulkHeader first_request_;  // For chunk 0 of the destination.
  const std::shared_ptr<PeerActivity> peer_;
  ReceiveProgress progress_;
  std::atomic<Duration> min_round_trip_time_{};

  std::mutex mutex_;
  std::deque<ChunkBatch> batches_;
  bool is_receiving_ = false;                    // It stays true after an error.
  const FileDescriptor* busy_socket_ = nullptr;  // Set while it has been sent every batch.
  FileDescriptor idle_socket_;

  // These belong to the data plane's loop.
  std::deque<ChunkConnection::Callback> callbacks_;
  std::function<void()> cancel_receiver_;
};

void TcpReadState::ReadBatch(const std::shared_ptr<Copy>& copy, ChunkBatch batch,
                             ChunkConnection::Callback on_done) {
  callbacks_.push_back(std::move(on_done));
  const std::lock_guard lock(mutex_);
  if (busy_socket_ != nullptr) SendRequests(*busy_socket_, batch);
  batches_.push_back(std::move(batch));
  if (std::exchange(is_receiving_, true)) return;
  const auto lease = services_.threads.AcquireLease();
  if (!lease.ok()) return PostOutcome(lease.status());
  cancel_receiver_ = (*lease)->Spawn(
      RunReceiver(shared_from_this(), {*lease, copy}, std::exchange(idle_socket_, {})));
}

void TcpReadState::Close() {
  callbacks_.clear();
  const std::lock_guard lock(mutex_);
  if (is_receiving_ && cancel_receiver_) cancel_receiver_();
  FileDescriptor socket = std::exchange(idle_socket_, {});
  if (socket.IsOpen() && SendEmptyFrame(socket, BulkFrameType::kEndReads))
    services_.pool.AddConnection(route_, std::move(socket));
}

void TcpReadState::SendRequests(const FileDescriptor& socket, const ChunkBatch& batch) const {
  std::vector<BulkHeader> requests;
  for (const uint32_t index : batch.indexes) {
    const uint32_t source_index = first_request_.chunk_index + index;
    if (requests.empty() ||
        requests.back().chunk_index + requests.back().chunk_count != source_index)
      requests.emplace_back(first_request_).chunk_index = source_index;
    ++requests.back().chunk_count;
    if (batch.is_limited_by_reader) requests.back().read_flags |= kLimitedByReaderFlag;
  }
  SendAtOnce(socket, std::as_bytes(std::span(requests)));
}

void TcpReadState::PostOutcome(Result<VerifiedChunk> outcome) {
  services_.data_loop.Post([state = shared_from_this(), outcome = std::move(outcome)]() mutable {
    state->DeliverOutcome(std::move(outcome));
  });
}

void TcpReadState::DeliverOutcome(Result<VerifiedChunk> outcome) {
  if (callbacks_.empty()) return;
  const ChunkConnection::Callback on_done = std::move(callbacks_.front());
  callbacks_.pop_front();
  on_done(std::move(outcome));
  // Without another request, the source would keep its uplink reserved.
  const std::lock_guard lock(mutex_);
  if (callbacks_.empty() && idle_socket_.IsOpen())
    SendEmptyFrame(idle_socket_, BulkFrameType::kChunksReceived);
}

Task<> TcpReadState::RunReceiver(std::shared_ptr<TcpReadState> state, ReceiverReferences references,
                                 FileDescriptor socket) {
  auto receive = state->ReceiveOnAnySocket(references, std::move(socket));
  const Status status = co_await receive;
  references = {};
  if (!status.ok()) state->PostOutcome(status);
}

Task<Status> TcpReadState::ReceiveOnAnySocket(ReceiverReferences& references,
                                              FileDescriptor socket) {
  EpollLoop& loop = references.lease->loop();
  while (true) {
    const bool is_reused = socket.IsOpen();
    if (!is_reused) {
      Result<FileDescriptor> new_socket = co_await OpenSocket(loop);
      ROSTRUM_CO_RETURN_IF_ERROR(new_socket);
      socket = std::move(*new_socket);
    }
    BulkSocket connection(loop, std::exchange(socket, {}), services_.silence_timeout, peer_.get(),
                          &progress_);
    Status status = co_await ReceiveBatches(connection, references);
    if (status.ok() || !is_reused || !connection.IsStale()) co_return status;
  }
}

// A lost SYN is repeated only after a second, so the attempt continues while other connections
// receive.
Task<Result<FileDescriptor>> TcpReadState::OpenSocket(EpollLoop& loop) const {
  const TimePoint start_time = loop.GetTime();
  const Future<Result<FileDescriptor>> socket(loop);
  TaskGroup task;
  task.Spawn(ResolveFuture(services_.connector.ConnectToNode(
                               loop, route_.relay.value_or(route_.source), Plane::kBulk,
                               start_time + kStallTimeoutFactor * services_.silence_timeout,
                               {.adapter_index = route_.adapter_index}),
                           socket));
  while (!socket.IsReady() && !loop.HasPassed(peer_->GetSilenceDeadline(start_time)))
    co_await socket.Wait(peer_->GetSilenceDeadline(start_time));
  if (!socket.IsReady()) {
    peer_->RecordTimeout(loop.GetTime());
    co_return MakeError(ErrorCode::kUnavailable,
                        "the peer has not accepted a connection in {:.3f} s",
                        ToSeconds(loop.GetTime() - start_time));
  }
  if (socket.GetValue().ok() && route_.relay) {
    const BulkHeader header{.type = BulkFrameType::kOpenDetour, .payload_size = sizeof(NodeId)};
    SendAtOnce(*socket.GetValue(), ViewBytes(header), ViewBytes(route_.source));
  }
  co_return std::move(socket.GetValue());
}

Task<Status> TcpReadState::ReceiveBatches(BulkSocket& connection, ReceiverReferences& references) {
  const ScopeExit detach_socket([&] {
    const std::lock_guard lock(mutex_);
    if (busy_socket_ == &connection.socket()) busy_socket_ = nullptr;
  });
  min_round_trip_time_ = connection.SamplePath().min_round_trip_time;
  connection.ApplyWindow();
  const ChunkBatch* batch = nullptr;  // Appending to a deque moves no element.
  {
    const std::lock_guard lock(mutex_);
    busy_socket_ = &connection.socket();
    for (const ChunkBatch& unsent_batch : batches_) SendRequests(connection.socket(), unsent_batch);
    batch = &batches_.front();
  }
  while (true) {
    VerifiedChunk duplicate;
    for (const uint32_t index : batch->indexes) {
      auto receive = ReceiveChunk(connection, *references.copy, index,
                                  batch->is_duplicate ? &duplicate : nullptr);
      ROSTRUM_CO_RETURN_IF_ERROR(co_await receive);
      connection.SamplePath();
    }
    const std::lock_guard lock(mutex_);
    batches_.pop_front();
    const bool is_last_batch = batches_.empty();
    if (is_last_batch) {
      is_receiving_ = false;
      busy_socket_ = nullptr;
      idle_socket_ = connection.ReleaseSocket();
      // Released first, so that the caller finds the thread idle and the copy unreferenced.
      references = {};
    } else {
      batch = &batches_.front();
    }
    PostOutcome(std::move(duplicate));
    if (is_last_batch) co_return Status();
  }
}

Task<Status> TcpReadState::ReceiveChunk(BulkSocket& connection, Copy& copy, uint32_t index,
                                        VerifiedChunk* duplicate) {
  EpollLoop& loop = connection.loop();
  co_await Sleep(loop, Duration::zero());  // The thread's connections alternate by chunk.
  Result<BulkHeader> header = co_await connection.ReceiveHeader();
  ROSTRUM_CO_RETURN_IF_ERROR(header);
  if (header->object == first_request_.object) {
    header->object = copy.GetDescriptor().id;
    header->chunk_index -= first_request_.chunk_index;
  }
  ROSTRUM_CO_RETURN_IF_ERROR(ValidateChunkHeader(*header, copy.GetDescriptor(), index));
  // One of a broadcast's many connections receives slowly, and each wakeup finds the caches cold.
  if (first_request_.traffic_class == TrafficClass::kBackground) {
    co_await connection.WaitForBytes(header->payload_size,
                                     loop.MakeDeadline(services_.silence_timeout / 2));
  }
  if (duplicate == nullptr) {
    Status chunk_error;
    ROSTRUM_CO_RETURN_IF_ERROR(
        co_await ReceiveChunkIntoCopy(services_.resources, connection, *header, copy, chunk_error));
    co_return chunk_error;
  }
  duplicate->data.resize(header->payload_size);
  const Result<uint64_t> checksum = co_await connection.ReceivePayload(duplicate->data);
  ROSTRUM_CO_RETURN_IF_ERROR(checksum);
  services_.resources.received_bytes += header->payload_size;
  duplicate->checksum = *checksum;
  co_return VerifyChunkChecksum(*header, *checksum);
}

class TcpChunkConnection : public ChunkConnection {
 public:
  TcpChunkConnection(const TcpConnectionServices& services, ReadTarget target,
                     std::shared_ptr<PeerActivity> peer)
      : state_(std::make_shared<TcpReadState>(services, target, std::move(peer))),
        copy_(std::move(target.copy)) {}
  ~TcpChunkConnection() override { state_->Close(); }

  void ReadBatch(ChunkBatch batch, Callback on_done) override {
    state_->ReadBatch(copy_, std::move(batch), std::move(on_done));
  }
  void LimitWindow(uint64_t byte_count) override { state_->LimitWindow(byte_count); }
  ConnectionProgress GetProgress() const override { return state_->GetProgress(); }

 private:
  const std::shared_ptr<TcpReadState> state_;
  const std::shared_ptr<Copy> copy_;
};

}  // namespace

std::unique_ptr<ChunkConnection> OpenTcpChunkConnection(const TcpConnectionServices& services,
                                                        ReadTarget target,
                                                        std::shared_ptr<PeerActivity> peer) {
  return std::make_unique<TcpChunkConnection>(services, std::move(target), std::move(peer));
}

}  // namespace rostrum
