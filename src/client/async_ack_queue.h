#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>

#include "client/acknowledgements.h"
#include "client/put/put_table.h"

namespace rostrum::client {

// Sends a client's asynchronous acknowledgements on one background thread, which exists only while
// there are any. Those that arrive during a round trip form the next batch. Thread-safe.
class AsyncAckQueue : public std::enable_shared_from_this<AsyncAckQueue> {
 public:
  struct Batch;

  // The PutTable keeps the failures that no future has returned under `failure_owner`.
  AsyncAckQueue(std::shared_ptr<Session> session, const void* failure_owner)
      : session_(std::move(session)), failure_owner_(failure_owner) {}

  // Waits only while the next batch is full.
  Result<AckFuture> Submit(AckRequest request, CallContext& call);
  // Waits for those whose Submit has returned. Fails with kOutcomeUnknown at the deadline.
  Status WaitForSubmittedAcks(CallContext& call);

  static AckFuture MakeCompletedFuture();

 private:
  void RunThread();
  void SendBatch(Batch& batch);

  const std::shared_ptr<Session> session_;
  const void* const failure_owner_;
  PutTable& put_table_ = PutTable::GetInstance();
  std::mutex mutex_;
  std::condition_variable batch_added_;
  std::condition_variable batch_taken_;
  std::shared_ptr<Batch> next_batch_;  // Null or not empty.
  std::shared_ptr<Batch> last_batch_;  // Batches complete in order.
  bool is_thread_running_ = false;
};

}  // namespace rostrum::client
