#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <memory>
#include <mutex>

#include "client/put/put_future.h"
#include "client/put/put_operation.h"

namespace rostrum::client {

// Finishes a client's asynchronous puts on one background thread, which exists only while there
// are any. Thread-safe.
class AsyncPutQueue : public std::enable_shared_from_this<AsyncPutQueue> {
 public:
  // Bounds private memory to kMaxPutCount * kMaxInlineBytes = 16 MiB. Larger objects are in the
  // arena, where the node applies backpressure.
  static constexpr size_t kMaxPutCount = 256;

  // Sends the put's first attempt on the calling thread, and returns once the memory of its payload
  // is reusable.
  Result<PutFuture> Submit(std::unique_ptr<PutOperation> operation, CallContext& call);
  // Returns false if a put is still running at the deadline.
  Result<bool> WaitUntilEmpty(CallContext& call);

 private:
  struct Put {
    std::unique_ptr<PutOperation> operation;
    CallContext call;
    std::shared_ptr<PutFuture::Impl> future;
  };

  Status AcquireSlot(CallContext& call);
  void ReleaseSlots(size_t count);
  void RunThread();
  void WaitForProgress(const std::list<Put>& puts);

  std::mutex mutex_;
  std::condition_variable slot_released_;
  std::condition_variable put_submitted_;
  size_t used_slot_count_ = 0;
  std::list<Put> submitted_puts_;  // Those that the thread has not taken yet.
  std::atomic<bool> has_submitted_puts_ = false;
  bool is_thread_running_ = false;
};

}  // namespace rostrum::client
