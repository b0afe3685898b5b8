#pragma once

#include <list>
#include <memory>
#include <vector>

#include "base/future.h"
#include "protocol/records.h"
#include "store/aligned_memory.h"
#include "store/loop_handle.h"

namespace rostrum {

// A bounded pool of buffers outside the arena, through which chunks move to and from the disk when
// the arena is full. An idle pool holds no memory.
class StagingPool {
 public:
  // Returns to the pool when its last reference, on any thread, is gone.
  using Buffer = std::shared_ptr<AlignedMemory>;

  // Holds the sectors that cover any chunk.
  static constexpr uint64_t kBufferBytes = kMaxChunkBytes + kSectorBytes;

  StagingPool(std::shared_ptr<LoopHandle> handle, size_t max_buffer_count,
              uint64_t buffer_bytes = kBufferBytes)
      : handle_(std::move(handle)),
        max_buffer_count_(max_buffer_count),
        buffer_bytes_(buffer_bytes) {}

  // Serves requests in order. A cancelled one leaves the queue.
  Task<Buffer> Acquire();
  bool HasWaiters() const { return !waiters_.empty(); }

 private:
  void ServeWaiters();
  void Release(Buffer buffer);
  Task<> FreeIdleBuffers();

  std::shared_ptr<LoopHandle> handle_;
  size_t max_buffer_count_;
  uint64_t buffer_bytes_;
  size_t acquired_count_ = 0;
  std::vector<Buffer> idle_buffers_;
  std::list<Future<Buffer>> waiters_;
  TimePoint idle_deadline_;
  TaskGroup cleanup_;
};

}  // namespace rostrum
