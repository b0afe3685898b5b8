#include "net/async_handshake.h"

#include "base/errors.h"
#include "net/channel_binding.h"
#include "net/handshake.h"

namespace rostrum {
namespace {

// Fails at the first byte that is not part of a valid preamble.
Task<Status> ReceiveHello(AsyncSocket& socket, MutableByteView hello, TimePoint deadline) {
  for (size_t offset = 0; offset < hello.size();) {
    const Result<size_t> size = co_await socket.Receive(hello.subspan(offset), deadline);
    ROSTRUM_CO_RETURN_IF_ERROR(size);
    if (*size == 0) co_return Status(ErrorCode::kUnavailable, "handshake timed out");
    offset += *size;
    ROSTRUM_CO_RETURN_IF_ERROR(CheckPreamble(hello.first(offset)));
  }
  co_return Status();
}

}  // namespace

Task<Result<NodeId>> RunClientHandshake(AsyncSocket& socket, SpaceToken token, Plane plane,
                                        std::optional<NodeId> expected_node,
                                        TimePoint connect_deadline, TimePoint deadline) {
  const ClientHello client = MakeClientHello(plane, expected_node);
  ROSTRUM_CO_RETURN_IF_ERROR(co_await socket.SendAll(ViewBytes(client), connect_deadline));
  ServerHello server;
  ROSTRUM_CO_RETURN_IF_ERROR(co_await ReceiveHello(socket, ViewMutableBytes(server), deadline));
  const auto key = DeriveConnectionKey(token, socket.descriptor(), ConnectionSide::kClient, plane);
  ROSTRUM_CO_RETURN_IF_ERROR(key);
  const Result<HandshakeProof> proof = VerifyServer(*key, client, server);
  ROSTRUM_CO_RETURN_IF_ERROR(proof);
  ROSTRUM_CO_RETURN_IF_ERROR(co_await socket.SendAll(ViewBytes(*proof), deadline));
  co_return server.node;
}

Task<Result<Plane>> RunServerHandshake(AsyncSocket& socket, SpaceToken token, NodeId local_node,
                                       TimePoint deadline) {
  ClientHello client;
  const Status status = co_await ReceiveHello(socket, ViewMutableBytes(client), deadline);
  if (status.code() == ErrorCode::kInvalidArgument) {
    // Lets the client name both format versions in its error.
    const HandshakePreamble preamble;
    ROSTRUM_CO_RETURN_IF_ERROR(co_await socket.SendAll(ViewBytes(preamble), deadline));
  }
  ROSTRUM_CO_RETURN_IF_ERROR(status);
  const auto key =
      DeriveConnectionKey(token, socket.descriptor(), ConnectionSide::kServer, client.plane);
  ROSTRUM_CO_RETURN_IF_ERROR(key);
  const ServerHello server = MakeServerHello(*key, client, local_node);
  ROSTRUM_CO_RETURN_IF_ERROR(co_await socket.SendAll(ViewBytes(server), deadline));
  HandshakeProof proof{};
  ROSTRUM_CO_RETURN_IF_ERROR(co_await socket.ReceiveAll(ViewMutableBytes(proof), deadline));
  ROSTRUM_CO_RETURN_IF_ERROR(VerifyClient(*key, client, server, proof));
  co_return client.plane;
}

}  // namespace rostrum
