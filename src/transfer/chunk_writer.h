#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cstdint>
#include <mutex>
#include <utility>

#include "transfer/bulk_stream.h"

namespace rostrum {

// Receives chunks straight into copies, and gives each chunk one writer at a time. That needs
// arbitration because a cancelled stream stops later than its successor starts. Thread-safe.
class ChunkWriter {
 public:
  // Receives the payload of `header`, a valid chunk of `copy`, and publishes it if its checksum
  // matches (I6). Returns the connection's error; any other goes to `chunk_error`.
  Task<Status> ReceiveChunk(BulkStream& stream, const BulkHeader& header, Copy& copy,
                            Status& chunk_error);

  uint64_t GetReceivedBytes() const { return received_bytes_; }

 private:
  using ChunkKey = std::pair<const Copy*, uint32_t>;

  bool TryLockChunk(ChunkKey key);
  void UnlockChunk(ChunkKey key);

  std::atomic<uint64_t> received_bytes_ = 0;
  std::mutex mutex_;
  boost::unordered_flat_set<ChunkKey> locked_chunks_;
};

}  // namespace rostrum
