// Performs the handshake of net/handshake.h on an event loop.
#pragma once

#include <optional>

#include "net/async_socket.h"
#include "protocol/contact.h"
#include "protocol/message.h"

namespace rostrum {

// Returns the id of the server. The TCP connection must be established by `connect_deadline`.
Task<Result<NodeId>> RunClientHandshake(AsyncSocket& socket, SpaceToken token, Plane plane,
                                        std::optional<NodeId> expected_node,
                                        TimePoint connect_deadline, TimePoint deadline);

// Returns the plane that the client asked for.
Task<Result<Plane>> RunServerHandshake(AsyncSocket& socket, SpaceToken token, NodeId local_node,
                                       TimePoint deadline);

}  // namespace rostrum
