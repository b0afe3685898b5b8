#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <cstdint>
#include <memory>
#include <mutex>
#include <utility>

#include "base/event_loop.h"
#include "base/task.h"
#include "transfer/chunk_transport.h"

namespace rostrum {

// Gives each chunk one writer at a time. That needs arbitration because an abandoned connection
// stops later than its successor starts. Thread-safe.
class ChunkWriter {
  using ChunkKey = std::pair<const Copy*, uint32_t>;

 public:
  // The exclusive right to write one chunk. Destroy it after the chunk's buffer.
  class Lock {
   public:
    Lock(ChunkWriter& writer, const Copy& copy, uint32_t index)
        : writer_(writer), key_(&copy, index) {}
    Lock(const Lock&) = delete;
    Lock& operator=(const Lock&) = delete;
    ~Lock();

    Task<> Acquire(EventLoop& loop);

   private:
    bool TryAcquire();

    ChunkWriter& writer_;
    const ChunkKey key_;
    bool is_held_ = false;
  };

  // Copies `chunk` into `copy`, unless that has it already. `loop` must outlive the Store.
  Task<Status> StoreChunk(EventLoop& loop, Copy& copy, uint32_t index, VerifiedChunk chunk);

 private:
  std::mutex mutex_;
  boost::unordered_flat_set<ChunkKey> locked_chunks_;
};

}  // namespace rostrum
