// Requests to a shard that look up or retire many versions at once.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/message.h"
#include "protocol/records.h"
#include "protocol/stream_messages.h"

namespace rostrum {

inline constexpr size_t kMaxKeysPerBatch = 512;

struct LookupResult {
  Status status;  // As from a LookupRequest.
  VersionRecord record;
};

// Linearizable reads behind one read barrier. The reply has the results of the first keys: at least
// one, and all of them unless the records are large.
struct LookupManyRequest {
  static constexpr MessageType kType{Plane::kConsensus, "LookupMany"};
  using Reply = std::vector<LookupResult>;

  RaftGroupId shard{};
  std::vector<VersionKey> keys;
  std::optional<Epoch> start_epoch;  // See LookupRequest.
};

// A log entry that retires the matching versions of one step of a shard's scan.
struct RetireMatchingRequest {
  static constexpr MessageType kType{Plane::kConsensus, "RetireMatching"};
  struct Reply {
    uint64_t retired_count = 0;
    std::optional<ScanCursor> next_cursor;  // Empty after the last step.
  };

  RaftGroupId shard{};
  std::string pattern;
  Duration call_log_time{};  // Versions that committed later are not retired.
  ScanCursor cursor;
};

}  // namespace rostrum
