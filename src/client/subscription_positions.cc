#include "client/subscription_positions.h"

#include <utility>

#include "client/connection/connection_manager.h"

namespace rostrum::client {

Result<Received<session::SubscribeReply>> SendSubscription(
    const std::shared_ptr<Connection>& connection, session::SubscribeRequest request,
    const std::function<session::AddPositionsRequest()>& read_page, CallContext& call) {
  session::AddPositionsRequest page = read_page();
  request.positions = std::move(page.positions);
  request.has_more_positions = page.has_more_positions;
  request.in_flight_events = std::move(page.in_flight_events);
  request.skipped_positions = std::move(page.skipped_positions);
  request.untracked_versions = std::move(page.untracked_versions);
  auto reply = CallNode(connection, request, call);
  while (reply.ok() && page.has_more_positions) {
    page = read_page();
    page.subscription = request.subscription;
    CallContext page_call = call.WithDeadline(AddTimeout(Clock::now(), request.timeout));
    ROSTRUM_RETURN_IF_ERROR(CallNode(connection, page, page_call));
  }
  while (reply.ok() && reply->message.has_more_positions) {
    auto start_page =
        CallNode(connection, session::ReadStartPositionsRequest{request.subscription}, call);
    ROSTRUM_RETURN_IF_ERROR(start_page);
    reply->message.has_more_positions = !start_page->message.empty();
    reply->message.positions.merge(start_page->message);
  }
  return reply;
}

}  // namespace rostrum::client
