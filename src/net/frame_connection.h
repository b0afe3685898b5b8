#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "net/dispatcher.h"
#include "net/epoll_loop.h"
#include "net/frame_parser.h"

namespace rostrum {

// A queue that holds this much takes no further requests. It can exceed the limit by one frame.
inline constexpr uint64_t kMaxQueuedBytes = 32 * kMiB;

// An authenticated connection that carries frames. The frames that are sent during one iteration
// of the loop leave in one write.
class FrameConnection : public std::enable_shared_from_this<FrameConnection> {
 public:
  // Runs at most once, when the connection fails, and never inside a call to this class.
  using CloseCallback = std::function<void(const Status& reason)>;

  FrameConnection(EpollLoop& loop, FileDescriptor socket)
      : loop_(loop), socket_(std::move(socket)) {}

  // Starts the calling side, which receives replies.
  void StartClient(FrameParser::FrameCallback on_reply, CloseCallback on_close);
  // Starts the answering side. It stops reading requests while its queue of replies is full.
  void StartServer(Dispatcher& dispatcher, CloseCallback on_close);
  // Closes the socket after one attempt to write the queue. No callback runs afterwards.
  void Close();
  const FileDescriptor& socket() const { return socket_; }

  // Does nothing on a closed connection.
  void SendFrame(uint32_t type_id, uint64_t call_id, ByteView payload);
  uint64_t GetQueuedBytes() const { return output_.size() - output_offset_; }

  // Returns the oldest descriptor that the peer has passed, as ReceiveSome reports it.
  std::optional<FileDescriptor> TakeDescriptor();

 private:
  void HandleEvents(uint32_t events);
  Status ReadFrames();
  void WriteQueue();
  void SendReply(uint64_t call_id, ByteView reply, ReplyLease lease);

  EpollLoop& loop_;
  FileDescriptor socket_;
  std::optional<DescriptorWatch> watch_;  // Empty before the start and after Close.
  bool is_server_ = false;
  Dispatcher* dispatcher_ = nullptr;  // Of a server, until Close.
  FrameParser::FrameCallback on_frame_;
  CloseCallback on_close_;
  FrameParser parser_;
  std::vector<FileDescriptor> received_descriptors_;
  Bytes output_;
  size_t output_offset_ = 0;
  uint64_t written_bytes_ = 0;
  // Each is released when `written_bytes_` reaches the end of its reply.
  std::list<std::pair<uint64_t, ReplyLease>> reply_leases_;
};

}  // namespace rostrum
