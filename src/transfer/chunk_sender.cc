#include "transfer/chunk_sender.h"

#include <sys/sendfile.h>
#include <sys/socket.h>

#include <cerrno>

#include "base/errors.h"

namespace rostrum {
namespace {

class CopySender final : public ChunkSender {
 public:
  Result<size_t> Send(const FileDescriptor& socket, SendBuffers& buffers,
                      uint64_t /*arena_end_offset*/) override {
    return SendSome(socket, buffers);
  }
};

class SendfileSender final : public PageSender {
 public:
  explicit SendfileSender(int arena_descriptor) : arena_descriptor_(arena_descriptor) {}

 private:
  ssize_t SendPages(const FileDescriptor& socket, ByteView payload,
                    uint64_t arena_offset) override {
    auto offset = static_cast<off_t>(arena_offset);
    return sendfile(socket.get(), arena_descriptor_, &offset, payload.size());
  }

  const int arena_descriptor_;
};

}  // namespace

std::unique_ptr<ChunkSender> ChunkSender::Create(SendMethod method, int arena_descriptor) {
  if (method == SendMethod::kCopy) return std::make_unique<CopySender>();
  if (method == SendMethod::kZeroCopy) return CreateZeroCopySender();
  return std::make_unique<SendfileSender>(arena_descriptor);
}

Result<size_t> PageSender::Send(const FileDescriptor& socket, SendBuffers& buffers,
                                uint64_t arena_end_offset) {
  const bool is_header = !buffers.header.empty();
  ByteView& bytes = is_header ? buffers.header : buffers.payload;
  const ssize_t size = is_header
                           ? send(socket.get(), bytes.data(), bytes.size(), MSG_MORE | MSG_NOSIGNAL)
                           : SendPages(socket, bytes, arena_end_offset - bytes.size());
  if (size < 0 && errno == EAGAIN) return 0;
  if (size < 0) return Status(ErrorCode::kUnavailable, MakeSystemError("send a chunk").message());
  bytes = bytes.subspan(size);
  return static_cast<size_t>(size);
}

}  // namespace rostrum
