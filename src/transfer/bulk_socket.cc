#include "transfer/bulk_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>

#include "base/checksum.h"
#include "base/errors.h"
#include "base/tuning.h"
#include "base/vector_checksum.h"

namespace rostrum {
namespace {

// Small enough to be in the core's L2 cache when it is checksummed.
constexpr size_t kReceiveSegmentBytes = 256 * kKiB;
// Bytes that wait for a wakeup are missing from the measured rate of their path.
constexpr Duration kMaxBatchDelay = std::chrono::milliseconds(25);
// A slower connection wakes its thread once for each chunk, and a faster one for each segment,
// which overlaps the copy with the transfer (journal/cpu-per-byte.md).
constexpr double kMaxLinkLimitedBytesPerSecond = 200e6;
constexpr size_t kPageBytes = 4 * kKiB;

// The kernel's copy reads each line of its destination first. For the chunks of a large object, it
// is cheaper to receive into a cached buffer and to store the bytes while checksumming them.
bool ShouldBypassCaches(StoreMode mode) {
  static const bool kIsEnabled = GetTuningValue("ROSTRUM_NON_TEMPORAL_RECEIVE", 1) != 0;
  return kIsEnabled && mode == StoreMode::kNonTemporal && crc::FindFastestKernel() != nullptr;
}

// The connections of a thread share one buffer, so that it stays in the core's L2 cache. None
// suspends between filling and draining it. The kernel's copy is fastest between equally aligned
// addresses.
MutableByteView GetSegmentBuffer() {
  struct alignas(kPageBytes) Buffer : std::array<std::byte, kReceiveSegmentBytes + kPageBytes> {};
  thread_local const auto kBuffer = std::make_unique_for_overwrite<Buffer>();
  return *kBuffer;
}

}  // namespace

void SendBulkRequests(const FileDescriptor& socket, std::vector<BulkHeader> headers,
                      ByteView last_payload) {
  if (headers.empty()) return;
  for (BulkHeader& header : headers) header = AddHeaderChecksum(header);
  SendBuffers buffers{std::as_bytes(std::span(headers)), last_payload};
  if (!SendSome(socket, buffers).ok() || !buffers.IsEmpty()) shutdown(socket.get(), SHUT_RDWR);
}

// The kernel replaces the limit whenever it grows the socket's buffer, so each receive repeats it.
void BulkSocket::ApplyWindow() {
  // With less, delayed acknowledgements stall the sender.
  constexpr uint64_t kMinWindowSegmentCount = 2;
  // The kernel rounds the window to its scale.
  constexpr uint64_t kWindowRoundingBytes = 2 * kKiB;
  if (progress_ == nullptr || !path_ || progress_->window_bytes == 0) return;
  LimitReceiveWindow(socket(),
                     std::max(progress_->window_bytes.load(),
                              kMinWindowSegmentCount * path_->segment_size + kWindowRoundingBytes));
}

TcpPath BulkSocket::SamplePath() {
  const TcpPath path = GetTcpPath(socket());
  if (path_) progress_->loss_count += path.reordered_packet_count - path_->reordered_packet_count;
  path_ = path;
  return path;
}

Task<> BulkSocket::YieldAfterBytes(uint64_t byte_count) {
  unyielded_bytes_ += byte_count;
  if (unyielded_bytes_ < kMaxChunkBytes) co_return;
  unyielded_bytes_ = 0;
  co_await Sleep(loop(), Duration::zero());
}

Task<bool> BulkSocket::WaitForInput(TimePoint deadline) {
  pollfd request{.fd = socket_.descriptor().get(), .events = POLLIN};
  while (poll(&request, 1, 0) <= 0) {
    const bool is_readable = co_await socket_.WaitUntilReadable(deadline);
    if (!is_readable) co_return false;
  }
  co_return true;
}

Task<> BulkSocket::WaitForBytes(size_t byte_count, TimePoint deadline) {
  SetReceiveLowWatermark(socket_.descriptor(), byte_count);
  ApplyWindow();
  co_await socket_.WaitUntilReadable(deadline);
  SetReceiveLowWatermark(socket_.descriptor(), 1);
}

Task<Result<BulkHeader>> BulkSocket::ReceiveHeader() {
  BulkHeader header;
  do {
    ROSTRUM_CO_RETURN_IF_ERROR(co_await ReceiveBytes(ViewMutableBytes(header)));
    ROSTRUM_CO_RETURN_IF_ERROR(ValidateBulkHeader(header));
    if (progress_ != nullptr) {
      progress_->has_frame = true;
      progress_->is_peer_waiting = header.type == BulkFrameType::kKeepalive;
      if (header.type == BulkFrameType::kKeepalive) ++progress_->keepalive_count;
    }
  } while (header.type == BulkFrameType::kKeepalive);
  if (header.type == BulkFrameType::kStatus) {
    Bytes payload(header.payload_size);
    ROSTRUM_CO_RETURN_IF_ERROR(co_await ReceiveBytes(payload));
    ROSTRUM_CO_RETURN_IF_ERROR(DecodeBulkStatus(payload, header.checksum));
  }
  co_return header;
}

Task<Result<uint64_t>> BulkSocket::ReceivePayload(MutableByteView buffer, StoreMode mode) {
  const bool is_staged = ShouldBypassCaches(mode);
  uint64_t checksum = 0;
  for (size_t offset = 0; offset < buffer.size();) {
    const MutableByteView rest = buffer.subspan(offset);
    const MutableByteView segment =
        (is_staged ? GetSegmentBuffer().subspan(offset % kPageBytes) : rest)
            .first(std::min(rest.size(), kReceiveSegmentBytes));
    const Result<size_t> size = co_await ReceiveSegment(segment, rest.size());
    ROSTRUM_CO_RETURN_IF_ERROR(size);
    checksum = is_staged ? CopyWithChecksum(segment.first(*size), rest.first(*size),
                                            StoreMode::kNonTemporal, checksum)
                         : ComputeChecksum(rest.first(*size), checksum);
    offset += *size;
    if (progress_ != nullptr) progress_->payload_bytes += *size;
  }
  co_return checksum;
}

Task<Status> BulkSocket::DiscardPayload(uint32_t size) {
  Bytes payload(size);
  const Result<uint64_t> checksum = co_await ReceivePayload(payload);
  co_return checksum.status();
}

Task<Status> BulkSocket::ReceiveBytes(MutableByteView buffer) {
  while (!buffer.empty()) {
    const Result<size_t> size = co_await ReceiveSegment(buffer, buffer.size());
    ROSTRUM_CO_RETURN_IF_ERROR(size);
    buffer = buffer.subspan(*size);
  }
  co_return Status();
}

TimePoint BulkSocket::GetReceiveDeadline(TimePoint start_time) const {
  const TimePoint stall_deadline = start_time + kStallTimeoutFactor * silence_timeout_;
  if (peer_ == nullptr) return stall_deadline;
  return std::min(stall_deadline, peer_->GetSilenceDeadline(start_time));
}

Task<Result<size_t>> BulkSocket::ReceiveSegment(MutableByteView buffer, size_t expected_bytes) {
  const TimePoint start_time = loop().GetTime();
  TimePoint deadline;
  do {
    deadline = GetReceiveDeadline(start_time);
    Result<size_t> size = co_await ReceiveBatch(buffer, expected_bytes, deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(size);
    if (*size > 0) {
      has_received_ = true;
      ApplyWindow();
      if (peer_ != nullptr) peer_->RecordReceipt(loop().GetTime());
      co_return size;
    }
  } while (GetReceiveDeadline(start_time) > deadline);
  has_timed_out_ = true;
  if (peer_ != nullptr) peer_->RecordTimeout(loop().GetTime());
  co_return MakeError(ErrorCode::kUnavailable, "the peer has sent nothing for {:.3f} s",
                      ToSeconds(deadline - start_time));
}

// When the link is slower than the core, a wakeup for each packet costs more than the copy.
Task<Result<size_t>> BulkSocket::ReceiveBatch(MutableByteView buffer, size_t expected_bytes,
                                              TimePoint deadline) {
  if (buffer.size() > kMaxBulkErrorBytes) {
    Result<size_t> size = ReceiveSome(socket_.descriptor(), buffer);
    if (!size.ok() || *size > 0) co_return size;
    const size_t byte_count = is_link_limited_ ? expected_bytes : buffer.size();
    const TimePoint start_time = loop().GetTime();
    co_await WaitForBytes(
        byte_count,
        std::min(deadline, start_time + std::min(kMaxBatchDelay, silence_timeout_ / 4)));
    is_link_limited_ = static_cast<double>(byte_count) <
                       kMaxLinkLimitedBytesPerSecond * ToSeconds(loop().GetTime() - start_time);
  }
  co_return co_await socket_.Receive(buffer, deadline);
}

void BulkSocket::SetCorked(bool is_corked) {
  if (std::exchange(is_corked_, is_corked) == is_corked) return;
  const int value = is_corked ? 1 : 0;
  setsockopt(socket().get(), IPPROTO_TCP, TCP_CORK, &value, sizeof(value));
}

Task<Status> BulkSocket::SendFrame(BulkHeader header, ByteView payload) {
  SetCorked(false);
  header = AddHeaderChecksum(header);
  auto send = SendBytes({ViewBytes(header), payload}, nullptr);
  co_return co_await send;
}

Task<Status> BulkSocket::SendChunk(ObjectId object, uint32_t index, ChunkBuffer chunk,
                                   ChunkSender& sender, SendWindow* window) {
  const BulkHeader header =
      AddHeaderChecksum({.type = BulkFrameType::kChunk,
                         .payload_size = static_cast<uint32_t>(chunk.data.size()),
                         .object = object,
                         .chunk_index = index,
                         .checksum = chunk.checksum});
  uint64_t end_position = 0;  // Of the part that is being sent.
  SendFunction send_some = SendSome;
  Bytes private_payload;
  if (chunk.arena_offset) {
    send_some = [&](const FileDescriptor& socket, SendBuffers& buffers) {
      return sender.Send(socket, buffers, *chunk.arena_offset + end_position);
    };
  } else if (window != nullptr) {  // A slow link must not block this node's disk reads.
    private_payload = CopyBytes(chunk.data);
    chunk = {.data = private_payload};
  }
  ByteView unsent_header = ViewBytes(header);
  do {
    ByteView part = chunk.data.subspan(end_position);
    if (window != nullptr) {
      const uint64_t part_size = co_await WaitForWindow(*window, part.size());
      part = part.first(part_size);
    }
    end_position += part.size();
    auto send = SendBytes({std::exchange(unsent_header, {}), part},
                          chunk.arena_offset ? nullptr : std::exchange(chunk.pin, {}), send_some);
    ROSTRUM_CO_RETURN_IF_ERROR(co_await send);
  } while (end_position < chunk.data.size());
  co_return Status();
}

Task<uint64_t> BulkSocket::WaitForWindow(SendWindow& window, uint64_t max_bytes) {
  const TimePoint deadline = loop().MakeDeadline(silence_timeout_);
  while (!loop().HasPassed(deadline)) {
    const uint64_t byte_count =
        window.AdmitBytes(max_bytes, GetSendQueueBytes(socket()), loop().GetTime());
    if (byte_count > 0) co_return byte_count;
    co_await Sleep(loop(), window.GetPollInterval());
  }
  co_return max_bytes;
}

Task<Status> BulkSocket::SendStatus(Status status) {
  const Bytes payload = EncodeBulkStatus(status);
  const BulkHeader header{.type = BulkFrameType::kStatus,
                          .payload_size = static_cast<uint32_t>(payload.size()),
                          .checksum = ComputeChecksum(payload)};
  co_return co_await SendFrame(header, payload);
}

Task<Status> BulkSocket::SendBytes(SendBuffers buffers, std::shared_ptr<void> staging_pin,
                                   SendFunction send_some) {
  Bytes private_payload;
  int timeout_count = 0;
  while (true) {
    const Result<size_t> size = send_some(socket_.descriptor(), buffers);
    ROSTRUM_CO_RETURN_IF_ERROR(size);
    if (buffers.IsEmpty()) co_return Status();
    if (*size > 0) {
      timeout_count = 0;
      continue;
    }
    if (timeout_count == kStallTimeoutFactor) {
      co_return Status(ErrorCode::kUnavailable, "the peer has stopped receiving");
    }
    const bool is_writable =
        co_await socket_.WaitUntilWritable(loop().MakeDeadline(silence_timeout_));
    if (is_writable) continue;
    ++timeout_count;
    if (staging_pin) {  // A frozen receiver must not block this node's disk reads.
      private_payload = CopyBytes(buffers.payload);
      buffers.payload = private_payload;
      staging_pin.reset();
    }
  }
}

}  // namespace rostrum
