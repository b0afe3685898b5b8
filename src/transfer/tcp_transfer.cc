#include "transfer/tcp_transfer.h"

#include <algorithm>
#include <map>

#include "base/errors.h"
#include "base/scope_exit.h"
#include "protocol/replica_messages.h"
#include "store/copy_completion.h"
#include "transfer/bulk_server.h"
#include "transfer/connection_pool.h"
#include "transfer/fetch_slots.h"
#include "transfer/source_fetch.h"

namespace rostrum {
namespace {

// A further stream costs two thread wakeups, which fewer bytes than this do not amortize.
constexpr uint64_t kMinBytesPerStream = 2 * kMiB;
// Linux queues about 128 KiB of each stream at the sender's interface. Streams slower than this
// overflow that queue together, and one whose packet is dropped there pauses for 200 ms.
constexpr double kMinStreamBytesPerSecond = 16e6;

// The outcome of the streams of one SourceFetch, on the data plane's loop.
struct StreamResults {
  uint32_t running_count = 0;
  Future<Status> outcome;  // The first error, or success once every stream has finished.
  std::vector<FileDescriptor> open_reads;
};

class ThreadedTcpTransfer : public TcpTransfer {
 public:
  ThreadedTcpTransfer(NodeNetwork& network, Store& store, const TcpTransferOptions& options)
      : options_(options),
        rpc_(network.GetRpc(Plane::kData)),
        connector_(network.GetConnector()),
        copies_(store),
        pool_(rpc_.loop()),
        threads_(options.max_thread_count),
        server_(copies_, threads_, writer_, options, store.GetArenaDescriptor()) {}
  ~ThreadedTcpTransfer() override { threads_.Stop(); }

  Task<Status> Fetch(std::shared_ptr<Copy> copy, FetchOptions options) override;
  std::shared_ptr<void> KeepServing(const std::shared_ptr<Copy>& copy) override {
    return copies_.KeepCopy(copy);
  }
  std::shared_ptr<void> RegisterRead(const std::shared_ptr<Copy>& copy) override {
    return copies_.RegisterRead(copy);
  }
  bool HasRecentForeground() const override {
    const TimePoint now = rpc_.loop().GetTime();
    return receive_gate_.HasRecentForeground(now) || server_.gate().HasRecentForeground(now);
  }
  TransferCounters GetCounters() const override {
    return {.sent_bytes = server_.GetSentBytes(), .received_bytes = writer_.GetReceivedBytes()};
  }
  void AcceptConnection(FileDescriptor socket) override {
    server_.AcceptConnection(std::move(socket));
  }

 private:
  // `position` is the index of the source in `options`.
  Task<Status> FetchFromSource(const std::shared_ptr<Copy>& copy, const FetchOptions& options,
                               size_t position);
  uint32_t ChooseStreamCount(const SourceFetch& fetch) const;
  Task<Status> RunStreams(std::shared_ptr<SourceFetch> fetch, const FetchOptions& options);
  // The destruction of the result ends the read, and adds the connection to the pool.
  std::shared_ptr<void> HoldOpenRead(NodeId source, FileDescriptor socket);
  // Runs on the thread of `lease`.
  Task<> RunStream(std::shared_ptr<TransferThreads::Lease> lease,
                   std::shared_ptr<SourceFetch> fetch, FileDescriptor socket,
                   std::shared_ptr<StreamResults> results);

  const TcpTransferOptions options_;
  Rpc& rpc_;
  const Connector& connector_;
  ServedCopies copies_;
  TrafficGate receive_gate_;
  ReceiveWindow receive_window_;
  uint64_t useful_stream_count_ =
      UINT64_MAX;                         // At the rate of the last fetch with several streams.
  std::map<NodeId, PeerActivity> peers_;  // At most one entry per node of the map.
  FetchSlots fetch_slots_{rpc_.loop()};
  ConnectionPool pool_;
  ChunkWriter writer_;
  TransferThreads threads_;
  BulkServer server_;
};

Task<Status> ThreadedTcpTransfer::Fetch(std::shared_ptr<Copy> copy, FetchOptions options) {
  size_t missing_count = ListMissingChunks(*copy, options).size();
  Status status;
  if (missing_count > 0) status = Status(ErrorCode::kUnavailable, "the fetch has no source");
  while (!status.ok()) {
    bool may_recover = false;
    for (size_t position = 0; position < options.GetNodeCount() && !status.ok(); ++position) {
      status = co_await FetchFromSource(copy, options, position);
      may_recover |= status.code() == ErrorCode::kUnavailable;
    }
    if (status.ok() || !may_recover || options.IsPartial()) break;
    // The caller would discard the chunks, so the sources are tried until a round brings none.
    const size_t previous_count =
        std::exchange(missing_count, ListMissingChunks(*copy, options).size());
    if (missing_count >= previous_count) break;
  }
  if (!status.ok() || options.IsPartial()) co_return status;
  co_return co_await AwaitCompletion(rpc_.loop(), copy, kNoDeadline);
}

Task<Status> ThreadedTcpTransfer::FetchFromSource(const std::shared_ptr<Copy>& copy,
                                                  const FetchOptions& options, size_t position) {
  const NodeId source = options.GetNode(position);
  const auto queue = options.shared_queue
                         ? options.shared_queue
                         : std::make_shared<ChunkQueue>(ListMissingChunks(*copy, options));
  // An incomplete source can wait for its writer for any time, and a holder limits its repairs.
  // A read that has begun does not wait again, because its version may have retired.
  std::shared_ptr<FetchSlots::Request> slot;
  if (options.IsHolder(position) && options.traffic_class == TrafficClass::kForeground &&
      copy->GetReadyBytes() == 0) {
    slot = fetch_slots_.RequestSlot(source, copy->GetDescriptor().size);
    if (!slot->is_granted.IsReady()) co_await slot->is_granted.Wait();
    if (!slot->is_granted.GetValue())
      co_return Status(ErrorCode::kUnavailable, "the peer has not answered earlier reads");
  }
  PeerActivity& peer = peers_.try_emplace(source, options_.silence_timeout).first->second;
  const TimePoint start_time = rpc_.loop().GetTime();
  const auto fetch = std::make_shared<SourceFetch>(
      connector_, writer_, receive_gate_, receive_window_, source, options.IsHolder(position), copy,
      options.GetSourceOffset(*copy), queue, options.traffic_class, options_.silence_timeout, peer);
  if (options.open_reads != nullptr) fetch->KeepReadsOpen();
  const Status status = co_await RunStreams(fetch, options);
  if (!status.ok() && peer.last_timeout_time() > start_time) fetch_slots_.RefuseWaiters(source);
  if (status.code() == ErrorCode::kCorruption) {
    rpc_.Send(source, VerifyCopyNotice{options.GetSourceOffset(*copy).object});
  }
  co_return status;
}

uint32_t ThreadedTcpTransfer::ChooseStreamCount(const SourceFetch& fetch) const {
  if (fetch.IsBackground()) return 1;
  const auto total_count =
      std::min<uint64_t>({fetch.GetByteCount() / kMinBytesPerStream, options_.max_stream_count,
                          options_.max_thread_count, useful_stream_count_});
  return std::max<uint64_t>(1, total_count / fetch.GetSourceCount());
}

Task<Status> ThreadedTcpTransfer::RunStreams(std::shared_ptr<SourceFetch> fetch,
                                             const FetchOptions& options) {
  const TimePoint start_time = rpc_.loop().GetTime();
  const uint32_t stream_count = ChooseStreamCount(*fetch);
  const auto results =
      std::make_shared<StreamResults>(StreamResults{stream_count, Future<Status>(rpc_.loop())});
  std::vector<std::function<void()>> cancel_functions;
  const ScopeExit cancel_streams([&] {
    if (results->running_count == 0) return;
    for (const auto& cancel_stream : cancel_functions) cancel_stream();
  });
  for (uint32_t i = 0; i < stream_count; ++i) {
    const auto lease = threads_.AcquireLease();
    ROSTRUM_CO_RETURN_IF_ERROR(lease);
    cancel_functions.push_back(
        (*lease)->Spawn(RunStream(*lease, fetch, pool_.TakeConnection(fetch->source()), results)));
  }
  co_await results->outcome.Wait();
  for (FileDescriptor& socket : results->open_reads)
    options.open_reads->push_back(HoldOpenRead(fetch->source(), std::move(socket)));
  if (stream_count * fetch->GetSourceCount() > 1 && results->outcome.GetValue().ok()) {
    const double rate =
        static_cast<double>(fetch->GetByteCount()) / ToSeconds(rpc_.loop().GetTime() - start_time);
    useful_stream_count_ = static_cast<uint64_t>(std::max(2.0, rate / kMinStreamBytesPerSecond));
  }
  co_return results->outcome.GetValue();
}

std::shared_ptr<void> ThreadedTcpTransfer::HoldOpenRead(NodeId source, FileDescriptor socket) {
  const auto connection = std::make_shared<FileDescriptor>(std::move(socket));
  return {this, [source, connection](ThreadedTcpTransfer* transfer) {
            const BulkHeader end{.type = BulkFrameType::kEndReads};
            SendBuffers buffers{ViewBytes(end)};
            if (SendSome(*connection, buffers).ok() && buffers.IsEmpty())
              transfer->pool_.AddConnection(source, std::move(*connection));
          }};
}

Task<> ThreadedTcpTransfer::RunStream(std::shared_ptr<TransferThreads::Lease> lease,
                                      std::shared_ptr<SourceFetch> fetch, FileDescriptor socket,
                                      std::shared_ptr<StreamResults> results) {
  auto stream = fetch->RunStream(lease->loop(), std::move(socket));
  Result<SourceFetch::IdleConnection> outcome = co_await stream;
  const NodeId source = fetch->source();
  // Released first, so that the caller finds the thread idle and the copy unreferenced.
  lease.reset();
  fetch.reset();
  const auto connection = std::make_shared<Result<SourceFetch::IdleConnection>>(std::move(outcome));
  rpc_.loop().Post([this, source, results, connection] {
    if (connection->ok() && (*connection)->has_open_read) {
      results->open_reads.push_back(std::move((*connection)->socket));
    } else if (connection->ok()) {
      pool_.AddConnection(source, std::move((*connection)->socket));
    }
    if (--results->running_count == 0 || !connection->ok()) {
      results->outcome.SetValue(connection->status());
    }
  });
}

}  // namespace

std::unique_ptr<TcpTransfer> TcpTransfer::Create(NodeNetwork& network, Store& store,
                                                 const TcpTransferOptions& options) {
  return std::make_unique<ThreadedTcpTransfer>(network, store, options);
}

}  // namespace rostrum
