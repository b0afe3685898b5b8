#include "transfer/tcp_chunk_connection.h"

#include <deque>
#include <mutex>

#include "base/errors.h"
#include "base/scope_exit.h"
#include "transfer/chunk_receiver.h"

namespace rostrum {
namespace {

// Each sample is a system call. Losses matter only on links on which a chunk takes longer.
constexpr Duration kMinPathSampleInterval = std::chrono::milliseconds(2);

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
  // Returns the frames of the batches that the socket has not been sent. Requires `mutex_`.
  std::vector<BulkHeader> TakeUnsentRequests();
  // Unlocks `lock`, which holds `mutex_`.
  void PostOutcome(std::unique_lock<std::mutex>& lock, Result<BatchOutcome> outcome);
  void DeliverOutcome();
  void ReportIfIdle();

  // These run on a transfer thread.
  void SendUnsentRequests();
  static Task<> RunReceiver(std::shared_ptr<TcpReadState> state, ReceiverReferences references,
                            FileDescriptor socket);
  Task<Status> ReceiveOnAnySocket(ReceiverReferences& references, FileDescriptor socket);
  Task<Result<FileDescriptor>> OpenSocket(EpollLoop& loop) const;
  Task<Status> ReceiveBatches(BulkSocket& connection, ReceiverReferences& references);
  // If `is_duplicate`, `outcome` receives the chunk instead of `copy`.
  Task<Status> ReceiveChunk(BulkSocket& connection, Copy& copy, uint32_t index, bool is_duplicate,
                            BatchOutcome& outcome);

  const TcpConnectionServices& services_;
  const Route route_;
  const BulkHeader first_request_;  // For chunk 0 of the destination.
  const std::shared_ptr<PeerActivity> peer_;
  ReceiveProgress progress_;
  std::atomic<Duration> min_round_trip_time_{};

  std::mutex mutex_;
  std::deque<ChunkBatch> batches_;
  size_t sent_batch_count_ = 0;
  std::deque<Result<BatchOutcome>> outcomes_;
  bool is_receiving_ = false;                // It stays true after an error.
  const BulkSocket* busy_socket_ = nullptr;  // Only its loop may send on it.
  FileDescriptor idle_socket_;

  // These belong to the data plane's loop.
  std::deque<ChunkConnection::Callback> callbacks_;
  std::function<void()> cancel_receiver_;
};

void TcpReadState::ReadBatch(const std::shared_ptr<Copy>& copy, ChunkBatch batch,
                             ChunkConnection::Callback on_done) {
  callbacks_.push_back(std::move(on_done));
  std::unique_lock lock(mutex_);
  batches_.push_back(std::move(batch));
  if (std::exchange(is_receiving_, true)) {
    if (busy_socket_ == nullptr) return;
    // A send from this thread would wait for the socket's lock while the receiver copies.
    EpollLoop& receiver_loop = busy_socket_->loop();
    lock.unlock();
    return receiver_loop.Post([weak_state = weak_from_this()] {
      if (const auto state = weak_state.lock()) state->SendUnsentRequests();
    });
  }
  const auto lease = services_.threads.AcquireLease();
  if (!lease.ok()) return PostOutcome(lock, lease.status());
  // The source's thread and the receiver then wake at the same time. A window must precede
  // requests.
  if (idle_socket_.IsOpen() && progress_.window_bytes == 0)
    SendBulkRequests(idle_socket_, TakeUnsentRequests());
  FileDescriptor socket = std::exchange(idle_socket_, {});
  lock.unlock();
  cancel_receiver_ =
      (*lease)->Spawn(RunReceiver(shared_from_this(), {*lease, copy}, std::move(socket)));
}

void TcpReadState::Close() {
  callbacks_.clear();
  const std::lock_guard lock(mutex_);
  if (is_receiving_ && cancel_receiver_) cancel_receiver_();
  if (idle_socket_.IsOpen()) services_.pool.AddConnection(route_, std::exchange(idle_socket_, {}));
}

std::vector<BulkHeader> TcpReadState::TakeUnsentRequests() {
  std::vector<BulkHeader> requests;
  for (; sent_batch_count_ < batches_.size(); ++sent_batch_count_) {
    const ChunkBatch& batch = batches_[sent_batch_count_];
    std::optional<uint32_t> next_index;
    for (const uint32_t index : batch.indexes) {
      if (std::exchange(next_index, index + 1) != index)
        requests.emplace_back(first_request_).chunk_index += index;
      ++requests.back().chunk_count;
      if (batch.is_limited_by_reader) requests.back().read_flags |= kLimitedByReaderFlag;
    }
  }
  return requests;
}

void TcpReadState::SendUnsentRequests() {
  std::unique_lock lock(mutex_);
  // A later receiver sends the requests when it starts.
  if (busy_socket_ == nullptr || !busy_socket_->loop().IsCurrentThread()) return;
  const FileDescriptor& socket = busy_socket_->socket();
  std::vector<BulkHeader> requests = TakeUnsentRequests();
  lock.unlock();
  SendBulkRequests(socket, std::move(requests));
}

void TcpReadState::PostOutcome(std::unique_lock<std::mutex>& lock, Result<BatchOutcome> outcome) {
  outcomes_.push_back(std::move(outcome));
  lock.unlock();
  services_.data_loop.Post([state = shared_from_this()] { state->DeliverOutcome(); });
}

void TcpReadState::DeliverOutcome() {
  if (callbacks_.empty()) return;
  std::unique_lock lock(mutex_);
  Result<BatchOutcome> outcome = std::move(outcomes_.front());
  outcomes_.pop_front();
  lock.unlock();
  const ChunkConnection::Callback on_done = std::move(callbacks_.front());
  callbacks_.pop_front();
  on_done(std::move(outcome));
  if (!callbacks_.empty()) return;
  // A fetch that is complete closes the connection before the loop's next iteration.
  services_.data_loop.StartTimer(services_.data_loop.GetTime(), [weak_state = weak_from_this()] {
    if (const auto state = weak_state.lock()) state->ReportIfIdle();
  });
}

// Without another request, the source would keep its uplink reserved.
void TcpReadState::ReportIfIdle() {
  const std::lock_guard lock(mutex_);
  if (callbacks_.empty() && idle_socket_.IsOpen())
    SendBulkRequests(idle_socket_, {{{.type = BulkFrameType::kChunksReceived}}});
}

Task<> TcpReadState::RunReceiver(std::shared_ptr<TcpReadState> state, ReceiverReferences references,
                                 FileDescriptor socket) {
  auto receive = state->ReceiveOnAnySocket(references, std::move(socket));
  const Status status = co_await receive;
  references = {};
  if (status.ok()) co_return;
  std::unique_lock lock(state->mutex_);
  state->PostOutcome(lock, status);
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
    SendBulkRequests(*socket.GetValue(), {header}, ViewBytes(route_.source));
  }
  co_return std::move(socket.GetValue());
}

Task<Status> TcpReadState::ReceiveBatches(BulkSocket& connection, ReceiverReferences& references) {
  const ScopeExit detach_socket([&] {
    const std::lock_guard lock(mutex_);
    if (busy_socket_ != &connection) return;
    busy_socket_ = nullptr;
    sent_batch_count_ = 0;
  });
  min_round_trip_time_ = connection.SamplePath().min_round_trip_time;
  connection.ApplyWindow();
  const ChunkBatch* batch = nullptr;  // Appending to a deque moves no element.
  {
    const std::lock_guard lock(mutex_);
    busy_socket_ = &connection;
    batch = &batches_.front();
  }
  TimePoint sample_time = connection.loop().MakeDeadline(kMinPathSampleInterval);
  while (true) {
    SendUnsentRequests();
    BatchOutcome outcome;
    for (const uint32_t index : batch->indexes) {
      co_await connection.YieldAfterBytes(references.copy->GetDescriptor().GetChunkLength(index));
      auto receive =
          ReceiveChunk(connection, *references.copy, index, batch->is_duplicate, outcome);
      ROSTRUM_CO_RETURN_IF_ERROR(co_await receive);
      if (!connection.loop().HasPassed(sample_time)) continue;
      connection.SamplePath();
      sample_time = connection.loop().MakeDeadline(kMinPathSampleInterval);
    }
    std::unique_lock lock(mutex_);
    batches_.pop_front();
    --sent_batch_count_;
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
    PostOutcome(lock, std::move(outcome));
    if (is_last_batch) co_return Status();
  }
}

Task<Status> TcpReadState::ReceiveChunk(BulkSocket& connection, Copy& copy, uint32_t index,
                                        bool is_duplicate, BatchOutcome& outcome) {
  EpollLoop& loop = connection.loop();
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
  Status chunk_error;
  if (is_duplicate) {
    Bytes data(header->payload_size);
    const Result<uint64_t> checksum = co_await connection.ReceivePayload(data);
    ROSTRUM_CO_RETURN_IF_ERROR(checksum);
    services_.resources.received_bytes += header->payload_size;
    chunk_error = VerifyChunkChecksum(*header, *checksum);
    if (chunk_error.ok()) outcome.duplicate = {std::move(data), *checksum};
  } else {
    ROSTRUM_CO_RETURN_IF_ERROR(
        co_await ReceiveChunkIntoCopy(services_.resources, connection, *header, copy, chunk_error));
  }
  if (chunk_error.code() != ErrorCode::kCorruption) co_return chunk_error;
  outcome.damaged_indexes.push_back(index);
  co_return Status();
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
