// Acknowledgements in batches. Each one succeeds or fails by itself, as a single AckRequest does,
// and a reply has one Status for each.
#pragma once

#include <vector>

#include "protocol/directory_messages.h"

namespace rostrum {

// With the longest names, a batch stays within one frame.
inline constexpr size_t kMaxAcksPerBatch = 4096;

struct AckBatchRequest {
  static constexpr MessageType kType{Plane::kConsensus, "AckBatch"};
  using Reply = std::vector<Status>;

  RaftGroupId shard{};
  std::vector<AckRequest> acknowledgements;
};

namespace session {

// The node sends one request to each shard that has one of the names.
struct AckBatchRequest {
  static constexpr MessageType kType{Plane::kSession, "session.AckBatch"};
  using Reply = std::vector<Status>;

  std::vector<rostrum::AckRequest> acknowledgements;
  Duration timeout{};
};

}  // namespace session
}  // namespace rostrum
