#include "transfer/source_fetch.h"

#include "base/errors.h"
#include "base/future.h"
#include "base/scope_exit.h"
#include "base/tuning.h"

namespace rostrum {
namespace {

// What a stream requests ahead: 3 GB/s over a round trip of 0.3 ms, besides the chunk in transit.
constexpr uint64_t kRequestWindowBytes = 2 * kMiB;
constexpr uint64_t kBackgroundWindowDivisor = 512;

}  // namespace

// A lost SYN is repeated only after a second, so the attempt continues while other streams receive.
Task<Result<FileDescriptor>> SourceFetch::OpenConnection(EpollLoop& loop) {
  const TimePoint start_time = loop.GetTime();
  const Future<Result<FileDescriptor>> socket(loop);
  TaskGroup task;
  task.Spawn(
      ResolveFuture(connector_.ConnectToNode(loop, source_, Plane::kBulk,
                                             start_time + kStallTimeoutFactor * silence_timeout_),
                    socket));
  while (!socket.IsReady() && !loop.HasPassed(peer_.GetSilenceDeadline(start_time)))
    co_await socket.Wait(peer_.GetSilenceDeadline(start_time));
  if (!socket.IsReady()) {
    peer_.RecordTimeout(loop.GetTime());
    co_return MakeError(ErrorCode::kUnavailable,
                        "the peer has not accepted a connection in {:.3f} s",
                        ToSeconds(loop.GetTime() - start_time));
  }
  co_return std::move(socket.GetValue());
}

Task<Result<SourceFetch::IdleConnection>> SourceFetch::RunStream(EpollLoop& loop,
                                                                 FileDescriptor socket) {
  std::deque<uint32_t> requested_chunks;
  while (true) {
    const bool is_pooled = socket.IsOpen();
    if (!is_pooled) {
      Result<FileDescriptor> new_socket = co_await OpenConnection(loop);
      ROSTRUM_CO_RETURN_IF_ERROR(new_socket);
      socket = std::move(*new_socket);
    }
    BulkStream stream(loop, std::exchange(socket, {}), silence_timeout_, &peer_);
    Status status = co_await ReceiveChunks(stream, requested_chunks);
    const bool has_open_read = keeps_reads_open_ && !copy_->GetChecksum();
    const BulkHeader end{.type = BulkFrameType::kEndReads};
    if (status.ok() && !has_open_read) status = co_await stream.SendFrame(end);
    if (status.ok()) co_return IdleConnection{stream.ReleaseSocket(), has_open_read};
    if (!is_pooled || !stream.IsStale()) co_return status;
  }
}

Task<Status> SourceFetch::ReceiveChunks(BulkStream& stream,
                                        std::deque<uint32_t>& requested_chunks) {
  const auto foreground = traffic_class_ == TrafficClass::kForeground
                              ? gate_.BeginForeground(stream.loop().GetTime())
                              : nullptr;
  for (size_t sent_count = 0;; sent_count = requested_chunks.size()) {
    TakeChunks(requested_chunks);
    if (requested_chunks.empty()) break;
    if (!foreground) {
      const uint64_t size = copy_->GetDescriptor().chunk_size;
      ROSTRUM_CO_RETURN_IF_ERROR(
          co_await gate_.AdmitBackgroundChunk(stream.loop(), traffic_class_, size));
    }
    window_.AddStream();
    const ScopeExit remove_stream([this] { window_.RemoveStream(); });
    LimitReceiveWindow(stream);
    ROSTRUM_CO_RETURN_IF_ERROR(co_await SendRequests(stream, requested_chunks, sent_count));
    co_await Sleep(stream.loop(), Duration::zero());  // The thread's streams alternate by chunk.

    Result<BulkHeader> header = co_await stream.ReceiveHeader();
    ROSTRUM_CO_RETURN_IF_ERROR(header);
    if (header->object == source_offset_.object) {
      header->object = copy_->GetDescriptor().id;
      header->chunk_index -= source_offset_.first_chunk_index;
    }
    ROSTRUM_CO_RETURN_IF_ERROR(
        ValidateChunkHeader(*header, copy_->GetDescriptor(), requested_chunks.front()));
    // One of a broadcast's many streams receives slowly, and each wakeup finds the caches cold.
    if (IsBackground()) {
      co_await stream.WaitForBytes(header->payload_size,
                                   stream.loop().MakeDeadline(silence_timeout_ / 2));
    }
    Status chunk_error;
    ROSTRUM_CO_RETURN_IF_ERROR(co_await writer_.ReceiveChunk(stream, *header, *copy_, chunk_error));
    ROSTRUM_CO_RETURN_IF_ERROR(chunk_error);
    requested_chunks.pop_front();
    window_.RecordChunk(header->payload_size, stream.loop().GetTime());
    if (foreground) gate_.RecordForegroundChunk(header->payload_size, stream.loop().GetTime());
  }
  co_return Status();
}

void SourceFetch::LimitReceiveWindow(const BulkStream& stream) {
  // The limit avoids two thirds of a broadcast's retransmissions. It is off because it slows the
  // broadcast and does not shorten the hand-offs beside it. Turn it on if dropped packets hurt
  // other traffic on the same links (journal/background-traffic.md).
  static const bool kIsEnabled = GetTuningValue("ROSTRUM_RECEIVE_WINDOW_LIMIT", 0) != 0;
  const TimePoint now = stream.loop().GetTime();
  if (kIsEnabled && traffic_class_ != TrafficClass::kForeground)
    window_.RecordBackgroundRequest(now);
  if (!window_.HasLimitedStreams()) return;
  SetReceiveWindowLimit(stream.socket(),
                        window_.ComputeStreamWindow(GetTcpPath(stream.socket()), now));
}

void SourceFetch::TakeChunks(std::deque<uint32_t>& requested_chunks) {
  // A requested chunk cannot yield to the foreground, so a background stream requests ahead only
  // a negligible part of its object.
  const uint64_t window_bytes =
      IsBackground() ? std::min(copy_->GetDescriptor().size / kBackgroundWindowDivisor + 1,
                                kRequestWindowBytes)
                     : kRequestWindowBytes;
  // Each request wakes the source's thread. With several sources, a slow one must not take much.
  static const uint64_t kMaxRequestBytes = GetTuningValue("ROSTRUM_REQUEST_BYTES", 4 * kMiB);
  const uint32_t chunk_size = copy_->GetDescriptor().chunk_size;
  const size_t max_count = traffic_class_ != TrafficClass::kForeground || queue_->source_count() > 1
                               ? 1
                               : std::max<size_t>(1, kMaxRequestBytes / chunk_size);
  while (requested_chunks.size() * chunk_size < window_bytes) {
    const std::span<const uint32_t> indexes = queue_->TakeChunks(max_count);
    if (indexes.empty()) return;
    requested_chunks.insert(requested_chunks.end(), indexes.begin(), indexes.end());
  }
}

Task<Status> SourceFetch::SendRequests(BulkStream& stream, const std::deque<uint32_t>& chunks,
                                       size_t first_position) {
  for (size_t position = first_position; position < chunks.size();) {
    BulkHeader request{.type = BulkFrameType::kReadChunks,
                       .traffic_class = traffic_class_,
                       .requires_complete_copy = is_holder_,
                       .object = source_offset_.object,
                       .chunk_index = chunks[position]};
    while (position < chunks.size() &&
           chunks[position] == request.chunk_index + request.chunk_count) {
      ++request.chunk_count;
      ++position;
    }
    request.chunk_index += source_offset_.first_chunk_index;
    ROSTRUM_CO_RETURN_IF_ERROR(co_await stream.SendFrame(request));
  }
  co_return Status();
}

}  // namespace rostrum
