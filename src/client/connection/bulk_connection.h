#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"
#include "net/blocking_io.h"
#include "protocol/contact.h"
#include "protocol/records.h"

namespace rostrum {

// A client's blocking connection to a node's bulk plane. It carries the objects that the client
// cannot reach in shared memory. Not thread-safe, and unusable after an error.
class BulkConnection {
 public:
  using StallCheck = rostrum::StallCheck;

  struct ChunkReceiver {
    // Returns the memory that receives chunk `index`, of exactly that chunk's length.
    std::function<MutableByteView(uint32_t index)> get_buffer;
    // Called in index order, after the chunk has matched `checksum`. An error ends the transfer.
    std::function<Status(uint32_t index, uint64_t checksum)> on_verified;
    // If set, it is called whenever a part of a chunk has arrived.
    std::function<void()> on_receive;
  };

  static Result<std::unique_ptr<BulkConnection>> Connect(
      const NodeContact& node, const SpaceToken& token, TimePoint deadline,
      const std::function<Status()>& check_interruption = {});
  virtual ~BulkConnection() = default;

  // Sends one chunk of a copy that the node has reserved, without waiting for a confirmation.
  virtual Status UploadChunk(const ObjectDescriptor& object, uint32_t index, ByteView data,
                             uint64_t checksum, const StallCheck& check_stall) = 0;
  // Waits until the node has stored every uploaded chunk that matches its checksum, and returns the
  // indexes of the others.
  virtual Result<std::vector<uint32_t>> FinishUpload(const StallCheck& check_stall) = 0;

  // Fails with kNotFound if the node has no copy, and with kCorruption on a checksum mismatch.
  virtual Status DownloadChunks(const ObjectDescriptor& object, uint32_t first_index,
                                uint32_t chunk_count, const ChunkReceiver& receiver,
                                const StallCheck& check_stall) = 0;
};

}  // namespace rostrum
