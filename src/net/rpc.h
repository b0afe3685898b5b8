#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "base/event_loop.h"
#include "base/ids.h"
#include "base/notifier.h"
#include "base/task.h"
#include "net/dispatcher.h"
#include "protocol/contact.h"

namespace rostrum {

// Decodes the Result<Reply> that `call` returns in encoded form.
template <typename Reply>
Task<Result<Reply>> DecodeReply(Task<Result<Bytes>> call) {
  const Result<Bytes> reply = co_await call;
  if (!reply.ok()) co_return reply.status();
  co_return DecodeResult<Reply>(*reply);
}

// One event loop's access to every node, its own included. TCP and the simulator implement it.
//
// A message is delivered at most once. Messages from one Rpc to one plane of one node arrive in
// order, except across a reconnection. No handler or callback runs inside a call to this class.
class Rpc {
 public:
  Rpc(EventLoop& loop, NodeId local_node) : loop_(loop), local_node_(local_node) {}
  virtual ~Rpc() = default;

  EventLoop& loop() const { return loop_; }
  NodeId local_node() const { return local_node_; }
  Dispatcher& dispatcher() { return dispatcher_; }

  // Encodes `request` at once, and sends it when the task starts. Without a reply, fails with
  // kUnavailable if the request was never sent, and with kOutcomeUnknown otherwise.
  template <RequestMessage Request>
  Task<Result<typename Request::Reply>> Call(NodeId node, const Request& request,
                                             TimePoint deadline) {
    return DecodeReply<typename Request::Reply>(
        CallEncoded(node, Request::kType, Encode(request), deadline));
  }
  // Rejects a temporary request; see the rules in base/task.h.
  template <RequestMessage Request>
  void Call(NodeId node, const Request&& request, TimePoint deadline) = delete;

  // Call for a cancellable request that may wait in a queue of `node` for any time. It fails only
  // if `node` has not confirmed for `silence_timeout` that the handler is running.
  template <RequestMessage Request>
  Task<Result<typename Request::Reply>> CallWhileRunning(NodeId node, const Request& request,
                                                         Duration silence_timeout) {
    static_assert(Request::kType.is_cancellable);
    return DecodeReply<typename Request::Reply>(
        RunCall(node, Request::kType, Encode(request), kNoDeadline, silence_timeout));
  }

  Task<Result<Bytes>> CallEncoded(NodeId node, MessageType type, Bytes payload, TimePoint deadline);

  // Sends a notification, which is dropped if `node` is unreachable or its queue is full.
  template <typename Notification>
  void Send(NodeId node, const Notification& notification) {
    SendEncoded(node, Notification::kType, Encode(notification));
  }
  virtual void SendEncoded(NodeId node, MessageType type, Bytes payload) = 0;

  // Sets the address of `node` for every Rpc of this process.
  virtual void SetEndpoint(NodeId node, const Endpoint& endpoint) = 0;
  // Returns the id of the node of this space that listens on `endpoint`.
  virtual Task<Result<NodeId>> IdentifyNode(Endpoint endpoint, TimePoint deadline) = 0;

  using RelayLister = std::function<std::vector<NodeId>()>;
  // Lets the messages of `types`, which belong to the data plane, pass through one of the nodes
  // that `list_relays` returns while their destination's host does not answer. Each change of path
  // counts as a reconnection. The simulator sends every message directly.
  virtual void EnableDetours(const std::vector<MessageType>& /*types*/,
                             const RelayLister& /*list_relays*/) {}

 protected:
  enum class CallId : uint64_t {};
  using ReplyCallback = std::function<void(Result<Bytes>)>;

  // Runs `on_reply` at most once, with the reply or with the connection's failure.
  virtual CallId StartCall(NodeId node, MessageType type, Bytes payload,
                           ReplyCallback on_reply) = 0;
  // Discards the call's callback. Returns false if the request is certain never to be delivered.
  virtual bool CancelCall(CallId call) = 0;

 private:
  Task<Result<Bytes>> RunCall(NodeId node, MessageType type, Bytes payload, TimePoint deadline,
                              std::optional<Duration> silence_timeout);
  // Notifies `ended` once the handler of `call` is not known to be running.
  Task<> ProbeCall(NodeId node, Plane plane, CallId call, Duration silence_timeout,
                   Notifier& ended);

  EventLoop& loop_;
  NodeId local_node_;
  Dispatcher dispatcher_;
};

}  // namespace rostrum
