#pragma once

#include <memory>

#include "client/connection/pending_reply.h"
#include "protocol/position_table.h"
#include "protocol/session_messages.h"

namespace rostrum::client {

// Sends `request` with `positions` in pages, so that their number has no limit. Each page may
// take `request.timeout`.
Result<Received<session::SubscribeReply>> SendSubscription(
    const std::shared_ptr<Connection>& connection, session::SubscribeRequest request,
    const PositionTable& positions, CallContext& call);

// Erases those of `positions` that have not advanced beyond `finished_positions`.
void ForgetPositions(const session::SubscriptionPositions& finished_positions,
                     PositionTable& positions);

}  // namespace rostrum::client
