#pragma once

#include <variant>
#include <vector>

#include "protocol/directory_messages.h"
#include "protocol/name_state_messages.h"

namespace rostrum {

// A log entry that applies `requests` in order, each by itself.
struct RestoreNameBatchRequest {
  static constexpr MessageType kType{Plane::kConsensus, "RestoreNameBatch"};
  using Reply = std::vector<Status>;

  RaftGroupId shard{};
  std::vector<RestoreNameRequest> requests;
};

}  // namespace rostrum

namespace rostrum::session {

using NameRequest = std::variant<RestoreNameRequest, rostrum::AckRequest>;

// Sends the requests to their shards in batches, and returns the status of each.
struct RestoreNamesRequest {
  static constexpr MessageType kType{Plane::kSession, "session.RestoreNames"};
  using Reply = std::vector<Status>;

  std::vector<NameRequest> requests;
  Duration timeout{};
};

}  // namespace rostrum::session
