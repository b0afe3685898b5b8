#include "net/handshake.h"

#include <sodium.h>

#include <algorithm>

#include "base/errors.h"
#include "net/socket.h"

namespace rostrum {
namespace {

// Part of each proof, so that one side's proof cannot be reflected as the other's.
enum class Role : uint64_t { kServer = 1, kClient = 2 };

struct Transcript {
  Role role{};
  ClientHello client;
  NodeId server_node{};
  HandshakeNonce server_nonce{};
};

static_assert(sizeof(SpaceToken) == crypto_auth_KEYBYTES);
static_assert(sizeof(HandshakeProof) == crypto_auth_BYTES);

HandshakeNonce GenerateNonce() {
  // Only once, because sodium_init takes a lock that a forked child could inherit locked.
  static const bool kIsInitialized = sodium_init() >= 0;
  ROSTRUM_CHECK(kIsInitialized);
  HandshakeNonce nonce;
  randombytes_buf(nonce.data(), nonce.size());
  return nonce;
}

HandshakeProof ComputeProof(const SpaceToken& token, Role role, const ClientHello& client,
                            const ServerHello& server) {
  const Transcript transcript{role, client, server.node, server.nonce};
  HandshakeProof proof;
  crypto_auth(reinterpret_cast<unsigned char*>(proof.data()),
              reinterpret_cast<const unsigned char*>(&transcript), sizeof(transcript),
              reinterpret_cast<const unsigned char*>(token.data()));
  return proof;
}

Status VerifyPeer(const SpaceToken& token, Role role, const ClientHello& client,
                  const ServerHello& server, const HandshakeProof& proof) {
  // First, because a stale contact address may now belong to a node of another space.
  if (client.expected_node != NodeId{} && client.expected_node != server.node) {
    return {ErrorCode::kUnavailable, "another node listens at this address"};
  }
  const HandshakeProof expected = ComputeProof(token, role, client, server);
  if (sodium_memcmp(expected.data(), proof.data(), proof.size()) != 0) {
    return {ErrorCode::kPermissionDenied,
            "the peer's token differs from this space's token, or a proxy relays the connection"};
  }
  return {};
}

}  // namespace

Status CheckPreamble(ByteView received) {
  HandshakePreamble preamble;
  std::copy_n(received.begin(), std::min(received.size(), sizeof(preamble)),
              ViewMutableBytes(preamble).begin());
  if (preamble.magic != HandshakePreamble().magic) {
    return {ErrorCode::kUnavailable, "the peer does not use the Rostrum protocol"};
  }
  if (preamble.format_version != kWireFormatVersion) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the peer uses wire format version {}, and this build uses version {}",
                     preamble.format_version, kWireFormatVersion);
  }
  return {};
}

ClientHello MakeClientHello(Plane plane, std::optional<NodeId> expected_node) {
  return {
      .expected_node = expected_node.value_or(NodeId{}), .plane = plane, .nonce = GenerateNonce()};
}

ServerHello MakeServerHello(const SpaceToken& token, const ClientHello& client, NodeId local_node) {
  ServerHello server{.node = local_node, .nonce = GenerateNonce()};
  server.proof = ComputeProof(token, Role::kServer, client, server);
  return server;
}

Result<HandshakeProof> VerifyServer(const SpaceToken& token, const ClientHello& client,
                                    const ServerHello& server) {
  ROSTRUM_RETURN_IF_ERROR(VerifyPeer(token, Role::kServer, client, server, server.proof));
  return ComputeProof(token, Role::kClient, client, server);
}

Status VerifyClient(const SpaceToken& token, const ClientHello& client, const ServerHello& server,
                    const HandshakeProof& proof) {
  ROSTRUM_RETURN_IF_ERROR(VerifyPeer(token, Role::kClient, client, server, proof));
  if (client.plane > Plane::kRelay) {
    return MakeError(ErrorCode::kInvalidArgument, "unknown plane {}", ToInteger(client.plane));
  }
  return {};
}

}  // namespace rostrum
