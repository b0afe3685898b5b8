#include <sys/socket.h>

#include <cerrno>
#include <utility>

#include "transfer/chunk_sender.h"

namespace rostrum {
namespace {

class ZeroCopySender final : public PageSender {
 public:
  // The reader's confirmation replaces the completion notifications, which only have to be removed.
  void EndRead(const FileDescriptor& socket) override {
    while (recv(socket.get(), nullptr, 0, MSG_ERRQUEUE) >= 0) {
    }
  }

 private:
  ssize_t SendPages(const FileDescriptor& socket, ByteView payload,
                    uint64_t /*arena_offset*/) override {
    if (!std::exchange(is_enabled_, true)) {
      const int value = 1;
      setsockopt(socket.get(), SOL_SOCKET, SO_ZEROCOPY, &value, sizeof(value));
    }
    const ssize_t size =
        send(socket.get(), payload.data(), payload.size(), MSG_ZEROCOPY | MSG_NOSIGNAL);
    if (size >= 0 || errno != ENOBUFS) return size;
    // The pinned pages have reached RLIMIT_MEMLOCK.
    return send(socket.get(), payload.data(), payload.size(), MSG_NOSIGNAL);
  }

  bool is_enabled_ = false;
};

}  // namespace

std::unique_ptr<ChunkSender> CreateZeroCopySender() { return std::make_unique<ZeroCopySender>(); }

}  // namespace rostrum
