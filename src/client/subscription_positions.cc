#include "client/subscription_positions.h"

#include <utility>

#include "client/connection/connection_manager.h"

namespace rostrum::client {
namespace {

// A page is at most about 4 MB, and occupies the node's loop for a few milliseconds.
constexpr size_t kMaxPositionsPerPage = 4096;

session::SubscriptionPositions TakePage(session::SubscriptionPositions& positions) {
  session::SubscriptionPositions page;
  while (!positions.empty() && page.size() < kMaxPositionsPerPage) {
    page.insert(page.end(), positions.extract(positions.begin()));
  }
  return page;
}

}  // namespace

Result<Received<session::SubscribeReply>> SendSubscription(
    const std::shared_ptr<Connection>& connection, session::SubscribeRequest request,
    CallContext& call) {
  session::SubscriptionPositions unsent_positions = std::exchange(request.positions, {});
  request.positions = TakePage(unsent_positions);
  request.has_more_positions = !unsent_positions.empty();
  auto reply = CallNode(connection, request, call);
  while (reply.ok() && !unsent_positions.empty()) {
    session::AddPositionsRequest page{request.subscription, TakePage(unsent_positions)};
    page.has_more_positions = !unsent_positions.empty();
    CallContext page_call = call.WithDeadline(AddTimeout(Clock::now(), request.timeout));
    ROSTRUM_RETURN_IF_ERROR(CallNode(connection, page, page_call));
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
