#pragma once

#include <cstdint>

#include "base/file_descriptor.h"
#include "protocol/contact.h"
#include "protocol/message.h"
#include "rostrum/status.h"

namespace rostrum {

enum class ConnectionSide : uint8_t { kClient, kServer };

// Returns the key of the handshake's proofs on the connected `socket`. It depends on the TCP
// endpoints, so a proof that is relayed to another connection fails there.
Result<SpaceToken> DeriveConnectionKey(const SpaceToken& token, const FileDescriptor& socket,
                                       ConnectionSide side, Plane plane);

}  // namespace rostrum
