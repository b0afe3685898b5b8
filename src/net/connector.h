#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/task.h"
#include "net/epoll_loop.h"
#include "protocol/contact.h"
#include "protocol/message.h"

namespace rostrum {

struct NodeConnectOptions {
  // Connects that adapter of this node to that of the peer. Without it, any that answers is used.
  std::optional<uint8_t> adapter_index;
  // If not null, it is set once the peer's kernel has answered.
  bool* has_host_answered = nullptr;
};

// Knows the addresses of the other nodes, and opens authenticated connections to them. Thread-safe.
class Connector {
 public:
  struct Connection {
    FileDescriptor socket;
    NodeId node{};
    size_t adapter_index = 0;
  };

  // Connections leave from `source_addresses`, one for each adapter. `connect_timeout` limits TCP's
  // own handshake.
  Connector(const SpaceToken& token, std::vector<std::string> source_addresses,
            Duration connect_timeout)
      : token_(token),
        source_addresses_(std::move(source_addresses)),
        connect_timeout_(connect_timeout) {}

  // Returns true if `node` had another endpoint before.
  bool SetEndpoint(NodeId node, const Endpoint& endpoint);
  // Returns how many adapters both this node and `node` have: at least 1.
  size_t CountSharedAdapters(NodeId node) const;

  // Every failure is kUnavailable.
  Task<Result<FileDescriptor>> ConnectToNode(EpollLoop& loop, NodeId node, Plane plane,
                                             TimePoint deadline,
                                             NodeConnectOptions options = {}) const;
  Task<Result<Connection>> ConnectToEndpoint(EpollLoop& loop, Endpoint endpoint, Plane plane,
                                             TimePoint deadline) const;

 private:
  struct Peer {
    Endpoint endpoint;
    size_t first_adapter_index = 0;  // The one that last answered first.
  };

  struct Request {
    Peer peer;
    Plane plane{};
    std::optional<NodeId> expected_node;
    TimePoint deadline;
    NodeConnectOptions options;
  };

  std::optional<Peer> FindPeer(NodeId node) const;
  Task<Result<Connection>> Connect(EpollLoop& loop, const Request& request) const;
  Task<Result<Connection>> ConnectOnAdapter(EpollLoop& loop, const Request& request,
                                            size_t adapter_index) const;

  const SpaceToken token_;
  const std::vector<std::string> source_addresses_;
  const Duration connect_timeout_;
  mutable std::mutex mutex_;
  mutable boost::unordered_flat_map<NodeId, Peer> peers_;
};

}  // namespace rostrum
