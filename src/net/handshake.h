// The three fixed-size messages that start every connection (docs/formats/wire.md). Each side
// proves that it has the space's token, without revealing it. These functions do no I/O.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "protocol/contact.h"
#include "protocol/message.h"
#include "rostrum/status.h"

namespace rostrum {

inline constexpr uint32_t kWireFormatVersion = 5;

using HandshakeNonce = std::array<std::byte, 24>;
using HandshakeProof = std::array<std::byte, 32>;

// The only bytes that every format version has in common.
struct HandshakePreamble {
  std::array<char, 4> magic = {'R', 'S', 'T', 'M'};
  uint32_t format_version = kWireFormatVersion;
};

struct ClientHello {
  HandshakePreamble preamble;
  NodeId expected_node{};  // 0 if the client accepts any node of the space.
  Plane plane{};
  std::array<std::byte, 7> reserved{};
  HandshakeNonce nonce{};
};

struct ServerHello {
  HandshakePreamble preamble;
  NodeId node{};
  HandshakeNonce nonce{};
  HandshakeProof proof{};
};

// Checks as much of a hello's preamble as `received` contains.
Status CheckPreamble(ByteView received);

ClientHello MakeClientHello(Plane plane, std::optional<NodeId> expected_node);
ServerHello MakeServerHello(const SpaceToken& token, const ClientHello& client, NodeId local_node);

// Returns the client's proof. Fails with kPermissionDenied if the server has another token, and
// with kUnavailable if it is not the expected node.
Result<HandshakeProof> VerifyServer(const SpaceToken& token, const ClientHello& client,
                                    const ServerHello& server);
Status VerifyClient(const SpaceToken& token, const ClientHello& client, const ServerHello& server,
                    const HandshakeProof& proof);

}  // namespace rostrum
