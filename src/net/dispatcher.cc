#include "net/dispatcher.h"

#include "base/errors.h"

namespace rostrum {

void Dispatcher::Dispatch(uint32_t type_id, ByteView payload, Responder responder) {
  if (const auto entry = handlers_.find(type_id); entry != handlers_.end()) {
    const Handler handler = entry->second;  // The handler may change the table.
    handler(payload, std::move(responder));
  } else if (responder) {
    responder(
        Encode(MakeError(ErrorCode::kUnavailable, "no handler for message type {:#x}", type_id)));
  }
}

RpcHandlers::~RpcHandlers() {
  for (const uint32_t type_id : type_ids_) dispatcher_.handlers_.erase(type_id);
}

void RpcHandlers::AddHandler(MessageType type, Dispatcher::Handler handler) {
  const bool is_unique_type = dispatcher_.handlers_.emplace(type.id, std::move(handler)).second;
  ROSTRUM_CHECK(is_unique_type);
  type_ids_.push_back(type.id);
}

}  // namespace rostrum
