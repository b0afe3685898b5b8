#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "client/call_context.h"
#include "client/connection/connection.h"
#include "protocol/session_messages.h"

namespace rostrum::client {

// How long to wait beyond a request's timeout for the node's reply, which has the exact error.
inline constexpr Duration kReplyMargin = std::chrono::seconds(2);

// A reply, with the resources that its data locations refer to.
template <typename Reply>
struct Received {
  Reply message;
  std::shared_ptr<Connection> connection;
  std::map<PinId, Pin> pins;
  // Of the first chunks of a shared location, if this process has computed them already.
  std::vector<uint64_t> known_checksums;
};

// A request that was sent. If nobody takes the reply, the pins in it are released.
template <typename Reply>
class PendingReply {
 public:
  template <RequestMessage Request>
  static Result<PendingReply> Start(std::shared_ptr<Connection> connection,
                                    const Request& request) {
    auto state = std::make_shared<State>();
    ROSTRUM_RETURN_IF_ERROR(connection->StartCall(
        Request::kType, Encode(request),
        [state](Connection& source, ByteView payload) { state->SetReply(source, payload); }));
    return PendingReply(std::move(connection), std::move(state));
  }

  const std::shared_ptr<Connection>& connection() const { return connection_; }
  bool HasReply() const { return state_->has_reply; }

  // Succeeds once HasReply is true. Fails with kCancelled, or with kUnavailable if the connection
  // fails or the deadline of `call` has passed by kReplyMargin. May be called again.
  Status Wait(CallContext& call) const {
    while (!HasReply()) {
      ROSTRUM_RETURN_IF_ERROR(CheckProgress(call.deadline()));
      ROSTRUM_RETURN_IF_ERROR(call.CheckInterruption());
      connection_->ProcessReplies([this] { return HasReply(); }, kCheckInterval);
    }
    return {};
  }

  // Returns kUnavailable once a reply is no longer expected.
  Status CheckProgress(TimePoint deadline) const {
    ROSTRUM_RETURN_IF_ERROR(connection_->GetFailure());
    if (Clock::now() < AddTimeout(deadline, kReplyMargin)) return {};
    // The reply may have arrived while this process was paused.
    connection_->ProcessAvailableReplies();
    if (HasReply()) return {};
    return MakeError(ErrorCode::kUnavailable, "node {:?} did not reply before the timeout",
                     connection_->node().name);
  }

  // Requires HasReply, and may be called once.
  Result<Received<Reply>> TakeReply() {
    Result<Reply>& reply = *state_->reply;
    if (reply.ok()) return Received<Reply>{std::move(*reply), connection_, std::move(state_->pins)};
    if (reply.code() < ErrorCode::kCorruption || reply.code() == ErrorCode::kFenced) {
      return reply.status();
    }
    return Status(ErrorCode::kUnavailable, reply.status().message());  // An internal code.
  }

 private:
  struct State {
    void SetReply(Connection& connection, ByteView payload) {
      reply = DecodeResult<Reply>(payload);
      if (reply->ok()) AdoptPins(connection, **reply);
      if constexpr (requires { (*reply)->map_epoch; }) {
        if (reply->ok()) connection.RecordEpoch((*reply)->map_epoch);
      }
      has_reply = true;
    }

    template <typename Message>
    void AdoptPins(Connection& connection, const Message& message) {
      if constexpr (requires { message.entries.front().object->location; }) {
        for (const auto& entry : message.entries) {
          if (entry.object) AdoptPins(connection, *entry.object);
        }
      }
      if constexpr (std::is_same_v<Message, session::PollReply>) {
        for (const session::EventReply& event : message.events) {
          if (event.object) AdoptPins(connection, *event.object);
        }
      } else if constexpr (requires { message.location; }) {
        if (const auto* shared = std::get_if<session::SharedLocation>(&message.location)) {
          pins[shared->pin] = connection.AdoptPin(shared->pin);
        }
      }
    }

    std::atomic<bool> has_reply = false;  // Publishes `reply` and `pins`.
    std::optional<Result<Reply>> reply;
    std::map<PinId, Pin> pins;
  };

  PendingReply(std::shared_ptr<Connection> connection, std::shared_ptr<State> state)
      : connection_(std::move(connection)), state_(std::move(state)) {}

  std::shared_ptr<Connection> connection_;
  std::shared_ptr<State> state_;
};

// Sends `request` and waits for its reply, without failover.
template <RequestMessage Request>
Result<Received<typename Request::Reply>> CallNode(std::shared_ptr<Connection> connection,
                                                   const Request& request, CallContext& call) {
  auto pending = PendingReply<typename Request::Reply>::Start(std::move(connection), request);
  ROSTRUM_RETURN_IF_ERROR(pending);
  ROSTRUM_RETURN_IF_ERROR(pending->Wait(call));
  return pending->TakeReply();
}

// True if `status` is the result of a call that the failure of `connection` ended.
inline bool IsConnectionFailure(const Status& status, const Connection& connection) {
  return status.code() == ErrorCode::kUnavailable && connection.HasFailed();
}

// Returns the arena memory of a reply whose `location` is shared. The memory owns the pin.
template <typename Reply>
Result<ObjectMemory> GetSharedMemory(const Received<Reply>& reply, ArenaAccess access,
                                     PageRetention retention = PageRetention::kBounded) {
  const auto& location = std::get<session::SharedLocation>(reply.message.location);
  ArenaMapping* arena = reply.connection->arena();
  if (arena == nullptr) {
    return Status(ErrorCode::kUnavailable, "the node sent an arena location over TCP");
  }
  return arena->GetMemory(reply.message.object, location.extents, access,
                          reply.pins.at(location.pin), retention);
}

}  // namespace rostrum::client
