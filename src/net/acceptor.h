#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "net/async_socket.h"
#include "protocol/message.h"

namespace rostrum {

// A peer that has not proved the token after this long is disconnected.
inline constexpr Duration kHandshakeTimeout = std::chrono::seconds(3);

// Accepts and authenticates the connections of one listening socket.
class Acceptor {
 public:
  enum class Transport { kTcp, kUnix };
  using ConnectionCallback = std::function<void(Plane plane, FileDescriptor socket)>;

  Acceptor(EpollLoop& loop, FileDescriptor listener, Transport transport, NodeId local_node,
           const SpaceToken& token, ConnectionCallback on_connection);

 private:
  Task<> AcceptConnections();
  Task<> Authenticate(FileDescriptor descriptor);

  AsyncSocket listener_;
  Transport transport_;
  NodeId local_node_;
  SpaceToken token_;
  ConnectionCallback on_connection_;
  uint64_t accepted_count_ = 0;
  std::map<uint64_t, int> pending_sockets_;  // In order of arrival.
  TaskGroup tasks_;
};

}  // namespace rostrum
