#include "node/session/subscription_handlers.h"

#include "base/errors.h"
#include "cluster/holder_liveness.h"
#include "node/subscription/ack_router.h"
#include "node/subscription/subscription_feed.h"

namespace rostrum {
namespace {

constexpr size_t kMaxSubscriptionsPerSession = 1024;
// Each subscription prefetches up to this part of the arena.
constexpr uint64_t kPrefetchBudgetDivisor = 4;

ObjectAccess MakeObjectAccess(SessionContext& context) {
  ObjectAccess access;
  access.open = [&context](const VersionRecord& record) {
    return context.reader.Open(record, context.is_local, kNoDeadline, /*ignores_group_loss=*/true,
                               ReadClass::kPrefetch);
  };
  access.has_responsive_holder = [&context](const VersionRecord& record) {
    return HasResponsiveHolder(record, context.view);
  };
  access.get_received_bytes = [&context](ObjectId object) {
    const std::shared_ptr<Copy> copy = context.store.FindCopy(object);
    return copy ? std::optional(copy->GetReadyBytes()) : std::nullopt;
  };
  access.on_handoff = [&context, subscription_time = context.loop.GetTime()](ObjectId object,
                                                                             TimePoint start_time) {
    if (const std::shared_ptr<Copy> copy = context.store.FindCopy(object))
      start_time =
          std::min(start_time, std::max(context.store.GetArrivalTime(*copy), subscription_time));
    context.reader.handoff_times().RecordDuration(context.loop.GetTime() - start_time);
  };
  if (context.is_local) {
    access.prefetch = [&context](const VersionRecord& record) {
      return context.reader.Prefetch(record);
    };
    access.holder_loader = &context.holder_loader;
  }
  access.prefetch_budget_bytes =
      context.store.GetUsage().ram_capacity_bytes / kPrefetchBudgetDivisor;
  return access;
}

}  // namespace

SubscriptionHandlers::SubscriptionHandlers(SessionContext& context)
    : context_(context), handlers_(context.dispatcher) {
  handlers_.Register(this, &SubscriptionHandlers::Subscribe);
  handlers_.Register(this, &SubscriptionHandlers::AddPositions);
  handlers_.Register(this, &SubscriptionHandlers::ReadStartPositions);
  handlers_.Register(this, &SubscriptionHandlers::Poll);
  handlers_.Register(this, &SubscriptionHandlers::AckBatch);
  handlers_.Register(this, &SubscriptionHandlers::Nack);
  handlers_.Register(this, &SubscriptionHandlers::ReportDeliveries);
  handlers_.Register(this, &SubscriptionHandlers::IsAcknowledged);
  handlers_.Register(this, &SubscriptionHandlers::Unsubscribe);
}

Task<Result<session::SubscribeReply>> SubscriptionHandlers::Subscribe(
    session::SubscribeRequest request) {
  const SubscriptionId id = request.subscription;
  Unsubscribe({id});
  if (feeds_.size() >= kMaxSubscriptionsPerSession) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "a client can have at most {} open subscriptions",
                        kMaxSubscriptionsPerSession);
  }
  const auto feed = std::make_shared<SubscriptionFeed>(
      context_.rpc, context_.view, context_.leaders, MakeObjectAccess(context_));
  feeds_[id] = feed;
  auto subscribing = feed->Subscribe(std::move(request));
  Result<session::SubscribeReply> reply = co_await subscribing;
  if (!reply.ok()) std::erase_if(feeds_, [&](const auto& entry) { return entry.second == feed; });
  co_return reply;
}

Result<SubscriptionFeed*> SubscriptionHandlers::FindFeed(SubscriptionId id) const {
  if (const auto entry = feeds_.find(id); entry != feeds_.end()) return entry->second.get();
  return Status(ErrorCode::kUnavailable, "the session has no such subscription");
}

Result<EmptyReply> SubscriptionHandlers::AddPositions(const session::AddPositionsRequest& request) {
  const Result<SubscriptionFeed*> feed = FindFeed(request.subscription);
  ROSTRUM_RETURN_IF_ERROR(feed);
  (*feed)->AddPositions(request);
  return EmptyReply{};
}

Result<session::SubscriptionPositions> SubscriptionHandlers::ReadStartPositions(
    const session::ReadStartPositionsRequest& request) {
  const Result<SubscriptionFeed*> feed = FindFeed(request.subscription);
  ROSTRUM_RETURN_IF_ERROR(feed);
  return (*feed)->TakeStartPositions();
}

Task<Result<session::PollReply>> SubscriptionHandlers::Poll(session::PollRequest request) {
  const auto entry = feeds_.find(request.subscription);
  if (entry == feeds_.end()) {
    co_return Status(ErrorCode::kNotFound, "the session has no such subscription");
  }
  const std::shared_ptr<SubscriptionFeed> feed = entry->second;
  feed->ApplyReport(request.report);
  auto result = co_await feed->Poll(context_.loop.MakeDeadline(request.timeout));
  ROSTRUM_CO_RETURN_IF_ERROR(result);
  for (size_t index = 0; index < result->objects.size(); ++index) {
    if (std::optional<OpenedObject>& object = result->objects[index]) {
      result->reply.events[index].object = context_.ExportObject(std::move(*object));
    }
  }
  co_return std::move(result->reply);
}

Task<Result<session::AckBatchRequest::Reply>> SubscriptionHandlers::AckBatch(
    session::AckBatchRequest request) {
  co_return co_await RouteAcknowledgements(context_.loop, context_.view, context_.leaders,
                                           std::move(request.acknowledgements),
                                           context_.loop.MakeDeadline(request.timeout));
}

Result<bool> SubscriptionHandlers::Nack(const session::NackRequest& request) {
  const Result<SubscriptionFeed*> feed = FindFeed(request.subscription);
  return feed.ok() && (*feed)->ApplyReport(request.report);
}

void SubscriptionHandlers::ReportDeliveries(const session::ReportDeliveriesNotice& notice) {
  const Result<SubscriptionFeed*> feed = FindFeed(notice.subscription);
  if (feed.ok()) (*feed)->ApplyReport(notice.report);
}

Task<Result<bool>> SubscriptionHandlers::IsAcknowledged(session::IsAcknowledgedRequest request) {
  return context_.leaders.CallShard(request.shard_request,
                                    context_.loop.MakeDeadline(request.timeout));
}

std::vector<SilentMemberNotice> SubscriptionHandlers::CloseSubscriptions() {
  std::vector<SilentMemberNotice> notices;
  while (!feeds_.empty()) {
    if (auto notice = feeds_.begin()->second->MakeSilenceNotice()) {
      notices.push_back(std::move(*notice));
    }
    Unsubscribe({feeds_.begin()->first});
  }
  return notices;
}

void SubscriptionHandlers::Unsubscribe(const session::UnsubscribeNotice& notice) {
  if (const auto entry = feeds_.extract(notice.subscription)) entry.mapped()->Close(notice);
}

}  // namespace rostrum
