#include "directory/subscription/subscription_service.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/errors.h"
#include "cluster/leader_client.h"
#include "directory/subscription/group_assigner.h"
#include "directory/subscription/silent_members.h"
#include "directory/subscription/subscriber_table.h"
#include "protocol/consumer_change_messages.h"
#include "protocol/names.h"
#include "protocol/subscription_messages.h"

namespace rostrum {
namespace {

// A SubscriberTable, and the assigners of the groups whose names hash to its shard. It is listed in
// `registry` while it exists.
class ServedShard final : public SubscriberTable {
 public:
  using Registry = std::map<RaftGroupId, ServedShard*>;

  ServedShard(Registry& registry, EventLoop& loop, ClusterView& view, const EventSource& source,
              RaftGroupId shard, raft::Group& group, const GroupTunables& tunables,
              std::function<void(ParkVersionRequest)> log_parking)
      : SubscriberTable(loop, view, source, shard, std::move(log_parking)),
        registry_(registry),
        loop_(loop),
        view_(view),
        tunables_(tunables),
        group_(group),
        leadership_epoch_(std::max(view.map().epoch, Epoch{1})),
        state_changed_(loop) {
    registry_[shard] = this;
  }
  ServedShard(const ServedShard&) = delete;
  ServedShard& operator=(const ServedShard&) = delete;
  ~ServedShard() override {
    std::erase_if(registry_, [this](const auto& entry) { return entry.second == this; });
    state_changed_.NotifyAll();
  }

  raft::Group& group() const { return group_; }

  // An older state may lack the cluster map, or have the versions of a deleted stream.
  bool HasAppliedEpoch(Epoch epoch) const {
    return is_open_ && source().GetAppliedMap().epoch >= std::max(epoch, leadership_epoch_);
  }
  Notifier::Waiter WaitForChange(TimePoint deadline) { return state_changed_.Wait(deadline); }

  void OnMapApplied() override {
    SubscriberTable::OnMapApplied();
    state_changed_.NotifyAll();
  }
  void SetShardOpen(bool is_open) override {
    if (std::exchange(is_open_, is_open) != is_open) state_changed_.NotifyAll();
  }

  std::vector<std::string> ListProblems() override {
    std::vector<std::string> problems = SubscriberTable::ListProblems();
    for (auto& [group, assigner] : assigners_) {
      std::ranges::move(assigner.ListProblems(), std::back_inserter(problems));
    }
    std::ranges::move(silent_members_.ListProblems(view_.map(), loop_.GetTime()),
                      std::back_inserter(problems));
    return problems;
  }

  SilentMembers& silent_members() { return silent_members_; }

  GroupAssigner* FindAssigner(const std::string& group) {
    const auto entry = assigners_.find(group);
    return entry == assigners_.end() ? nullptr : &entry->second;
  }
  GroupAssigner& GetAssigner(const std::string& group) {
    const auto entry = assigners_.try_emplace(group, loop_, view_, tunables_, group).first;
    if (sweeper_.GetTaskCount() == 0) sweeper_.Spawn(SweepAssigners());
    return entry->second;
  }

 private:
  Task<> SweepAssigners() {
    while (!assigners_.empty()) {
      co_await Sleep(loop_, tunables_.idle_report_interval);
      for (auto& [group, assigner] : assigners_) assigner.RemoveExpiredEntries();
      std::erase_if(assigners_, [](const auto& entry) { return entry.second.IsEmpty(); });
    }
  }

  Registry& registry_;
  EventLoop& loop_;
  const ClusterView& view_;
  const GroupTunables& tunables_;
  raft::Group& group_;
  Epoch leadership_epoch_;  // Of the node's map when it began to lead.
  bool is_open_ = true;
  Notifier state_changed_;
  std::map<std::string, GroupAssigner> assigners_;
  SilentMembers silent_members_;
  TaskGroup sweeper_;
};

// Leadership can end during any suspension, so each handler looks up its shard again after one.
class SubscriptionServiceImpl final : public SubscriptionService {
 public:
  SubscriptionServiceImpl(Rpc& rpc, ClusterView& view, const GroupTunables& tunables)
      : loop_(rpc.loop()),
        rpc_(rpc),
        view_(view),
        tunables_(tunables),
        leaders_(rpc, view),
        handlers_(rpc.dispatcher()) {
    ROSTRUM_CHECK(tunables.Validate().ok());
    handlers_.Register(this, &SubscriptionServiceImpl::ResolveStart);
    handlers_.Register(this, &SubscriptionServiceImpl::FindUndeletedStreams);
    handlers_.Register(this, &SubscriptionServiceImpl::RegisterSubscriber);
    handlers_.Register(this, &SubscriptionServiceImpl::UnregisterSubscriber);
    handlers_.Register(this, &SubscriptionServiceImpl::FetchEvents);
    handlers_.Register(this, &SubscriptionServiceImpl::FindConsumers);
    handlers_.Register(this, &SubscriptionServiceImpl::IsAcknowledged);
    handlers_.Register(this, &SubscriptionServiceImpl::FindFinishedEvents);
    handlers_.Register(this, &SubscriptionServiceImpl::ReportMember);
    handlers_.Register(this, &SubscriptionServiceImpl::RecordSilentMember);
    handlers_.Register(this, &SubscriptionServiceImpl::RemoveMember);
    handlers_.Register(this, &SubscriptionServiceImpl::PlanVersion);
    handlers_.Register(this, &SubscriptionServiceImpl::DescribeGroup);
    handlers_.Register(this, &SubscriptionServiceImpl::EvictMember);
  }

  std::unique_ptr<ShardSubscriptions> ServeShard(RaftGroupId shard, const EventSource& source,
                                                 raft::Group& group) override {
    return std::make_unique<ServedShard>(
        shards_, loop_, view_, source, shard, group, tunables_,
        [this](ParkVersionRequest request) { tasks_.Spawn(LogParking(std::move(request))); });
  }

 private:
  Result<ServedShard*> FindShard(RaftGroupId shard) const {
    const auto entry = shards_.find(shard);
    if (entry != shards_.end()) return entry->second;
    return MakeError(ErrorCode::kNotLeader, "this node does not lead shard {}", ToInteger(shard));
  }

  Task<Result<ServedShard*>> FindShardAfterReadBarrier(RaftGroupId id, Epoch epoch) const {
    const TimePoint deadline = loop_.MakeDeadline(view_.settings().failure_timeout);
    Result<ServedShard*> shard = FindShard(id);
    while (shard.ok() && !(*shard)->HasAppliedEpoch(epoch)) {
      if (loop_.HasPassed(deadline)) {
        // This code makes the caller retry, possibly with a leader that has a newer map.
        co_return MakeError(ErrorCode::kNotLeader,
                            "the leader of shard {} has not applied epoch {}", ToInteger(id),
                            ToInteger(epoch));
      }
      co_await (*shard)->WaitForChange(deadline);
      shard = FindShard(id);
    }
    ROSTRUM_CO_RETURN_IF_ERROR(shard);
    const Status status = co_await (*shard)->group().AwaitReadBarrier();
    ROSTRUM_CO_RETURN_IF_ERROR(status);
    co_return FindShard(id);
  }

  Task<Result<ResolveStartReply>> ResolveStart(ResolveStartRequest request) {
    Result<ServedShard*> shard = co_await FindShardAfterReadBarrier(request.shard, Epoch{});
    ROSTRUM_CO_RETURN_IF_ERROR(shard);
    // A stream that is deleted during the scan is deleted after this epoch, so the subscription
    // does not use its positions.
    ResolveStartReply reply{.applied_epoch = (*shard)->source().GetAppliedMap().epoch};
    reply.rollback_positions = GetRollbackPositions((*shard)->source(), request.patterns);
    if (request.start != StartPosition::kLatest) co_return reply;
    NameScanner scanner(std::move(request.cursor));
    if (scanner.IsFinished()) {
      for (const std::string& pattern : request.patterns) scanner.AddPattern(pattern);
    }
    while (true) {
      const EventSource& source = (*shard)->source();
      scanner.VisitNextNames(source, [&](std::string_view name) {
        const Version latest = source.GetLatestVersion(name);
        if (latest > 1) reply.positions.emplace_hint(reply.positions.end(), name, latest - 1);
      });
      if (scanner.IsFinished() || reply.positions.size() >= kMaxNamesPerRegistrationPage) {
        reply.next_cursor = scanner.cursor();
        co_return reply;
      }
      co_await Sleep(loop_, Duration::zero());
      shard = FindShard(request.shard);
      ROSTRUM_CO_RETURN_IF_ERROR(shard);
    }
  }

  Task<Result<std::vector<std::string>>> FindUndeletedStreams(FindUndeletedStreamsRequest request) {
    const Result<ServedShard*> shard =
        co_await FindShardAfterReadBarrier(request.shard, request.min_epoch);
    ROSTRUM_CO_RETURN_IF_ERROR(shard);
    const EventSource& source = (*shard)->source();
    std::vector<std::string> streams;
    for (const std::string& pattern : request.patterns) {
      size_t name_count = 0;
      source.VisitNames(pattern, "", [&](std::string_view name) {
        const bool has_existed = source.HasExistedSince(name, request.start_epoch);
        if (has_existed) streams.emplace_back(GetStreamName(name));
        return !has_existed && ++name_count < NameScanner::kStepSize / request.patterns.size();
      });
    }
    co_return streams;
  }

  Task<Result<SubscriberToken>> RegisterSubscriber(RegisterSubscriberRequest request) {
    const Result<ServedShard*> shard =
        co_await FindShardAfterReadBarrier(request.shard, request.spec.start_epoch);
    ROSTRUM_CO_RETURN_IF_ERROR(shard);
    co_return (*shard)->RegisterSubscriber(std::move(request));
  }

  void UnregisterSubscriber(const UnregisterSubscriberNotice& notice) {
    const Result<ServedShard*> shard = FindShard(notice.shard);
    if (shard.ok()) (*shard)->UnregisterSubscriber(notice);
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
      if (!is_accepted) {
        for (const auto& [producer, object] : (*shard)->AcceptRequest(subscriber, request)) {
          rpc_.Send(producer, ConsumersChangedNotice{object});
        }
      }
      std::optional<EventBatch> batch = (*shard)->BuildBatch(subscriber, loop_.HasPassed(deadline));
      if (batch) co_return std::move(*batch);
      const TimePoint wake_time = subscriber.CanCollectMore() ? loop_.GetTime() : deadline;
      co_await subscriber.WaitForChange(wake_time);
    }
  }

  Task<Result<std::vector<NodeId>>> FindConsumers(FindConsumersRequest request) {
    Result<ServedShard*> shard = FindShard(request.shard);
    ROSTRUM_CO_RETURN_IF_ERROR(shard);
    const std::vector<PlanVersionRequest> plans = (*shard)->PreparePlans(request);
    const TimePoint deadline =
        loop_.MakeDeadline(std::min(request.timeout / 2, tunables_.plan_timeout));
    std::vector<Task<Result<PlanVersionRequest::Reply>>> calls;
    calls.reserve(plans.size());
    for (const PlanVersionRequest& plan : plans) {
      calls.push_back(leaders_.Call(plan.shard, plan, deadline));
    }
    const auto replies = co_await RunAll(loop_, std::move(calls));
    std::map<std::string, SubscriptionId> advised_members;
    for (size_t index = 0; index < plans.size(); ++index) {
      if (!replies[index].ok()) continue;
      if (const auto member = *replies[index]) advised_members[plans[index].group] = *member;
    }
    shard = FindShard(request.shard);
    ROSTRUM_CO_RETURN_IF_ERROR(shard);
    co_return (*shard)->FindPlannedConsumers(request, advised_members);
  }

  Task<Result<bool>> IsAcknowledged(IsAcknowledgedRequest request) {
    const Result<ServedShard*> shard =
        co_await FindShardAfterReadBarrier(request.shard, request.call_epoch);
    ROSTRUM_CO_RETURN_IF_ERROR(shard);
    const EventSource& source = (*shard)->source();
    if (request.version == 0 || request.version > source.GetLatestVersion(request.name) ||
        source.GetAppliedMap().MayBeDeletedAfter(request.name, request.call_epoch)) {
      co_return false;
    }
    const auto event = source.FindNextEvent(request.name, request.group, request.version - 1);
    co_return !event || event->version > request.version;
  }

  Task<Result<FinishedEvents>> FindFinishedEvents(FindFinishedEventsRequest request) {
    const Result<ServedShard*> shard = co_await FindShardAfterReadBarrier(request.shard, Epoch{});
    ROSTRUM_CO_RETURN_IF_ERROR(shard);
    co_return (*shard)->FindFinishedEvents(request);
  }

  // Beyond the log's limit, or without a leader, the version stays parked only for this term.
  Task<> LogParking(ParkVersionRequest request) {
    const TimePoint deadline = loop_.MakeDeadline(view_.settings().failure_timeout);
    std::ignore = co_await leaders_.Call(request.shard, request, deadline);
  }

  Result<MemberAdvice> ReportMember(ReportMemberRequest request) {
    const Result<ServedShard*> shard = FindShard(request.shard);
    ROSTRUM_RETURN_IF_ERROR(shard);
    GroupAssigner& assigner = (*shard)->GetAssigner(request.group);
    return assigner.AcceptReport(std::move(request));
  }

  void RemoveMember(const RemoveMemberNotice& notice) {
    const Result<ServedShard*> shard = FindShard(notice.shard);
    GroupAssigner* assigner = shard.ok() ? (*shard)->FindAssigner(notice.group) : nullptr;
    if (assigner != nullptr) assigner->RemoveMember(notice.member, notice.attempt);
  }

  void RecordSilentMember(SilentMemberNotice notice) {
    const Result<ServedShard*> shard = FindShard(notice.shard);
    if (shard.ok()) (*shard)->silent_members().RecordNotice(std::move(notice), loop_.GetTime());
  }

  Result<PlanVersionRequest::Reply> PlanVersion(const PlanVersionRequest& request) {
    const Result<ServedShard*> shard = FindShard(request.shard);
    ROSTRUM_RETURN_IF_ERROR(shard);
    GroupAssigner* assigner = (*shard)->FindAssigner(request.group);
    return assigner == nullptr ? std::nullopt : assigner->PlanVersion(request);
  }

  Result<GroupDescription> DescribeGroup(const DescribeGroupRequest& request) {
    constexpr size_t kMaxListedVersionCount = 256;
    const Result<ServedShard*> shard = FindShard(request.shard);
    ROSTRUM_RETURN_IF_ERROR(shard);
    GroupDescription description{.parked_versions =
                                     (*shard)->failures().ListParkedVersions(request.group)};
    description.parked_count = description.parked_versions.size();
    description.parked_versions.resize(std::min(description.parked_count, kMaxListedVersionCount));
    if (GroupAssigner* assigner = (*shard)->FindAssigner(request.group)) {
      description.members = assigner->ListMembers();
    }
    return description;
  }

  Task<Result<EmptyReply>> EvictMember(EvictMemberRequest request) {
    for (bool has_begun = false;; has_begun = true) {
      const Result<ServedShard*> shard = FindShard(request.shard);
      ROSTRUM_CO_RETURN_IF_ERROR(shard);
      GroupAssigner* assigner = (*shard)->FindAssigner(request.group);
      if (!has_begun && (assigner == nullptr || !assigner->BeginEviction(request.member))) {
        co_return MakeError(ErrorCode::kNotFound, "group {:?} has no member {:016x}", request.group,
                            ToInteger(request.member));
      }
      if (assigner == nullptr || !assigner->IsEvicting(request.member)) co_return EmptyReply{};
      co_await Sleep(loop_, tunables_.min_report_interval);
    }
  }

  EventLoop& loop_;
  Rpc& rpc_;
  ClusterView& view_;
  const GroupTunables tunables_;
  LeaderClient leaders_;
  ServedShard::Registry shards_;
  TaskGroup tasks_;
  RpcHandlers handlers_;
};

}  // namespace

std::unique_ptr<SubscriptionService> SubscriptionService::Create(Rpc& rpc, ClusterView& view,
                                                                 const GroupTunables& tunables) {
  return std::make_unique<SubscriptionServiceImpl>(rpc, view, tunables);
}

}  // namespace rostrum
