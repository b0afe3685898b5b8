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

// Begins or ends the restore of a checkpoint in a new space, which may use the shard's whole
// budget.
struct MarkRestoreRequest {
  static constexpr MessageType kType{Plane::kConsensus, "MarkRestore"};
  using Reply = EmptyReply;

  RaftGroupId shard{};
  bool is_restoring = false;
};

}  // namespace rostrum

namespace rostrum::session {

struct MarkRestoreRequest {
  static constexpr MessageType kType{Plane::kSession, "session.MarkRestore"};
  using Reply = EmptyReply;

  rostrum::MarkRestoreRequest shard_request;
  Duration timeout{};
};

using NameRequest = std::variant<RestoreNameRequest, rostrum::AckRequest>;

// Sends the requests to their shards in batches, and returns the status of each.
struct RestoreNamesRequest {
  static constexpr MessageType kType{Plane::kSession, "session.RestoreNames"};
  using Reply = std::vector<Status>;

  std::vector<NameRequest> requests;
  Duration timeout{};
};

}  // namespace rostrum::session
