#include "client/pattern_check.h"

#include <set>

#include "protocol/names.h"
#include "protocol/stream_messages.h"

namespace rostrum::client {

Status CheckPattern(Client::Impl& client, std::string_view pattern, CallContext& call) {
  ROSTRUM_RETURN_IF_ERROR(ValidatePattern(pattern));
  if (!GetIntendedGlob(pattern)) return {};
  return client.Call(session::CheckPatternRequest{std::string(pattern)}, call).status();
}

Status CheckPatterns(Client::Impl& client, std::span<const std::string> patterns,
                     CallContext& call) {
  std::set<std::string_view> wildcard_streams;
  for (const std::string& pattern : patterns) {
    ROSTRUM_RETURN_IF_ERROR(ValidatePattern(pattern));
    if (pattern.ends_with('*')) wildcard_streams.insert(GetStreamName(pattern));
  }
  for (const std::string& pattern : patterns) {
    if (wildcard_streams.contains(GetStreamName(pattern))) continue;
    ROSTRUM_RETURN_IF_ERROR(CheckPattern(client, pattern, call));
  }
  return {};
}

}  // namespace rostrum::client
