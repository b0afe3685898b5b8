#pragma once

#include <functional>
#include <memory>

#include "client/connection/pending_reply.h"
#include "protocol/session_messages.h"

namespace rostrum::client {

// Sends `request` with the pages that `read_page` returns, so that their number has no limit. Each
// page may take `request.timeout`.
Result<Received<session::SubscribeReply>> SendSubscription(
    const std::shared_ptr<Connection>& connection, session::SubscribeRequest request,
    const std::function<session::AddPositionsRequest()>& read_page, CallContext& call);

}  // namespace rostrum::client
