#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/connection/pending_reply.h"
#include "client/worker_pool.h"
#include "protocol/arrival_messages.h"

namespace rostrum::client {

// Uses the time in which a subscriber waits to checksum the objects that are arriving on its node,
// so that their end-to-end verification (I6) no longer follows the commit. It expects the names
// whose large objects the subscriber has received recently. Not thread-safe.
class ArrivalChecksummer {
 public:
  ArrivalChecksummer(std::shared_ptr<Connection> connection, WorkerPool& workers)
      : connection_(std::move(connection)), workers_(workers) {}

  // Returns when `is_done` is true, at the deadline, or if there is nothing to wait for. Fails only
  // with kCancelled. No memory is pinned between calls.
  Status RunUntil(const std::function<bool()>& is_done, CallContext& call);

  // Records a delivery on the connection, and returns the known checksums of its first chunks.
  std::vector<uint64_t> TakeChecksums(const session::ObjectReply& delivery);

 private:
  struct Arrival {
    ObjectId object;
    uint64_t allocation = 0;  // The checksums describe this memory only.
    std::vector<uint64_t> checksums;
  };

  Status ProcessNextBatch(const std::function<bool()>& is_done, CallContext& call);
  Status ChecksumReadyChunks(ObjectId object, CallContext& call);
  // Returns its checksums if they describe `allocation`.
  std::vector<uint64_t> RemoveArrival(ObjectId object, uint64_t allocation);

  const std::shared_ptr<Connection> connection_;
  WorkerPool& workers_;
  std::deque<std::string> names_;  // Most recently delivered first.
  std::deque<Arrival> arrivals_;   // Newest first.
  std::optional<PendingReply<std::optional<ObjectId>>> next_batch_;
};

}  // namespace rostrum::client
