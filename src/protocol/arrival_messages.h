// Session messages with which a waiting subscriber checksums an object while it is still arriving
// on its node. They reveal no version: the object may never commit.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/session_messages.h"

namespace rostrum::session {

// A smaller object is verified in less time than these messages take.
inline constexpr uint64_t kMinArrivalBytes = 8 * kMiB;

// Waits until an arriving object with one of `names` has a batch of ready chunks that the client
// has not checksummed. The reply is empty at the timeout. It has no pin, so the client may ignore
// it.
struct AwaitArrivalRequest {
  static constexpr MessageType kType{Plane::kSession, "session.AwaitArrival"};
  using Reply = std::optional<ObjectId>;

  std::vector<std::string> names;
  std::map<ObjectId, uint32_t> checksummed_chunk_counts;
  Duration timeout{};
};

struct OpenArrivalReply {
  ObjectDescriptor object;
  DataLocation location;           // Shared.
  uint32_t ready_chunk_count = 0;  // These first chunks are immutable.
};

// Fails with kNotFound unless the object is in the node's arena.
struct OpenArrivalRequest {
  static constexpr MessageType kType{Plane::kSession, "session.OpenArrival"};
  using Reply = OpenArrivalReply;

  ObjectId object;
};

}  // namespace rostrum::session
