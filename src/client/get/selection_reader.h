#pragma once

#include <span>
#include <vector>

#include "client/memory/strided_array.h"
#include "client/session.h"
#include "protocol/byte_selection.h"

namespace rostrum::client {

// Some bytes of a stored object, and the memory that receives them in that order.
struct BoxCopy {
  ByteSelection selection;
  StridedArray destination;
};

struct SelectionTarget {
  ObjectId object;
  uint64_t object_size = 0;
  uint64_t object_checksum = 0;
  std::vector<NodeId> holders;  // The responsive ones. The client's node is first if it has a copy.
  BoxCopy copy;                 // It is not empty.
};

// Reads `targets` concurrently, with few requests to each holder, and verifies them (I6).
// `contacts` describes the holders. Returns for each target success, or kUnavailable if no holder
// supplied it. Fails if the call is cancelled or has no connection.
Result<std::vector<Status>> ReadSelections(Session& session,
                                           std::span<const SelectionTarget> targets,
                                           std::span<const NodeContact> contacts,
                                           CallContext& call);

}  // namespace rostrum::client
