#include "directory/subscription/subscription_service.h"

#include <map>

#include "base/errors.h"
#include "directory/subscription/subscriber_table.h"
#include "protocol/subscription_messages.h"

namespace rostrum {
namespace {

// A SubscriberTable that is listed in `registry` while it exists.
class ServedShard final : public SubscriberTable {
 public:
  using Registry = std::map<GroupId, ServedShard*>;

  ServedShard(Registry& registry, EventLoop& loop, ClusterView& view, const EventSource& source,
              GroupId shard, raft::Group& group)
      : SubscriberTable(loop, view, source, shard), registry_(registry), group_(group) {
    registry_[shard] = this;
  }
  ServedShard(const ServedShard&) = delete;
  ServedShard& operator=(const ServedShard&) = delete;
  ~ServedShard() override {
    std::erase_if(registry_, [this](const auto& entry) { return entry.second == this; });
  }

  raft::Group& group() const { return group_; }

 private:
  Registry& registry_;
  raft::Group& group_;
};

// Leadership can end during any suspension, so each handler looks up its shard again after one.
class SubscriptionServiceImpl final : public SubscriptionService {
 public:
  SubscriptionServiceImpl(Rpc& rpc, ClusterView& view)
      : loop_(rpc.loop()), view_(view), handlers_(rpc.dispatcher()) {
    handlers_.Register(this, &SubscriptionServiceImpl::ResolveStart);
    handlers_.Register(this, &SubscriptionServiceImpl::RegisterSubscriber);
    handlers_.Register(this, &SubscriptionServiceImpl::UnregisterSubscriber);
    handlers_.Register(this, &SubscriptionServiceImpl::FetchEvents);
    handlers_.Register(this, &SubscriptionServiceImpl::FindConsumers);
  }

  std::unique_ptr<ShardSubscriptions> ServeShard(GroupId shard, const EventSource& source,
                                                 raft::Group& group) override {
    return std::make_unique<ServedShard>(shards_, loop_, view_, source, shard, group);
  }

 private:
  Result<ServedShard*> FindShard(GroupId shard) const {
    const auto entry = shards_.find(shard);
    if (entry != shards_.end()) return entry->second;
    return MakeError(ErrorCode::kNotLeader, "this node does not lead shard {}", ToInteger(shard));
  }

  Task<Result<ServedShard*>> FindShardAfterReadBarrier(GroupId id) const {
    const Result<ServedShard*> shard = FindShard(id);
    ROSTRUM_CO_RETURN_IF_ERROR(shard);
    const Status status = co_await (*shard)->group().AwaitReadBarrier();
    ROSTRUM_CO_RETURN_IF_ERROR(status);
    co_return FindShard(id);
  }

  Task<Result<ResolveStartReply>> ResolveStart(ResolveStartRequest request) {
    Result<ServedShard*> shard = co_await FindShardAfterReadBarrier(request.shard);
    ROSTRUM_CO_RETURN_IF_ERROR(shard);
    // A stream that is deleted during the scan is deleted after this epoch, so the subscription
    // does not use its positions.
    ResolveStartReply reply{.applied_epoch = (*shard)->source().GetAppliedMap().epoch};
    reply.rollback_positions = GetRollbackPositions((*shard)->source(), request.patterns);
    if (request.start != StartPosition::kLatest) co_return reply;
    NameScanner scanner;
    for (const std::string& pattern : request.patterns) scanner.AddPattern(pattern);
    while (true) {
      const EventSource& source = (*shard)->source();
      scanner.VisitNextNames(source, [&](std::string_view name) {
        const Version latest = source.GetLatestVersion(name);
        if (latest > 1) reply.positions.emplace_hint(reply.positions.end(), name, latest - 1);
      });
      if (scanner.IsFinished()) co_return reply;
      co_await Sleep(loop_, Duration::zero());
      shard = FindShard(request.shard);
      ROSTRUM_CO_RETURN_IF_ERROR(shard);
    }
  }

  Task<Result<SubscriberToken>> RegisterSubscriber(RegisterSubscriberRequest request) {
    const Result<ServedShard*> shard = co_await FindShardAfterReadBarrier(request.shard);
    ROSTRUM_CO_RETURN_IF_ERROR(shard);
    co_return (*shard)->RegisterSubscriber(std::move(request));
  }

  void UnregisterSubscriber(const UnregisterSubscriberNotice& notice) {
    const Result<ServedShard*> shard = FindShard(notice.shard);
    if (shard.ok()) (*shard)->UnregisterSubscriber(notice.subscription, notice.attempt);
  }

  Task<Result<EventBatch>> FetchEvents(FetchEventsRequest request) {
    const TimePoint deadline =
        loop_.MakeDeadline(std::min(request.wait_time, view_.settings().failure_timeout));
    for (bool is_accepted = false;; is_accepted = true) {
      const Result<ServedShard*> shard = FindShard(request.shard);
      ROSTRUM_CO_RETURN_IF_ERROR(shard);
      const Result<Subscriber*> requester = (*shard)->FindRequester(request);
      ROSTRUM_CO_RETURN_IF_ERROR(requester);
      Subscriber& subscriber = **requester;
      if (!is_accepted) (*shard)->AcceptRequest(subscriber, request);
      std::optional<EventBatch> batch = (*shard)->BuildBatch(subscriber, loop_.HasPassed(deadline));
      if (batch) co_return std::move(*batch);
      const TimePoint wake_time = subscriber.CanCollectMore() ? loop_.GetTime() : deadline;
      co_await subscriber.WaitForChange(wake_time);
    }
  }

  Result<std::vector<NodeId>> FindConsumers(const FindConsumersRequest& request) {
    const Result<ServedShard*> shard = FindShard(request.shard);
    ROSTRUM_RETURN_IF_ERROR(shard);
    return (*shard)->FindConsumers(request.name, request.size, request.producer);
  }

  EventLoop& loop_;
  ClusterView& view_;
  ServedShard::Registry shards_;
  RpcHandlers handlers_;
};

}  // namespace

std::unique_ptr<SubscriptionService> SubscriptionService::Create(Rpc& rpc, ClusterView& view) {
  return std::make_unique<SubscriptionServiceImpl>(rpc, view);
}

}  // namespace rostrum
