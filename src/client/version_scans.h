// Calls that visit every retained version of the matching names, in all shards concurrently.
#pragma once

#include <cstdint>
#include <string_view>

#include "client/client_impl.h"

namespace rostrum::client {

// Retires the matching versions that have committed before this call, and returns their count.
Result<uint64_t> RetireMatchingVersions(Client::Impl& client, std::string_view pattern,
                                        CallContext& call);

}  // namespace rostrum::client
