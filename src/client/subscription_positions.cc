#include "client/subscription_positions.h"

#include <utility>

#include "client/connection/connection_manager.h"

namespace rostrum::client {

Result<Received<session::SubscribeReply>> SendSubscription(
    const std::shared_ptr<Connection>& connection, session::SubscribeRequest request,
    CallContext& call) {
  session::SubscriptionPositions unsent_positions = std::exchange(request.positions, {});
  request.positions = session::TakePositionPage(unsent_positions);
  request.has_more_positions = !unsent_positions.empty();
  auto reply = CallNode(connection, request, call);
  while (reply.ok() && !unsent_positions.empty()) {
    session::AddPositionsRequest page{request.subscription,
                                      session::TakePositionPage(unsent_positions)};
    page.has_more_positions = !unsent_positions.empty();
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
                     session::SubscriptionPositions& positions) {
  for (const auto& [name, finished_position] : finished_positions) {
    const auto entry = positions.find(name);
    if (entry != positions.end() && entry->second <= finished_position) positions.erase(entry);
  }
}

}  // namespace rostrum::client
