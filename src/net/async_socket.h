#pragma once

#include <optional>

#include "base/notifier.h"
#include "net/epoll_loop.h"
#include "net/socket.h"

namespace rostrum {

// A non-blocking socket for the coroutines of one EpollLoop. A timeout is kUnavailable.
class AsyncSocket {
 public:
  AsyncSocket(EpollLoop& loop, FileDescriptor descriptor);

  EpollLoop& loop() const { return loop_; }
  const FileDescriptor& descriptor() const { return descriptor_; }
  // Detaches the socket from the loop, so that another thread can take it.
  FileDescriptor Release();

  // These are edge-triggered: wait only after a system call has found the socket not ready.
  Notifier::Waiter WaitUntilReadable(TimePoint deadline) { return readable_.Wait(deadline); }
  Notifier::Waiter WaitUntilWritable(TimePoint deadline) { return writable_.Wait(deadline); }

  // Returns the number of bytes received, which is 0 at `deadline`. It reads once more after the
  // deadline, so a pause of this process is not mistaken for silence of the peer.
  Task<Result<size_t>> Receive(MutableByteView buffer, TimePoint deadline);
  Task<Status> ReceiveAll(MutableByteView buffer, TimePoint deadline);
  Task<Status> SendAll(ByteView header, ByteView payload, TimePoint deadline);
  Task<Status> SendAll(ByteView data, TimePoint deadline) { return SendAll(data, {}, deadline); }

 private:
  EpollLoop& loop_;
  FileDescriptor descriptor_;
  Notifier readable_;
  Notifier writable_;
  std::optional<DescriptorWatch> watch_;
};

// Sends what `source` receives to `destination`, until one fails or a send takes `stall_timeout`.
Task<Status> ForwardBytes(AsyncSocket& source, AsyncSocket& destination, Duration stall_timeout);

}  // namespace rostrum
