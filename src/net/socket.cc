#include "net/socket.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>

#include "base/errors.h"
#include "base/tuning.h"
#include "net/descriptor_budget.h"

namespace rostrum {
namespace {

// Frees the connections of a host that has vanished within 60 + 4 * 15 seconds.
constexpr int kKeepaliveIdleSeconds = 60;
constexpr int kKeepaliveIntervalSeconds = 15;
constexpr int kKeepaliveProbeCount = 4;

// Every kernel allows it to unprivileged users. BBR, a common default, paces with a timer per
// packet, which costs throughput at these rates (journal/bulk-transfer.md). Set
// ROSTRUM_HOST_CONGESTION_CONTROL=1 to keep a default that the site has tuned, such as DCTCP.
constexpr std::string_view kCongestionControl = "reno";

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = 0;

  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
};

struct alignas(cmsghdr) DescriptorControlBuffer {
  std::array<char, CMSG_SPACE(sizeof(int))> bytes{};
};

Status MakeSocketError(std::string_view operation) {
  return {ErrorCode::kUnavailable, MakeSystemError(operation).message()};
}

Result<SocketAddress> ParseEndpoint(const Endpoint& endpoint) {
  const addrinfo hints{.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  const std::string port = std::to_string(endpoint.port);
  addrinfo* parsed = nullptr;
  if (getaddrinfo(endpoint.address.c_str(), port.c_str(), &hints, &parsed) != 0) {
    return MakeError(ErrorCode::kUnavailable, "{:?} is not a numeric IP address", endpoint.address);
  }
  SocketAddress address{.size = parsed->ai_addrlen};
  std::memcpy(&address.storage, parsed->ai_addr, address.size);
  freeaddrinfo(parsed);
  return address;
}

SocketAddress MakeAbstractAddress(std::string_view name) {
  sockaddr_un unix_address{.sun_family = AF_UNIX};
  const size_t length = name.copy(&unix_address.sun_path[1], sizeof(unix_address.sun_path) - 1);
  SocketAddress address{.size =
                            static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + 1 + length)};
  std::memcpy(&address.storage, &unix_address, address.size);
  return address;
}

void SetOption(const FileDescriptor& socket, int level, int option, int value) {
  setsockopt(socket.get(), level, option, &value, sizeof(value));
}

// Accepted sockets inherit these options from the listener.
Result<FileDescriptor> CreateSocket(const SocketAddress& address) {
  const int family = address.storage.ss_family;
  FileDescriptor socket(::socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.IsOpen()) return MakeSocketError("create a socket");
  ROSTRUM_RETURN_IF_ERROR(ChargeDescriptor(socket, DescriptorUse::kOutgoingConnection));
  if (family == AF_UNIX) return socket;
  SetOption(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  SetOption(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  SetOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  SetOption(socket, IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
  if (GetTuningValue("ROSTRUM_HOST_CONGESTION_CONTROL", 0) != 0) return socket;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(),
             kCongestionControl.size());
  return socket;
}

tcp_info ReadTcpInfo(const FileDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

bool BindAndListen(const FileDescriptor& socket, SocketAddress address) {
  return bind(socket.get(), address.get(), address.size) == 0 &&
         listen(socket.get(), SOMAXCONN) == 0;
}

Result<size_t> InterpretReceiveResult(ssize_t result) {
  if (result > 0) return static_cast<size_t>(result);
  if (result == 0) return Status(ErrorCode::kUnavailable, "the peer closed the connection");
  if (errno == EAGAIN) return 0;
  return MakeSocketError("receive");
}

}  // namespace

void RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

std::string FormatEndpoint(const Endpoint& endpoint) {
  const bool is_ipv6 = endpoint.address.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", endpoint.address, endpoint.port)
                 : fmt::format("{}:{}", endpoint.address, endpoint.port);
}

Result<FileDescriptor> ListenOnTcp(Endpoint& endpoint) {
  Result<SocketAddress> address = ParseEndpoint(endpoint);
  ROSTRUM_RETURN_IF_ERROR(address);
  Result<FileDescriptor> socket = CreateSocket(*address);
  ROSTRUM_RETURN_IF_ERROR(socket);
  SetOption(*socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (!BindAndListen(*socket, *address) ||
      getsockname(socket->get(), address->get(), &address->size) != 0) {
    return MakeSystemError(fmt::format("listen on {}", FormatEndpoint(endpoint)));
  }
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  endpoint.port = ntohs(reinterpret_cast<const sockaddr_in*>(address->get())->sin_port);
  return socket;
}

Result<FileDescriptor> ListenOnAbstractSocket(std::string_view name) {
  const SocketAddress address = MakeAbstractAddress(name);
  Result<FileDescriptor> socket = CreateSocket(address);
  ROSTRUM_RETURN_IF_ERROR(socket);
  if (!BindAndListen(*socket, address)) return MakeSystemError(fmt::format("listen on @{}", name));
  return socket;
}

Result<FileDescriptor> StartTcpConnection(const Endpoint& endpoint,
                                          const std::string& source_address, int* connect_errno) {
  Result<SocketAddress> address = ParseEndpoint(endpoint);
  ROSTRUM_RETURN_IF_ERROR(address);
  Result<FileDescriptor> socket = CreateSocket(*address);
  ROSTRUM_RETURN_IF_ERROR(socket);
  if (!source_address.empty()) {
    Result<SocketAddress> source = ParseEndpoint({.address = source_address});
    ROSTRUM_RETURN_IF_ERROR(source);
    // Without this option, bind reserves a port that no connection to another peer can share.
    SetOption(*socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    if (bind(socket->get(), source->get(), source->size) != 0) {
      return MakeSocketError(fmt::format("bind to {}", source_address));
    }
  }
  if (connect(socket->get(), address->get(), address->size) != 0 && errno != EINPROGRESS) {
    if (connect_errno != nullptr) *connect_errno = errno;
    return MakeSocketError("connect");
  }
  return socket;
}

Result<FileDescriptor> ConnectToAbstractSocket(std::string_view name) {
  SocketAddress address = MakeAbstractAddress(name);
  Result<FileDescriptor> socket = CreateSocket(address);
  ROSTRUM_RETURN_IF_ERROR(socket);
  if (connect(socket->get(), address.get(), address.size) == 0) return socket;
  if (errno == EAGAIN) return Status(ErrorCode::kBackpressure, "the listen backlog is full");
  return MakeSocketError("connect");
}

void SetAcknowledgementTimeout(const FileDescriptor& socket, Duration timeout) {
  SetOption(socket, IPPROTO_TCP, TCP_USER_TIMEOUT,
            static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count()));
}

void SetReceiveLowWatermark(const FileDescriptor& socket, size_t byte_count) {
  SetOption(socket, SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(byte_count));
}

void LimitReceiveWindow(const FileDescriptor& socket, uint64_t byte_count) {
  SetOption(socket, IPPROTO_TCP, TCP_WINDOW_CLAMP, static_cast<int>(byte_count));
}

TcpPath GetTcpPath(const FileDescriptor& socket) {
  const tcp_info info = ReadTcpInfo(socket);
  return {std::chrono::microseconds(info.tcpi_min_rtt), info.tcpi_advmss, info.tcpi_rcv_ooopack};
}

Duration GetTimeSinceLastReceive(const FileDescriptor& socket) {
  return std::chrono::milliseconds(ReadTcpInfo(socket).tcpi_last_data_recv);
}

Endpoint GetPeerEndpoint(const FileDescriptor& socket) {
  SocketAddress address{.size = sizeof(sockaddr_storage)};
  std::array<char, NI_MAXHOST> text{};
  if (getpeername(socket.get(), address.get(), &address.size) != 0 ||
      getnameinfo(address.get(), address.size, text.data(), text.size(), nullptr, 0,
                  NI_NUMERICHOST) != 0) {
    return {};
  }
  return {text.data(), ntohs(reinterpret_cast<const sockaddr_in*>(address.get())->sin_port)};
}

Duration GetUnansweredTime(const FileDescriptor& socket) {
  constexpr uint8_t kMinUnansweredCount = 3;
  const tcp_info info = ReadTcpInfo(socket);
  if (std::max(info.tcpi_probes, info.tcpi_retransmits) < kMinUnansweredCount) return {};
  return std::chrono::milliseconds(std::min(info.tcpi_last_data_recv, info.tcpi_last_ack_recv));
}

void SetKeepaliveInterval(const FileDescriptor& socket, std::chrono::seconds interval) {
  constexpr int kProbeCount = 120;
  SetOption(socket, IPPROTO_TCP, TCP_KEEPCNT, kProbeCount);
  SetOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, static_cast<int>(interval.count()));
  SetOption(socket, IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(interval.count()));
}

uint64_t GetSendQueueBytes(const FileDescriptor& socket) {
  int byte_count = 0;
  ioctl(socket.get(), SIOCOUTQ, &byte_count);
  return byte_count;
}

Status CheckPeerUser(const FileDescriptor& socket) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  if (getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) {
    return MakeSocketError("read the peer's credentials");
  }
  if (peer.uid == geteuid()) return {};
  return MakeError(ErrorCode::kPermissionDenied, "the peer has uid {}, and this process has uid {}",
                   peer.uid, geteuid());
}

Result<size_t> SendSome(const FileDescriptor& socket, SendBuffers& buffers) {
  std::array<iovec, 2> parts = {
      iovec{const_cast<std::byte*>(buffers.header.data()), buffers.header.size()},
      iovec{const_cast<std::byte*>(buffers.payload.data()), buffers.payload.size()}};
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  const ssize_t result = sendmsg(socket.get(), &message, MSG_NOSIGNAL);
  if (result < 0 && errno != EAGAIN) return MakeSocketError("send");
  const size_t sent_size = std::max<ssize_t>(result, 0);
  const size_t sent_header_size = std::min(sent_size, buffers.header.size());
  buffers.header = buffers.header.subspan(sent_header_size);
  buffers.payload = buffers.payload.subspan(sent_size - sent_header_size);
  return sent_size;
}

Result<size_t> ReceiveSome(const FileDescriptor& socket, MutableByteView buffer) {
  return InterpretReceiveResult(recv(socket.get(), buffer.data(), buffer.size(), 0));
}

Result<size_t> ReceiveSome(const FileDescriptor& socket, MutableByteView buffer,
                           std::optional<FileDescriptor>& descriptor) {
  iovec part{buffer.data(), buffer.size()};
  DescriptorControlBuffer control;
  // CMSG_SPACE would have room for a second descriptor, which would leak.
  msghdr message{.msg_iov = &part,
                 .msg_iovlen = 1,
                 .msg_control = &control,
                 .msg_controllen = CMSG_LEN(sizeof(int))};
  const ssize_t result = recvmsg(socket.get(), &message, MSG_CMSG_CLOEXEC);
  if (result <= 0) return InterpretReceiveResult(result);
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message)) {
    int received = -1;
    std::memcpy(&received, CMSG_DATA(header), sizeof(received));
    descriptor.emplace(received);
  } else if ((message.msg_flags & MSG_CTRUNC) != 0) {
    descriptor.emplace();
  }
  return static_cast<size_t>(result);
}

Status SendDescriptor(const FileDescriptor& socket, int descriptor) {
  std::byte marker{};
  iovec part{&marker, 1};
  DescriptorControlBuffer control;
  msghdr message{.msg_iov = &part, .msg_iovlen = 1};
  if (descriptor >= 0) {
    message.msg_control = &control;
    message.msg_controllen = sizeof(control);
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(sizeof(descriptor));
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), &descriptor, sizeof(descriptor));
  }
  return sendmsg(socket.get(), &message, MSG_NOSIGNAL) == 1 ? Status() : MakeSocketError("send");
}

}  // namespace rostrum
