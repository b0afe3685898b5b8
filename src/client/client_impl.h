#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "client/async_ack_queue.h"
#include "client/fork_guard.h"
#include "client/put/async_put_queue.h"
#include "client/session.h"
#include "rostrum/client.h"

namespace rostrum {

// Owns a client's state for the current process. A forked child creates its own on first use, with
// a new connection and a new ClientId.
class Client::Impl {
 public:
  explicit Impl(client::ConnectorOptions options);
  ~Impl();

  // Makes the first connection, before any other thread has the client.
  Status JoinSpace(client::CallContext& call);
  uint64_t space_id() const { return options_.space_id.value(); }
  // Fails while the space has only a part of a checkpoint, so that no stage resumes below it.
  Status CheckHasAllSteps() const;

  const std::shared_ptr<client::Session>& GetSession() { return GetState().session; }
  client::AsyncPutQueue& GetAsyncPuts() { return *GetState().async_puts; }
  client::AsyncAckQueue& GetAsyncAcks() { return *GetState().async_acks; }
  void AddWorker(std::shared_ptr<RecipeWorker::Impl> worker);
  void StopWorkers(client::CallContext& call);
  void Close(const CallOptions& call);

  // Sends an idempotent request whose reply has no pins.
  template <RequestMessage Request>
  Result<typename Request::Reply> Call(Request request, const CallOptions& call) {
    client::CallContext context(call);
    return Call(std::move(request), context);
  }
  template <RequestMessage Request>
  Result<typename Request::Reply> Call(Request request, client::CallContext& context) {
    auto reply = GetSession()->connections->Call(std::move(request), context);
    ROSTRUM_RETURN_IF_ERROR(reply);
    return std::move(reply->message);
  }

  // Sends a request that names versions by number. Such a number is reused after the deletion of
  // its stream, so the request is bound to an epoch that the shard reached before this call ends.
  template <RequestMessage Request>
  Status CallInCurrentEpoch(Request request, const CallOptions& call) {
    client::CallContext context(call);
    const std::shared_ptr<client::Session> session = GetSession();
    request.call_epoch = known_epoch_;
    Status status = session->connections->Call(request, context).status();
    if (status.code() != ErrorCode::kNotFound) return status;
    const auto clocks =
        session->connections->Call(session::ReadClocksRequest{request.name}, context);
    ROSTRUM_RETURN_IF_ERROR(clocks);
    for (const ShardClock& clock : clocks->message) request.call_epoch = clock.applied_epoch;
    known_epoch_ = request.call_epoch;
    return session->connections->Call(request, context).status();
  }

 private:
  struct ProcessState {
    std::shared_ptr<client::Session> session;
    std::shared_ptr<client::AsyncPutQueue> async_puts = std::make_shared<client::AsyncPutQueue>();
    std::shared_ptr<client::AsyncAckQueue> async_acks;
    std::vector<std::shared_ptr<RecipeWorker::Impl>> workers;
  };

  ProcessState& GetState();
  void Disconnect(client::CallContext& call);

  client::ConnectorOptions options_;
  bool may_be_restoring_ = true;  // Otherwise no call waits for the space directory.
  std::atomic<Epoch> known_epoch_{};
  std::mutex mutex_;
  std::unique_ptr<ProcessState> state_;
  bool is_closed_ = false;
  client::ForkGuard fork_guard_;
};

}  // namespace rostrum
