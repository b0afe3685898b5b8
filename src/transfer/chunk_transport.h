// Reads batches of chunks from one peer, without policy. TCP and the simulator implement it.
#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "net/traffic_class.h"
#include "store/copy.h"

namespace rostrum {

struct Route {
  NodeId source{};
  std::optional<NodeId> relay;  // Set for a detour.
  // Set for a direct path between nodes that have several adapters. Otherwise any is used.
  std::optional<uint8_t> adapter_index;

  auto operator<=>(const Route&) const = default;
};

// Chunk i of a copy is chunk `first_chunk_index` + i of the sources' copies of `object`.
struct SourceOffset {
  ObjectId object;
  uint32_t first_chunk_index = 0;
};

struct ReadTarget {
  Route route;
  std::shared_ptr<Copy> copy;  // The destination.
  SourceOffset source_offset;
  TrafficClass traffic_class = TrafficClass::kForeground;
  bool requires_complete_copy = false;  // Otherwise the source sends each chunk once it is ready.
};

struct ChunkBatch {
  std::vector<uint32_t> indexes;
  // The batch is one chunk that another connection may be writing, so it gets its own buffer.
  bool is_duplicate = false;
  // The reader's link is full and mostly carries other transfers, so the source's has room to
  // spare.
  bool is_limited_by_reader = false;
};

struct VerifiedChunk {
  Bytes data;
  uint64_t checksum = 0;
};

struct BatchOutcome {
  // These chunks arrived with a wrong checksum, and are not stored. The connection stays usable.
  std::vector<uint32_t> damaged_indexes;
  VerifiedChunk duplicate;  // Empty unless the batch is an intact duplicate.
};

struct ConnectionProgress {
  bool has_answered = false;    // Any frame of the source has arrived.
  uint64_t received_bytes = 0;  // Of chunks, the partly received one included.
  // The source has reported that it waits for its producer, disk or uplink, and has sent no chunk
  // since.
  bool is_source_waiting = false;
  uint64_t source_wait_count = 0;  // Of those reports.
  uint64_t loss_count = 0;         // Grows when packets of the last hop are lost or reordered.
  Duration min_round_trip_time{};  // To the first hop; zero while unknown.
};

// One reader's access to one copy of one source, which stays readable until the connection is
// destroyed. Use it on the data plane's loop.
//
// Destruction abandons the unfinished batches, and no callback follows. The transport keeps each
// batch's destination locked and pinned until no byte can land there, which may be later.
class ChunkConnection {
 public:
  using Callback = std::function<void(Result<BatchOutcome>)>;

  virtual ~ChunkConnection() = default;

  // Verifies the chunks, and stores those that are not duplicates. Batches complete in order, never
  // inside this call, and none after an error. A silent or unreachable peer is kUnavailable.
  // `on_done` may destroy the connection.
  virtual void ReadBatch(ChunkBatch batch, Callback on_done) = 0;
  // Limits the bytes in flight on the last hop, but not to less than two packets.
  virtual void LimitWindow(uint64_t byte_count) = 0;
  virtual ConnectionProgress GetProgress() const = 0;
};

class ChunkTransport {
 public:
  virtual ~ChunkTransport() = default;

  // Returns how many adapters both this node and `source` have: at least 1.
  virtual size_t CountSharedAdapters(NodeId source) const = 0;
  virtual std::unique_ptr<ChunkConnection> OpenConnection(ReadTarget target) = 0;
};

}  // namespace rostrum
