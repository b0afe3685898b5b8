#pragma once

#include <cstdint>
#include <memory>

#include "net/socket.h"

namespace rostrum {

// How chunks in the arena reach a socket; journal/send-path.md compares the methods. The values are
// those of ROSTRUM_SEND_METHOD.
enum class SendMethod : uint8_t {
  // The kernel copies the bytes. Off because the copy costs a quarter of the peak rate; use it if a
  // network driver handles page fragments badly.
  kCopy = 0,
  kSendfile = 1,
  // MSG_ZEROCOPY. Off because it pins each page and still copies on a loopback or veth route; try
  // it where sendfile is slow, such as in a sandbox.
  kZeroCopy = 2,
};

// Sends the chunks of one read. Except with kCopy, the kernel references their memory until the
// reader has received them.
class ChunkSender {
 public:
  static std::unique_ptr<ChunkSender> Create(SendMethod method, int arena_descriptor);
  virtual ~ChunkSender() = default;

  // Like SendSome. `buffers.payload` ends at `arena_end_offset` in the arena.
  virtual Result<size_t> Send(const FileDescriptor& socket, SendBuffers& buffers,
                              uint64_t arena_end_offset) = 0;
  // Called once the reader has received every chunk.
  virtual void EndRead(const FileDescriptor& /*socket*/) {}
};

// A sender that passes references to the payload's pages to the kernel.
class PageSender : public ChunkSender {
 public:
  Result<size_t> Send(const FileDescriptor& socket, SendBuffers& buffers,
                      uint64_t arena_end_offset) final;

 private:
  // Returns the result of the system call.
  virtual ssize_t SendPages(const FileDescriptor& socket, ByteView payload,
                            uint64_t arena_offset) = 0;
};

std::unique_ptr<ChunkSender> CreateZeroCopySender();

}  // namespace rostrum
