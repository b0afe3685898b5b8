#include "node/stop_requests.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>

#include <array>

#include "base/errors.h"
#include "base/log.h"

namespace rostrum {

StopRequests::StopRequests(FileDescriptor signals)
    : signals_(std::move(signals)), request_count_(eventfd(0, EFD_CLOEXEC | EFD_SEMAPHORE)) {
  ROSTRUM_CHECK(request_count_.IsOpen());
}

void StopRequests::PushRequest(StopRequest request) {
  const std::lock_guard lock(mutex_);
  requests_.push_back(std::move(request));
  eventfd_write(request_count_.get(), 1);
}

StopRequest StopRequests::WaitForRequest() {
  std::array<pollfd, 2> sources = {
      {{signals_.get(), POLLIN, 0}, {request_count_.get(), POLLIN, 0}}};
  TEMP_FAILURE_RETRY(poll(sources.data(), sources.size(), -1));
  signalfd_siginfo signal{};
  if (read(signals_.get(), &signal, sizeof(signal)) > 0) {
    Log(LogLevel::kInfo, "received signal {} from pid {}", signal.ssi_signo, signal.ssi_pid);
    return {.cause = StopRequest::Cause::kShutdown};
  }

  eventfd_t count = 0;
  eventfd_read(request_count_.get(), &count);
  const std::lock_guard lock(mutex_);
  StopRequest request = std::move(requests_.front());
  requests_.pop_front();
  return request;
}

}  // namespace rostrum
