#include "net/blocking_io.h"

#include <poll.h>

#include "base/clock.h"
#include "base/errors.h"

namespace rostrum {

Status WaitForSocket(const FileDescriptor& socket, int16_t events, const StallCheck& check_stall) {
  constexpr int kCheckIntervalMilliseconds = 50;
  const TimePoint start_time = Clock::now();
  pollfd request{.fd = socket.get(), .events = events};
  while (poll(&request, 1, kCheckIntervalMilliseconds) <= 0) {
    ROSTRUM_RETURN_IF_ERROR(check_stall(Clock::now() - start_time));
  }
  return {};
}

Status SendBlocking(const FileDescriptor& socket, SendBuffers buffers,
                    const StallCheck& check_stall) {
  while (!buffers.IsEmpty()) {
    const Result<size_t> size = SendSome(socket, buffers);
    ROSTRUM_RETURN_IF_ERROR(size);
    if (*size == 0) ROSTRUM_RETURN_IF_ERROR(WaitForSocket(socket, POLLOUT, check_stall));
  }
  return {};
}

Status ReceiveBlocking(const FileDescriptor& socket, MutableByteView buffer,
                       const StallCheck& check_stall, const std::function<void()>& on_receive) {
  while (!buffer.empty()) {
    const Result<size_t> size = ReceiveSome(socket, buffer);
    ROSTRUM_RETURN_IF_ERROR(size);
    if (*size == 0) ROSTRUM_RETURN_IF_ERROR(WaitForSocket(socket, POLLIN, check_stall));
    if (*size > 0 && on_receive) on_receive();
    buffer = buffer.subspan(*size);
  }
  return {};
}

}  // namespace rostrum
