#include "net/frame_connection.h"

#include <sys/epoll.h>

#include <array>

#include "base/errors.h"
#include "net/socket.h"

namespace rostrum {
namespace {

// One read per connection and iteration, so that a busy peer cannot starve the others.
constexpr size_t kReadSize = 128 * kKiB;
// An idle connection keeps no more buffer than this.
constexpr size_t kMaxRetainedCapacity = 16 * kKiB;
// A reply of this size is worth its own write, so that its receiver works on it while this loop
// builds the next.
constexpr size_t kMinUnbatchedReplyBytes = 16 * kKiB;
constexpr size_t kMaxReceivedDescriptors = 16;

}  // namespace

void FrameConnection::StartClient(FrameParser::FrameCallback on_reply, CloseCallback on_close) {
  on_frame_ = [this, on_reply = std::move(on_reply)](const FrameHeader& header, ByteView payload) {
    if (watch_) on_reply(header, payload);
  };
  on_close_ = std::move(on_close);
  watch_.emplace(loop_, socket_.get(), EPOLLIN, [this](uint32_t events) { HandleEvents(events); });
}

void FrameConnection::StartServer(Dispatcher& dispatcher, CloseCallback on_close) {
  is_server_ = true;
  dispatcher_ = &dispatcher;
  const auto dispatch_frame = [this, &dispatcher](const FrameHeader& header, ByteView payload) {
    Responder responder;
    if (header.call_id != 0) {
      responder = [weak_self = weak_from_this(), call_id = header.call_id](const Bytes& reply,
                                                                           ReplyLease lease) {
        if (const auto self = weak_self.lock()) self->SendReply(call_id, reply, std::move(lease));
      };
    }
    dispatcher.Dispatch(header.type_id, payload, std::move(responder), {this, header.call_id});
  };
  StartClient(dispatch_frame, std::move(on_close));
}

void FrameConnection::Close() {
  WriteQueue();
  watch_.reset();
  socket_ = FileDescriptor();
  reply_leases_.clear();
  if (dispatcher_ != nullptr) std::exchange(dispatcher_, nullptr)->CancelCalls(this);
}

void FrameConnection::SendFrame(uint32_t type_id, uint64_t call_id, ByteView payload) {
  if (!watch_) return;
  // A queue that is not empty already waits for a flush or for EPOLLOUT.
  if (output_.empty()) {
    auto write_queue = [weak_self = weak_from_this()] {
      if (const auto self = weak_self.lock()) self->WriteQueue();
    };
    loop_.ScheduleFlush(is_server_ ? FlushStage::kReplies : FlushStage::kRequests,
                        std::move(write_queue));
  }
  const FrameHeader header = MakeFrameHeader(type_id, call_id, payload);
  for (const ByteView part : {ViewBytes(header), payload}) {
    output_.insert(output_.end(), part.begin(), part.end());
  }
}

std::optional<FileDescriptor> FrameConnection::TakeDescriptor() {
  if (received_descriptors_.empty()) return std::nullopt;
  FileDescriptor descriptor = std::move(received_descriptors_.front());
  received_descriptors_.erase(received_descriptors_.begin());
  return descriptor;
}

void FrameConnection::HandleEvents(uint32_t events) {
  const auto self = shared_from_this();  // A callback may release the owner's reference.
  if ((events & EPOLLOUT) != 0) WriteQueue();
  if (events == EPOLLOUT) return;
  const Status status = ReadFrames();
  if (status.ok() || !watch_) return;
  Close();
  on_close_(status);
}

Status FrameConnection::ReadFrames() {
  std::array<std::byte, kReadSize> buffer;
  std::optional<FileDescriptor> descriptor;
  const Result<size_t> size = ReceiveSome(socket_, buffer, descriptor);
  ROSTRUM_RETURN_IF_ERROR(size);
  if (descriptor && received_descriptors_.size() < kMaxReceivedDescriptors) {
    received_descriptors_.push_back(std::move(*descriptor));
  }
  return parser_.Parse(ByteView(buffer).first(*size), on_frame_);
}

void FrameConnection::WriteQueue() {
  if (!watch_ || output_.empty()) return;
  SendBuffers buffers{ByteView(output_).subspan(output_offset_)};
  const Result<size_t> size = SendSome(socket_, buffers);
  // After a failed write, the reading side closes the connection, once it has handled the frames
  // that the peer sent first. One of them may be a ForkNotice (I7).
  const uint64_t byte_count = size.ok() ? *size : GetQueuedBytes();
  output_offset_ += byte_count;
  written_bytes_ += byte_count;
  while (!reply_leases_.empty() && reply_leases_.front().first <= written_bytes_)
    reply_leases_.pop_front();
  if (output_offset_ >= GetQueuedBytes()) {
    output_.erase(output_.begin(), output_.begin() + static_cast<ptrdiff_t>(output_offset_));
    output_offset_ = 0;
  }
  if (output_.empty() && output_.capacity() > kMaxRetainedCapacity) output_ = Bytes();

  uint32_t events = 0;
  if (!is_server_ || GetQueuedBytes() < kMaxQueuedBytes) events |= EPOLLIN;
  if (!output_.empty()) events |= EPOLLOUT;
  watch_->SetEvents(events);
}

void FrameConnection::SendReply(uint64_t call_id, ByteView reply, ReplyLease lease) {
  if (reply.size() <= kMaxFramePayloadBytes) {
    SendFrame(kReplyTypeId, call_id, reply);
    if (lease && watch_)
      reply_leases_.emplace_back(written_bytes_ + GetQueuedBytes(), std::move(lease));
    if (reply.size() >= kMinUnbatchedReplyBytes) WriteQueue();
    return;
  }
  SendFrame(
      kReplyTypeId, call_id,
      Encode(MakeError(ErrorCode::kInvalidArgument, "reply size {} exceeds the limit of {} bytes",
                       reply.size(), kMaxFramePayloadBytes)));
}

}  // namespace rostrum
