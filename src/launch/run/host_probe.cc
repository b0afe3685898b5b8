#include "launch/run/host_probe.h"

#include <linux/errqueue.h>
#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <chrono>
#include <map>
#include <optional>
#include <set>

#include "base/clock.h"
#include "net/socket.h"

namespace rostrum {
namespace {

// Returns the sender's address if the connection attempt of `socket` has received an ICMP error.
// Linux queues that error also without IP_RECVERR.
std::optional<std::string> ReadIcmpSender(const FileDescriptor& socket) {
  alignas(cmsghdr) std::array<char, 512> control{};
  msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
  if (recvmsg(socket.get(), &message, MSG_ERRQUEUE | MSG_DONTWAIT) < 0) return std::nullopt;
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr;
       header = CMSG_NXTHDR(&message, header)) {
    const bool is_error = (header->cmsg_level == IPPROTO_IP && header->cmsg_type == IP_RECVERR) ||
                          (header->cmsg_level == IPPROTO_IPV6 && header->cmsg_type == IPV6_RECVERR);
    if (!is_error) continue;
    auto* error = reinterpret_cast<sock_extended_err*>(CMSG_DATA(header));
    std::array<char, NI_MAXHOST> address{};
    if (getnameinfo(SO_EE_OFFENDER(error), header->cmsg_len - CMSG_LEN(sizeof(*error)),
                    address.data(), address.size(), nullptr, 0, NI_NUMERICHOST) == 0) {
      return address.data();
    }
  }
  return std::nullopt;
}

// Nothing listens on the port of a client, so a running host refuses the connection, with a reset
// or with an ICMP error from `address`. An ICMP error from another address is no answer.
bool AwaitAnswer(const FileDescriptor& socket, const std::string& address, TimePoint deadline) {
  pollfd events{.fd = socket.get(), .events = POLLOUT};
  int ready_count = 0;
  do {
    const Duration timeout = GetRemainingTime(Clock::now(), deadline);
    ready_count = poll(&events, 1, static_cast<int>(timeout / std::chrono::milliseconds(1)));
  } while (ready_count < 0 && errno == EINTR);
  int error = 0;
  socklen_t size = sizeof(error);
  if (ready_count != 1 || getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size) != 0)
    return false;
  if (const std::optional<std::string> sender = ReadIcmpSender(socket)) return *sender == address;
  return error == 0 || error == ECONNREFUSED;
}

// True if the routing table or the firewall of this host has refused the destination. A blackhole
// route gives EINVAL. Other errors, such as a lack of descriptors or ports, say nothing about it.
bool IsRoutingError(int connect_errno) {
  return connect_errno == ENETUNREACH || connect_errno == EHOSTUNREACH || connect_errno == EACCES ||
         connect_errno == EPERM || connect_errno == EINVAL;
}

}  // namespace

std::vector<std::string> FindUnreachableHosts(const std::vector<SilentWriter>& writers,
                                              Duration timeout) {
  const TimePoint deadline = AddTimeout(Clock::now(), timeout);
  std::map<std::string, Result<FileDescriptor>> sockets;  // By address.
  for (const SilentWriter& writer : writers) {
    if (sockets.contains(writer.address)) continue;
    int connect_errno = 0;
    Result<FileDescriptor> socket =
        StartTcpConnection({writer.address, writer.port}, "", &connect_errno);
    if (socket.ok() || IsRoutingError(connect_errno))
      sockets.emplace(writer.address, std::move(socket));
  }
  std::erase_if(sockets, [deadline](const auto& entry) {
    return entry.second.ok() && AwaitAnswer(*entry.second, entry.first, deadline);
  });
  std::set<std::string> hosts;
  for (const SilentWriter& writer : writers) {
    if (sockets.contains(writer.address)) hosts.insert(writer.host);
  }
  return {hosts.begin(), hosts.end()};
}

}  // namespace rostrum
