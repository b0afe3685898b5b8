#pragma once

#include <cstdint>
#include <deque>
#include <utility>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "net/frame_parser.h"
#include "rostrum/status.h"

namespace rostrum::client {

// Frames over a non-blocking stream socket. One thread may send while another one receives.
class FrameSocket {
 public:
  explicit FrameSocket(FileDescriptor socket) : socket_(std::move(socket)) {}

  int descriptor() const { return socket_.get(); }
  FileDescriptor ReleaseDescriptor() { return std::move(socket_); }

  // `attachment`, if it is open, goes with the frame's first byte. After an exception, no part of
  // the frame is queued.
  void QueueFrame(uint32_t type_id, uint64_t call_id, ByteView payload,
                  FileDescriptor attachment = {});
  bool HasQueuedBytes() const { return !output_.empty(); }
  size_t GetQueuedAttachmentCount() const { return attachments_.size(); }
  // Sends as many queued bytes as the socket accepts, up to the next frame with an attachment.
  // Returns the number of bytes sent.
  Result<size_t> SendQueuedBytes();

  // Reads the socket once, and calls `on_frame` for each frame that is then complete. Returns the
  // number of bytes read. Fails at the end of the stream.
  Result<size_t> ReceiveFrames(const FrameParser::FrameCallback& on_frame);

 private:
  struct Attachment {
    uint64_t send_offset = 0;
    FileDescriptor descriptor;
  };

  FileDescriptor socket_;
  Bytes output_;
  size_t sent_size_ = 0;  // Of `output_`.
  uint64_t total_sent_size_ = 0;
  std::deque<Attachment> attachments_;
  Bytes input_ = Bytes(128 * kKiB);
  FrameParser parser_;
};

}  // namespace rostrum::client
