#include "net/blocking_io.h"

#include <poll.h>

#include "base/clock.h"
#include "base/errors.h"

namespace rostrum {
namespace {

constexpr std::chrono::milliseconds kStallCheckInterval(50);

// On a slow link, bytes can arrive so often that WaitForSocket never evaluates the check.
Status CheckIfDue(const StallCheck& check_stall, TimePoint& due_time) {
  const TimePoint now = Clock::now();
  if (now < due_time) return {};
  due_time = now + kStallCheckInterval;
  return check_stall(Duration::zero());
}

}  // namespace

Status WaitForSocket(const FileDescriptor& socket, int16_t events, const StallCheck& check_stall) {
  const TimePoint start_time = Clock::now();
  pollfd request{.fd = socket.get(), .events = events};
  while (poll(&request, 1, kStallCheckInterval.count()) <= 0) {
    ROSTRUM_RETURN_IF_ERROR(check_stall(Clock::now() - start_time));
  }
  return {};
}

Status SendBlocking(const FileDescriptor& socket, SendBuffers buffers,
                    const StallCheck& check_stall) {
  TimePoint check_time = Clock::now() + kStallCheckInterval;
  while (!buffers.IsEmpty()) {
    const Result<size_t> size = SendSome(socket, buffers);
    ROSTRUM_RETURN_IF_ERROR(size);
    if (*size > 0) continue;
    ROSTRUM_RETURN_IF_ERROR(CheckIfDue(check_stall, check_time));
    ROSTRUM_RETURN_IF_ERROR(WaitForSocket(socket, POLLOUT, check_stall));
  }
  return {};
}

Status ReceiveBlocking(const FileDescriptor& socket, MutableByteView buffer,
                       const StallCheck& check_stall, const std::function<void()>& on_receive) {
  TimePoint check_time = Clock::now() + kStallCheckInterval;
  while (!buffer.empty()) {
    const Result<size_t> size = ReceiveSome(socket, buffer);
    ROSTRUM_RETURN_IF_ERROR(size);
    if (*size == 0) {
      ROSTRUM_RETURN_IF_ERROR(CheckIfDue(check_stall, check_time));
      ROSTRUM_RETURN_IF_ERROR(WaitForSocket(socket, POLLIN, check_stall));
    } else if (on_receive) {
      on_receive();
    }
    buffer = buffer.subspan(*size);
  }
  return {};
}

}  // namespace rostrum
