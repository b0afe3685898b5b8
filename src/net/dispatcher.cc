#include "net/dispatcher.h"

#include <algorithm>

#include "base/errors.h"

namespace rostrum {
namespace {

constexpr uint32_t kCancelCallTypeId = GetCancelCallType(Plane::kData).id;
constexpr uint32_t kProbeCallTypeId = GetProbeCallType(Plane::kData).id;

}  // namespace

void Dispatcher::Dispatch(uint32_t type_id, ByteView payload, Responder responder, CallKey call) {
  EraseFinishedCalls();
  if (const auto entry = handlers_.find(type_id); entry != handlers_.end()) {
    const Handler handler = entry->second;  // The handler may change the table.
    handler(payload, std::move(responder), call);
  } else if (type_id == kCancelCallTypeId) {
    const Result<uint64_t> call_id = Decode<uint64_t>(payload);
    if (call_id.ok()) cancellable_calls_.erase({call.connection, *call_id});
  } else if (responder && type_id == kProbeCallTypeId) {
    const Result<uint64_t> call_id = Decode<uint64_t>(payload);
    const bool is_running =
        call_id.ok() && cancellable_calls_.contains({call.connection, *call_id});
    responder(Encode(Result<bool>(is_running)), nullptr);
  } else if (responder) {
    responder(
        Encode(MakeError(ErrorCode::kUnavailable, "no handler for message type {:#x}", type_id)),
        nullptr);
  }
}

void Dispatcher::CancelCalls(const void* connection) {
  cancellable_calls_.erase(cancellable_calls_.lower_bound({connection, 0}),
                           cancellable_calls_.upper_bound({connection, UINT64_MAX}));
}

void Dispatcher::StartCancellableCall(CallKey call, uint32_t type_id, Task<> handler) {
  CancellableCall& entry = cancellable_calls_[call];
  entry.type_id = type_id;
  entry.handler.Spawn(RunCancellableCall(call, std::move(handler)));
}

Task<> Dispatcher::RunCancellableCall(CallKey call, Task<> handler) {
  co_await handler;
  finished_calls_.push_back(call);
}

void Dispatcher::EraseFinishedCalls() {
  for (const CallKey& call : finished_calls_) {
    const auto entry = cancellable_calls_.find(call);
    if (entry != cancellable_calls_.end() && entry->second.handler.GetTaskCount() == 0)
      cancellable_calls_.erase(entry);
  }
  finished_calls_.clear();
}

RpcHandlers::~RpcHandlers() {
  for (const uint32_t type_id : type_ids_) dispatcher_.handlers_.erase(type_id);
  std::erase_if(dispatcher_.cancellable_calls_, [this](const auto& entry) {
    return std::ranges::count(type_ids_, entry.second.type_id) > 0;
  });
}

void RpcHandlers::StartHandler(MessageType type, CallKey call, Task<> handler) {
  if (type.is_cancellable) {
    dispatcher_.StartCancellableCall(call, type.id, std::move(handler));
  } else {
    tasks_.Spawn(std::move(handler));
  }
}

void RpcHandlers::AddHandler(MessageType type, Dispatcher::Handler handler) {
  const bool is_unique_type = dispatcher_.handlers_.emplace(type.id, std::move(handler)).second;
  ROSTRUM_CHECK(is_unique_type);
  type_ids_.push_back(type.id);
}

}  // namespace rostrum
