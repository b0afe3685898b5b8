#include "net/channel_binding.h"

#include <netinet/in.h>
#include <sodium.h>
#include <sys/socket.h>

#include <span>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"

namespace rostrum {
namespace {

// Omits the IPv6 scope id, which differs between the hosts.
void AppendEndpoint(const sockaddr_storage& endpoint, Bytes& bytes) {
  const auto append = [&](const auto& address, in_port_t port) {
    for (const ByteView field :
         {ByteView(std::as_bytes(std::span(&address, 1))), std::as_bytes(std::span(&port, 1))})
      bytes.insert(bytes.end(), field.begin(), field.end());
  };
  if (endpoint.ss_family == AF_INET) {
    const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(endpoint);
    append(ipv4.sin_addr.s_addr, ipv4.sin_port);
  } else {
    const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(endpoint);
    append(ipv6.sin6_addr, ipv6.sin6_port);
  }
}

}  // namespace

Result<SpaceToken> DeriveConnectionKey(const SpaceToken& token, const FileDescriptor& socket,
                                       ConnectionSide side, Plane plane) {
  const auto read_endpoint = [&](auto system_call, sockaddr_storage& endpoint) {
    socklen_t size = sizeof(endpoint);
    return system_call(socket.get(), reinterpret_cast<sockaddr*>(&endpoint), &size) == 0;
  };
  sockaddr_storage server{};
  sockaddr_storage client{};
  if (!read_endpoint(getsockname, server) || !read_endpoint(getpeername, client))
    return Status(ErrorCode::kUnavailable, MakeSystemError("read the endpoints").message());
  if (server.ss_family == AF_UNIX) return token;  // Both sides have checked the peer's user.
  if (side == ConnectionSide::kClient) std::swap(server, client);

  Bytes endpoints;
  AppendEndpoint(server, endpoints);
  // An application in a container may connect through source NAT. A relay still fails, because it
  // cannot listen on the endpoint of the node that it relays to.
  if (plane != Plane::kSession && plane != Plane::kBulk) AppendEndpoint(client, endpoints);
  SpaceToken key;
  crypto_auth(reinterpret_cast<unsigned char*>(key.data()),
              reinterpret_cast<const unsigned char*>(endpoints.data()), endpoints.size(),
              reinterpret_cast<const unsigned char*>(token.data()));
  return key;
}

}  // namespace rostrum
