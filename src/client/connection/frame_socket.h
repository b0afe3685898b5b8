#pragma once

#include <cstdint>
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

  void QueueFrame(uint32_t type_id, uint64_t call_id, ByteView payload);
  bool HasQueuedBytes() const { return !output_.empty(); }
  // Sends as many queued bytes as the socket accepts. `attachment`, if it is open, goes with the
  // first of them. Returns the number of bytes sent.
  Result<size_t> SendQueuedBytes(const FileDescriptor& attachment = {});
  void DiscardQueuedBytes();

  // Reads the socket once, and calls `on_frame` for each frame that is then complete. Returns the
  // number of bytes read. Fails at the end of the stream.
  Result<size_t> ReceiveFrames(const FrameParser::FrameCallback& on_frame);

 private:
  FileDescriptor socket_;
  Bytes output_;
  size_t sent_size_ = 0;  // Of `output_`.
  Bytes input_ = Bytes(128 * kKiB);
  FrameParser parser_;
};

}  // namespace rostrum::client
