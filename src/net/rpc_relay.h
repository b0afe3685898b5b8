// Connections to a node's data plane through a third node (docs/formats/wire.md).
#pragma once

#include <vector>

#include "net/connector.h"

namespace rostrum {

struct RelayedConnection {
  FileDescriptor socket;
  NodeId relay{};
};

// Returns the connection through the first of `relays` that reaches `node`. Requires a relay.
Task<Result<RelayedConnection>> ConnectThroughRelays(EpollLoop& loop, const Connector& connector,
                                                     NodeId node, std::vector<NodeId> relays,
                                                     TimePoint deadline);

// Serves an authenticated connection of Plane::kRelay until either side closes or stalls.
Task<> RelayConnection(EpollLoop& loop, const Connector& connector, FileDescriptor socket,
                       Duration acknowledgement_timeout);

}  // namespace rostrum
