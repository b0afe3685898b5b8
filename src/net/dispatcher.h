// The receiving side of RPC: routes encoded messages to typed handlers.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/task.h"
#include "protocol/codec.h"
#include "protocol/message.h"

namespace rostrum {

// Accounts for the memory of a reply. It is released once the reply has left the process.
using ReplyLease = std::shared_ptr<void>;

// Sends an encoded Result<Reply> to the caller. Safe to call after the connection has closed.
using Responder = std::function<void(Bytes reply, ReplyLease lease)>;

// Identifies a request at its receiver.
struct CallKey {
  const void* connection = nullptr;
  uint64_t call_id = 0;

  auto operator<=>(const CallKey&) const = default;
};

// The Dispatcher itself handles these two messages. Their payload is the id of an earlier,
// cancellable call on the same connection. The notification destroys that call's handler, and the
// reply to the request is true while the handler runs.
constexpr MessageType GetCancelCallType(Plane plane) { return {plane, "CancelCall"}; }
constexpr MessageType GetProbeCallType(Plane plane) { return {plane, "ProbeCall"}; }

// The handler table of one plane or one client session.
class Dispatcher {
 public:
  // `responder` is null for a notification. `payload` is not used after the call returns. A request
  // without a handler is answered with kUnavailable.
  void Dispatch(uint32_t type_id, ByteView payload, Responder responder, CallKey call = {});
  // Destroys the cancellable handlers of a connection that has closed.
  void CancelCalls(const void* connection);

 private:
  friend class RpcHandlers;
  using Handler = std::function<void(ByteView, Responder, CallKey)>;

  struct CancellableCall {
    uint32_t type_id = 0;
    TaskGroup handler;
  };

  void StartCancellableCall(CallKey call, uint32_t type_id, Task<> handler);
  Task<> RunCancellableCall(CallKey call, Task<> handler);
  void EraseFinishedCalls();

  boost::unordered_flat_map<uint32_t, Handler> handlers_;
  std::map<CallKey, CancellableCall> cancellable_calls_;
  std::vector<CallKey> finished_calls_;  // A task cannot erase its own entry.
};

// One service's entries in a Dispatcher. Destroying it removes them and cancels the running
// handlers, so declare it as the service's last member.
class RpcHandlers {
 public:
  explicit RpcHandlers(Dispatcher& dispatcher) : dispatcher_(dispatcher) {}
  ~RpcHandlers();

  // `function` takes the Message by value or const reference. It returns void for a notification,
  // and Result<Reply> or Task<Result<Reply>> for a request. A task may take a ReplyLease& too.
  template <typename Message, typename Function>
  void Register(Function function) {
    AddHandler(Message::kType, [this, function](ByteView payload, Responder responder,
                                                [[maybe_unused]] CallKey call) {
      Result<Message> message = Decode<Message>(payload);
      if constexpr (!RequestMessage<Message>) {
        if (message.ok()) function(std::move(*message));
      } else if (responder) {
        using Reply = Result<typename Message::Reply>;
        if (!message.ok()) {
          responder(Encode(message.status()), nullptr);
        } else if constexpr (std::is_invocable_r_v<Task<Reply>, Function, Message> ||
                             std::is_invocable_v<Function, Message, ReplyLease&>) {
          StartHandler(Message::kType, call,
                       Respond(function, std::move(*message), std::move(responder)));
        } else {
          responder(Encode(Reply(function(std::move(*message)))), nullptr);
        }
      }
    });
  }

  template <typename Service, typename Return, typename Parameter>
  void Register(Service* service, Return (Service::*method)(Parameter)) {
    using Message = std::remove_cvref_t<Parameter>;
    Register<Message>(
        [service, method](Message&& message) { return (service->*method)(std::move(message)); });
  }

  template <typename Service, typename Return, typename Message>
  void Register(Service* service, Return (Service::*method)(Message, ReplyLease&)) {
    Register<Message>([service, method](Message&& message, ReplyLease& lease) {
      return (service->*method)(std::move(message), lease);
    });
  }

 private:
  template <typename Function, typename Message>
  static auto CreateTask(Function& function, Message& message, ReplyLease& lease) {
    if constexpr (std::is_invocable_v<Function, Message>) {
      return function(std::move(message));
    } else {
      return function(std::move(message), lease);
    }
  }

  template <typename Function, typename Message>
  static Task<> Respond(Function function, Message message, Responder responder) {
    ReplyLease lease;
    auto handler = CreateTask(function, message, lease);
    const auto reply = co_await handler;
    responder(Encode(reply), std::move(lease));
  }

  void StartHandler(MessageType type, CallKey call, Task<> handler);
  void AddHandler(MessageType type, Dispatcher::Handler handler);

  Dispatcher& dispatcher_;
  std::vector<uint32_t> type_ids_;
  TaskGroup tasks_;
};

}  // namespace rostrum
