#pragma once

#include <span>
#include <string>
#include <string_view>

#include "client/client_impl.h"

namespace rostrum::client {

// Validates `pattern`, and refuses one that equals no name and is evidently meant to match many.
// Only such a pattern costs a request.
Status CheckPattern(Client::Impl& client, std::string_view pattern, CallContext& call);

// A name is taken literally if another of `patterns` has a wildcard in its stream.
Status CheckPatterns(Client::Impl& client, std::span<const std::string> patterns,
                     CallContext& call);

}  // namespace rostrum::client
