#include "net/async_socket.h"

#include <sys/epoll.h>

#include "base/errors.h"

namespace rostrum {

AsyncSocket::AsyncSocket(EpollLoop& loop, FileDescriptor descriptor)
    : loop_(loop), descriptor_(std::move(descriptor)), readable_(loop), writable_(loop) {
  watch_.emplace(loop, descriptor_.get(), EPOLLIN | EPOLLOUT | EPOLLET, [this](uint32_t events) {
    if ((events & ~EPOLLOUT) != 0) readable_.NotifyAll();
    if ((events & ~EPOLLIN) != 0) writable_.NotifyAll();
  });
}

FileDescriptor AsyncSocket::Release() {
  watch_.reset();
  return std::move(descriptor_);
}

Task<Result<size_t>> AsyncSocket::Receive(MutableByteView buffer, TimePoint deadline) {
  bool may_wait = true;
  while (true) {
    Result<size_t> size = ReceiveSome(descriptor_, buffer);
    if (!size.ok() || *size > 0 || !may_wait) co_return size;
    may_wait = co_await WaitUntilReadable(deadline);
  }
}

Task<Status> AsyncSocket::ReceiveAll(MutableByteView buffer, TimePoint deadline) {
  while (!buffer.empty()) {
    const Result<size_t> size = co_await Receive(buffer, deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(size);
    if (*size == 0) co_return Status(ErrorCode::kUnavailable, "receive timed out");
    buffer = buffer.subspan(*size);
  }
  co_return Status();
}

Task<Status> AsyncSocket::SendAll(ByteView header, ByteView payload, TimePoint deadline) {
  SendBuffers buffers{header, payload};
  bool may_wait = true;
  while (!buffers.IsEmpty()) {
    const Result<size_t> size = SendSome(descriptor_, buffers);
    ROSTRUM_CO_RETURN_IF_ERROR(size);
    if (*size > 0) continue;
    if (!may_wait) co_return Status(ErrorCode::kUnavailable, "send timed out");
    may_wait = co_await WaitUntilWritable(deadline);
  }
  co_return Status();
}

Task<Status> ForwardBytes(AsyncSocket& source, AsyncSocket& destination, Duration stall_timeout) {
  constexpr size_t kBufferBytes = 16 * kKiB;
  EpollLoop& loop = source.loop();
  Bytes buffer(kBufferBytes);
  while (true) {
    const Result<size_t> size = co_await source.Receive(buffer, kNoDeadline);
    ROSTRUM_CO_RETURN_IF_ERROR(size);
    ROSTRUM_CO_RETURN_IF_ERROR(co_await destination.SendAll(ByteView(buffer).first(*size),
                                                            loop.MakeDeadline(stall_timeout)));
    co_await Sleep(loop, Duration::zero());  // The loop's connections alternate.
  }
}

}  // namespace rostrum
