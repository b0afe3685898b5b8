#pragma once

#include <functional>
#include <memory>

#include "support/simulated_space.h"

namespace rostrum {

// A local client's connection to the process that runs on `host` now, if there is one.
class SimulatedSession {
 public:
  SimulatedSession(EventLoop& loop, SimulatedHost& host);
  SimulatedSession(const SimulatedSession&) = delete;
  SimulatedSession& operator=(const SimulatedSession&) = delete;
  ~SimulatedSession();

  SimulatedHost& host() const { return host_; }
  bool IsOpen() const { return !process_.expired(); }

  // Fails with kOutcomeUnknown if the node has not replied a second after `timeout`.
  template <RequestMessage Request>
  Task<Result<typename Request::Reply>> Call(const Request& request, Duration timeout) {
    return DecodeReply<typename Request::Reply>(
        CallEncoded(Request::kType, Encode(request), timeout));
  }

  template <typename Notification>
  void Send(const Notification& notification) {
    SendEncoded(Notification::kType, Encode(notification), nullptr);
  }

  // Requests other than those of admin_messages.h need a successful hello first.
  Task<Status> SendHello();
  // Begins a put of whatever its arena memory contains, and returns the request that commits it.
  Task<session::CommitPutRequest> WriteObject(session::BeginPutRequest request);

 private:
  class Channel;

  struct NodeEnd {
    Dispatcher* dispatcher = nullptr;
    std::function<void()> on_close;
  };

  Task<Result<Bytes>> CallEncoded(MessageType type, Bytes payload, Duration timeout);
  void SendEncoded(MessageType type, Bytes payload, Responder responder);
  void PostToNode(EventLoop::Callback callback);

  EventLoop& loop_;
  SimulatedHost& host_;
  std::weak_ptr<SimulatedProcess> process_;
  std::shared_ptr<NodeEnd> node_end_ = std::make_shared<NodeEnd>();
};

}  // namespace rostrum
