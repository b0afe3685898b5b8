#include "launch/run/host_probe.h"

#include <poll.h>
#include <sys/socket.h>

#include <cerrno>
#include <chrono>
#include <map>
#include <set>

#include "base/clock.h"
#include "net/socket.h"

namespace rostrum {
namespace {

// Nothing listens on the port of a client, so a running host refuses the connection.
bool AwaitAnswer(const FileDescriptor& socket, TimePoint deadline) {
  pollfd events{.fd = socket.get(), .events = POLLOUT};
  int ready_count = 0;
  do {
    const Duration timeout = GetRemainingTime(Clock::now(), deadline);
    ready_count = poll(&events, 1, static_cast<int>(timeout / std::chrono::milliseconds(1)));
  } while (ready_count < 0 && errno == EINTR);
  int error = 0;
  socklen_t size = sizeof(error);
  return ready_count == 1 && getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size) == 0 &&
         (error == 0 || error == ECONNREFUSED);
}

}  // namespace

std::vector<std::string> FindUnreachableHosts(const std::vector<SilentWriter>& writers,
                                              Duration timeout) {
  const TimePoint deadline = AddTimeout(Clock::now(), timeout);
  std::map<std::string, Result<FileDescriptor>> sockets;  // By address.
  for (const SilentWriter& writer : writers) {
    if (!sockets.contains(writer.address))
      sockets.emplace(writer.address, StartTcpConnection({writer.address, writer.port}, ""));
  }
  std::erase_if(sockets, [deadline](const auto& entry) {
    return entry.second.ok() && AwaitAnswer(*entry.second, deadline);
  });
  std::set<std::string> hosts;
  for (const SilentWriter& writer : writers) {
    if (sockets.contains(writer.address)) hosts.insert(writer.host);
  }
  return {hosts.begin(), hosts.end()};
}

}  // namespace rostrum
