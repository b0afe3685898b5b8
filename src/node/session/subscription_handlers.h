#pragma once

#include <map>
#include <memory>
#include <vector>

#include "node/session/group_handlers.h"
#include "node/session/session_context.h"
#include "protocol/ack_messages.h"
#include "protocol/group_messages.h"
#include "protocol/session_messages.h"

namespace rostrum {

class SubscriptionFeed;

// Serves one client session's Subscribe, Poll and Unsubscribe messages. Destroying it ends the
// session's subscriptions, which moves their names to other group members. `context` outlives it.
class SubscriptionHandlers {
 public:
  explicit SubscriptionHandlers(SessionContext& context);

  // The client subscribes again at its next poll. Returns a notice for each closed group member.
  std::vector<SilentMemberNotice> CloseSubscriptions();

 private:
  Task<Result<session::SubscribeReply>> Subscribe(session::SubscribeRequest request);
  Task<Result<session::PollReply>> Poll(session::PollRequest request);
  Task<Result<session::AckBatchRequest::Reply>> AckBatch(session::AckBatchRequest request);
  Result<bool> Nack(const session::NackRequest& request);
  Task<Result<bool>> IsAcknowledged(session::IsAcknowledgedRequest request);
  Result<EmptyReply> AddPositions(const session::AddPositionsRequest& request);
  Result<session::SubscriptionPositions> ReadStartPositions(
      const session::ReadStartPositionsRequest& request);
  void ReportDeliveries(const session::ReportDeliveriesNotice& notice);
  void Unsubscribe(const session::UnsubscribeNotice& notice);
  Result<SubscriptionFeed*> FindFeed(SubscriptionId id) const;

  SessionContext& context_;
  std::map<SubscriptionId, std::shared_ptr<SubscriptionFeed>> feeds_;
  GroupHandlers group_handlers_{context_};
  RpcHandlers handlers_;
};

}  // namespace rostrum
