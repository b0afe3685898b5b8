// Messages with which clients read an object that their nodes have no RAM for from many nodes, each
// of which caches a segment of it. They carry only soft state, and every byte is verified (I6).
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/contact.h"
#include "protocol/message.h"
#include "protocol/records.h"

namespace rostrum {

// A smaller object takes less time than the round trips that relaying it would add.
inline constexpr uint64_t kMinRelayedBytes = 2 * kMiB;

// A run of an object's chunks, which a node stores and serves like an object of its own.
struct ObjectSegment {
  ObjectDescriptor descriptor;
  uint32_t first_chunk_index = 0;  // In the whole object.
};

// Returns 0 for an object under kMinRelayedBytes.
uint32_t CountSegments(const ObjectDescriptor& object);
ObjectSegment GetSegment(const ObjectDescriptor& object, uint32_t segment_index);

// Has the receiver cache a segment. It replies once it has reserved the memory, and serves each
// chunk as it arrives. Idempotent.
struct CacheSegmentRequest {
  static constexpr MessageType kType{Plane::kData, "CacheSegment"};
  using Reply = EmptyReply;

  ObjectDescriptor object;
  uint32_t segment_index = 0;
  std::vector<NodeId> holders;
  std::vector<NodeId> ancestors;  // In the segment's tree of relays. The last one is the parent.
};

namespace session {

struct LocateSegmentsRequest {
  static constexpr MessageType kType{Plane::kSession, "LocateSegments"};
  // The relay of each of `segment_indexes`, if it has one. Empty if the holders should be used.
  using Reply = std::vector<std::optional<NodeContact>>;

  ObjectDescriptor object;
  std::vector<NodeId> holders;
  std::vector<uint32_t> segment_indexes;
  // Each value selects other relays. With 0, there are none unless the object has many readers.
  uint32_t retry_count = 0;
};

}  // namespace session
}  // namespace rostrum
