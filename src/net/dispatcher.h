// The receiving side of RPC: routes encoded messages to typed handlers.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <functional>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/task.h"
#include "protocol/codec.h"
#include "protocol/message.h"

namespace rostrum {

// Sends an encoded Result<Reply> to the caller. Safe to call after the connection has closed.
using Responder = std::function<void(Bytes reply)>;

// The handler table of one plane or one client session.
class Dispatcher {
 public:
  // `responder` is null for a notification. `payload` is not used after the call returns. A request
  // without a handler is answered with kUnavailable.
  void Dispatch(uint32_t type_id, ByteView payload, Responder responder);

 private:
  friend class RpcHandlers;
  using Handler = std::function<void(ByteView, Responder)>;

  boost::unordered_flat_map<uint32_t, Handler> handlers_;
};

// One service's entries in a Dispatcher. Destroying it removes them and cancels the running
// handlers, so declare it as the service's last member.
class RpcHandlers {
 public:
  explicit RpcHandlers(Dispatcher& dispatcher) : dispatcher_(dispatcher) {}
  ~RpcHandlers();

  // `function` takes the Message by value or const reference. It returns void for a notification,
  // and Result<Reply> or Task<Result<Reply>> for a request.
  template <typename Message, typename Function>
  void Register(Function function) {
    AddHandler(Message::kType, [this, function](ByteView payload, Responder responder) {
      Result<Message> message = Decode<Message>(payload);
      if constexpr (!RequestMessage<Message>) {
        if (message.ok()) function(std::move(*message));
      } else if (responder) {
        using Reply = Result<typename Message::Reply>;
        if (!message.ok()) {
          responder(Encode(message.status()));
        } else if constexpr (std::is_same_v<std::invoke_result_t<Function, Message>, Task<Reply>>) {
          tasks_.Spawn(Respond(function, std::move(*message), std::move(responder)));
        } else {
          responder(Encode(Reply(function(std::move(*message)))));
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

 private:
  template <typename Function, typename Message>
  static Task<> Respond(Function function, Message message, Responder responder) {
    auto handler = function(std::move(message));
    const auto reply = co_await handler;
    responder(Encode(reply));
  }

  void AddHandler(MessageType type, Dispatcher::Handler handler);

  Dispatcher& dispatcher_;
  std::vector<uint32_t> type_ids_;
  TaskGroup tasks_;
};

}  // namespace rostrum
