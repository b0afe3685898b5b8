#include "client/subscription_positions.h"

#include <utility>

#include "client/connection/connection_manager.h"

namespace rostrum::client {

Result<Received<session::SubscribeReply>> SendSubscription(
    const std::shared_ptr<Connection>& connection, session::SubscribeRequest request,
    const PositionTable& positions, CallContext& call) {
  request.positions = positions.ReadPage("", session::kMaxPositionsPerPage);
  request.has_more_positions = request.positions.size() == session::kMaxPositionsPerPage;
  auto reply = CallNode(connection, request, call);
  for (session::AddPositionsRequest page{request.subscription, std::move(request.positions),
                                         request.has_more_positions};
       reply.ok() && page.has_more_positions;) {
    page.positions =
        positions.ReadPage(page.positions.rbegin()->first, session::kMaxPositionsPerPage);
    page.has_more_positions = page.positions.size() == session::kMaxPositionsPerPage;
    CallContext page_call = call.WithDeadline(AddTimeout(Clock::now(), request.timeout));
    ROSTRUM_RETURN_IF_ERROR(CallNode(connection, page, page_call));
  }
  while (reply.ok() && reply->message.has_more_positions) {
    auto page =
        CallNode(connection, session::ReadStartPositionsRequest{request.subscription}, call);
    ROSTRUM_RETURN_IF_ERROR(page);
    reply->message.has_more_positions = !page->message.empty();
    reply->message.positions.merge(page->message);
  }
  return reply;
}

void ForgetPositions(const session::SubscriptionPositions& finished_positions,
                     PositionTable& positions) {
  for (const auto& [name, finished_position] : finished_positions) {
    if (positions.GetPosition(name) <= finished_position) positions.SetPosition(name, 0);
  }
}

}  // namespace rostrum::client
