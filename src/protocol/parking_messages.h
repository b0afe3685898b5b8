// The log entries that record which versions a group has stopped delivering.
#pragma once

#include <cstdint>
#include <string>

#include "base/ids.h"
#include "protocol/message.h"
#include "rostrum/types.h"

namespace rostrum {

struct ParkedVersion {
  std::string group;
  std::string name;
  Version version = 0;
  uint32_t delivery_count = 0;
};

// Has no effect unless the version is live and unacknowledged, and its stream has not been deleted
// after `call_epoch`. Fails with kBackpressure at the shard's limit.
struct ParkVersionRequest {
  static constexpr MessageType kType{Plane::kConsensus, "ParkVersion"};
  using Reply = EmptyReply;

  RaftGroupId shard{};
  ParkedVersion parked;
  Epoch call_epoch{};
};

// Releases the group's parked versions, of `name` unless that is empty. Returns their number.
struct RetryParkedRequest {
  static constexpr MessageType kType{Plane::kConsensus, "RetryParked"};
  using Reply = uint64_t;

  RaftGroupId shard{};
  std::string group;
  std::string name;
};

}  // namespace rostrum
