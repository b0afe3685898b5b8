#include "client/connection/frame_socket.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>

#include "base/errors.h"
#include "net/socket.h"

namespace rostrum::client {

void FrameSocket::QueueFrame(uint32_t type_id, uint64_t call_id, ByteView payload,
                             FileDescriptor attachment) {
  const size_t required_size = output_.size() + sizeof(FrameHeader) + payload.size();
  if (required_size > output_.capacity())
    output_.reserve(std::max(required_size, 2 * output_.size()));
  if (attachment.IsOpen())
    attachments_.push_back({total_sent_size_ + output_.size() - sent_size_, std::move(attachment)});
  const FrameHeader header = MakeFrameHeader(type_id, call_id, payload);
  const ByteView header_bytes = ViewBytes(header);
  output_.insert(output_.end(), header_bytes.begin(), header_bytes.end());
  output_.insert(output_.end(), payload.begin(), payload.end());
}

Result<size_t> FrameSocket::SendQueuedBytes() {
  iovec buffer{output_.data() + sent_size_, output_.size() - sent_size_};
  const bool has_attachment =
      !attachments_.empty() && attachments_.front().send_offset == total_sent_size_;
  if (const size_t next_index = has_attachment ? 1 : 0; next_index < attachments_.size()) {
    buffer.iov_len = attachments_[next_index].send_offset - total_sent_size_;
  }
  msghdr message{.msg_iov = &buffer, .msg_iovlen = 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  if (has_attachment) {
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(sizeof(int));
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    const int descriptor = attachments_.front().descriptor.get();
    std::memcpy(CMSG_DATA(header), &descriptor, sizeof(descriptor));
  }
  const ssize_t byte_count = sendmsg(socket_.get(), &message, MSG_NOSIGNAL);
  if (byte_count < 0) return errno == EAGAIN ? Result<size_t>(0) : MakeSystemError("send");
  if (has_attachment) attachments_.pop_front();
  sent_size_ += byte_count;
  total_sent_size_ += byte_count;
  // Compacting at the midpoint moves each byte at most once on average.
  if (sent_size_ > output_.size() / 2) {
    output_.erase(output_.begin(), output_.begin() + static_cast<ptrdiff_t>(sent_size_));
    sent_size_ = 0;
  }
  return static_cast<size_t>(byte_count);
}

Result<size_t> FrameSocket::ReceiveFrames(const FrameParser::FrameCallback& on_frame) {
  Result<size_t> byte_count = ReceiveSome(socket_, input_);
  ROSTRUM_RETURN_IF_ERROR(byte_count);
  ROSTRUM_RETURN_IF_ERROR(parser_.Parse(ByteView(input_).first(*byte_count), on_frame));
  return byte_count;
}

}  // namespace rostrum::client
