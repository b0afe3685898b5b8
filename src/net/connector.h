#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>
#include <optional>
#include <string>

#include "base/task.h"
#include "net/epoll_loop.h"
#include "protocol/contact.h"
#include "protocol/message.h"

namespace rostrum {

// Knows the addresses of the other nodes, and opens authenticated connections to them. Thread-safe.
class Connector {
 public:
  struct Connection {
    FileDescriptor socket;
    NodeId node{};
  };

  // Connections leave from `source_address`. `connect_timeout` limits TCP's own handshake.
  Connector(const SpaceToken& token, std::string source_address, Duration connect_timeout)
      : token_(token),
        source_address_(std::move(source_address)),
        connect_timeout_(connect_timeout) {}

  // Returns true if `node` had another endpoint before.
  bool SetEndpoint(NodeId node, const Endpoint& endpoint);

  // Every failure is kUnavailable.
  Task<Result<FileDescriptor>> ConnectToNode(EpollLoop& loop, NodeId node, Plane plane,
                                             TimePoint deadline) const;
  Task<Result<Connection>> ConnectToEndpoint(EpollLoop& loop, Endpoint endpoint, Plane plane,
                                             std::optional<NodeId> expected_node,
                                             TimePoint deadline) const;

 private:
  std::optional<Endpoint> FindEndpoint(NodeId node) const;

  const SpaceToken token_;
  const std::string source_address_;
  const Duration connect_timeout_;
  mutable std::mutex mutex_;
  boost::unordered_flat_map<NodeId, Endpoint> endpoints_;
};

}  // namespace rostrum
