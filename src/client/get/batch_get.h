#pragma once

#include <span>
#include <vector>

#include "client/session.h"
#include "rostrum/client.h"

namespace rostrum::client {

// Implements Client::GetMany for valid keys.
Result<std::vector<Result<Object>>> GetObjects(Session& session, std::span<const VersionKey> keys,
                                               const GetManyOptions& options, CallContext& call);

}  // namespace rostrum::client
