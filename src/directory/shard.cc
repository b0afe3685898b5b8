#include "directory/shard.h"

#include "base/scope_exit.h"
#include "directory/state/map_update.h"
#include "directory/state/shard_snapshot.h"

namespace rostrum {
namespace {

// Keeps `is_active` true during its lifetime.
class TrackedSnapshotSource : public ShardSnapshotSource {
 public:
  TrackedSnapshotSource(const ShardState& state, bool& is_active)
      : ShardSnapshotSource(state), is_active_(is_active) {
    is_active_ = true;
  }
  ~TrackedSnapshotSource() override { is_active_ = false; }

 private:
  bool& is_active_;
};

// Returns the end of the first part of `range`. A range that will be refused is not split.
Version FindStepEnd(const Catalog& catalog, std::string_view name, VersionRange range) {
  const std::optional<NameId> id = catalog.FindName(name);
  if (!id || range.last > catalog.GetName(*id).latest_version) return range.last;
  const std::span<const VersionId> ids = catalog.GetVersions(*id, range);
  return ids.size() > kScanStepSize ? catalog.GetVersion(ids[kScanStepSize]).version - 1
                                    : range.last;
}

Task<Result<bool>> ScanForVersionOnlyOn(const LeaderContext& context, std::vector<NodeId> nodes) {
  std::optional cursor = ReplicaTracker::HolderCursor();
  while (!context.state().replicas().ScanForVersionOnlyOn(nodes, cursor)) {
    if (!cursor) co_return false;
    co_await Sleep(context.loop(), Duration::zero());
  }
  co_return true;
}

ShardLogEntry DecodeEntry(ByteView command) {
  Result<ShardLogEntry> entry = Decode<ShardLogEntry>(command);
  // The log is checksummed, so only a newer build can have written such an entry. Skipping it would
  // make this replica diverge.
  ROSTRUM_CHECK(entry.ok());
  return std::move(*entry);
}

}  // namespace

Status MakeNotLeaderError(RaftGroupId shard) {
  return MakeError(ErrorCode::kNotLeader, "this node does not lead shard {}", ToInteger(shard));
}

Shard::Shard(RaftGroupId id, Rpc& rpc, ClusterView& view, raft::Host& host,
             SubscriptionService& subscription_service, LeaderAnnouncer announce_leader)
    : id_(id),
      rpc_(rpc),
      view_(view),
      subscription_service_(subscription_service),
      announce_leader_(std::move(announce_leader)),
      map_applied_(rpc.loop()),
      group_(host.OpenGroup(id, *this)) {}

Task<Result<CommitReply>> Shard::CommitVersion(CommitRequest request) {
  const ObjectDescriptor object = request.object;
  const NodeId coordinator = request.coordinator;
  ROSTRUM_CO_RETURN_IF_ERROR(co_await AwaitWritableState(GetRequiredEpoch(request)));
  for (std::optional<TimePoint> deadline; !AdmitCommit(request);) {
    EventLoop& loop = rpc_.loop();
    if (!deadline) deadline = loop.MakeDeadline(view_.settings().failure_timeout);
    if (loop.HasPassed(*deadline)) {
      // This code makes the caller retry.
      co_return MakeError(ErrorCode::kNotLeader, "the put of {:?} waits for a rollback",
                          object.name);
    }
    // A hold can also expire.
    co_await run_record_applied_.Wait(loop.MakeDeadline(leader_->context().GetRetryDelay()));
    ROSTRUM_CO_RETURN_IF_ERROR(co_await AwaitWritableState(GetRequiredEpoch(request)));
  }
  leader_->quotas().CheckToken(request);
  auto proposal = leader_->context().Propose(std::move(request));
  Result<CommitReply> reply = co_await proposal;
  if (reply.ok() && leader_) {
    reply->consumer_nodes =
        leader_->subscriptions().FindConsumers(object.name, object.size, coordinator);
  }
  co_return reply;
}

bool Shard::AdmitCommit(const CommitRequest& request) {
  // A request without claims only queries a decision.
  if (!request.sequence || !request.metadata.step || request.claims.empty() ||
      request.regenerated_object) {
    return true;
  }
  return leader_->subscriptions().AdmitPut(request.object.name, *request.metadata.step);
}

Task<Result<VersionRecord>> Shard::LookUpVersion(const LookupRequest& request) {
  const TimePoint deadline = rpc_.loop().MakeDeadline(request.wait_time);
  Result<VersionRecord> record = co_await ReadState(request);
  while (record.code() == ErrorCode::kNotFound && !rpc_.loop().HasPassed(deadline)) {
    if (waiting_lookup_count_ >= kMaxWaitingLookupCount) {
      co_return MakeError(ErrorCode::kUnavailable, "shard {} is at its limit of {} waiting lookups",
                          ToInteger(id_), kMaxWaitingLookupCount);
    }
    co_await AwaitNextVersion(request.name, deadline);
    if (!leader_) co_return MakeNotLeaderError(id_);
    // The state is at least as new as at the read barrier, so it needs no second one.
    record = ShardReader(*state_).Read(request);
  }
  if (record.code() == ErrorCode::kRetired && request.pinned_input && !request.is_background &&
      leader_) {
    if (auto pinned =
            cut_pins_.FindPinnedRecord(state_->map(), request.name, *request.pinned_input)) {
      record = *std::move(pinned);
    }
  }
  if (record.ok() && record->relies_on_lineage && leader_ && !request.is_background) {
    leader_->regenerator().PrioritizeObject(record->object.id);
  }
  co_return record;
}

// Uses one log entry for each kScanStepSize live versions.
Task<Result<EmptyReply>> Shard::AckVersions(AckRequest request) {
  const Version last_version = request.last_version;
  for (; request.first_version <= last_version; request.first_version = request.last_version + 1) {
    ROSTRUM_CO_RETURN_IF_ERROR(co_await AwaitWritableState(GetRequiredEpoch(request)));
    request.last_version =
        FindStepEnd(state_->catalog(), request.name, {request.first_version, last_version});
    // A regeneration gives the version another object.
    if (request.read_object) {
      request.read_object = state_->lineage().GetCurrentId(*request.read_object);
    }
    auto proposal = leader_->context().Propose(request);
    const Result<EmptyReply> reply = co_await proposal;
    ROSTRUM_CO_RETURN_IF_ERROR(reply);
  }
  co_return EmptyReply{};
}

Task<Result<ReadChecksumRequest::Reply>> Shard::ReadChecksum(ReadChecksumRequest request) {
  co_return checksummer_.ReadChecksum(*state_, request.log_time);
}

Task<Result<ResolvePinsRequest::Reply>> Shard::ResolvePins(ResolvePinsRequest request) {
  if (!leader_) co_return MakeNotLeaderError(id_);
  RemoveUnchangedQueries(state_->lineage(), request);
  if (request.queries.empty()) co_return ResolvePinsRequest::Reply();
  auto proposal = ProposeRequest(std::move(request));
  co_return co_await proposal;
}

Task<Result<CountMissingReplicasRequest::Reply>> Shard::CountMissingReplicas(
    CountMissingReplicasRequest request) {
  if (!leader_) co_return MakeNotLeaderError(id_);
  CountMissingReplicasRequest::Reply counts;
  for (const ObjectId object : request.objects) {
    if (state_->lineage().FindRegenerableOutput(object) == nullptr) continue;
    if (const std::optional<VersionId> id = state_->catalog().FindObject(object)) {
      counts[object] =
          SubtractSaturating(state_->replicas().GetPromisedProtection(*id).replica_count,
                             state_->catalog().GetVersion(*id).replicas.size());
    }
  }
  co_return counts;
}

Task<Result<RetireLostVersionsRequest::Reply>> Shard::RetireLostVersions(
    RetireLostVersionsRequest request) {
  const ListVersionsRequest list{id_, request.pattern, /*omits_live_versions=*/true,
                                 request.cursor};
  const Result<VersionPage<VersionRecord>> page = co_await ReadState(list);
  ROSTRUM_CO_RETURN_IF_ERROR(page);
  RetireLostVersionsRequest::Reply reply{.next_cursor = page->next_cursor};
  if (page->lost_versions.empty()) co_return reply;
  const auto probe =
      leader_->RunDuringTerm(leader_->loss_detector().ConfirmLosses(page->lost_versions));
  const Result<std::vector<ObjectId>> objects = co_await AwaitValue(probe);
  ROSTRUM_CO_RETURN_IF_ERROR(objects);
  auto proposal = ProposeRequest(RetireLostCommand{*objects, request.call_log_time});
  const Result<uint64_t> retired_count = co_await proposal;
  ROSTRUM_CO_RETURN_IF_ERROR(retired_count);
  reply.retired_count = *retired_count;
  co_return reply;
}

Task<Result<bool>> Shard::HasVersionOnlyOn(const ShardStatusRequest& request) {
  const ReadClockRequest barrier{id_};
  ROSTRUM_CO_RETURN_IF_ERROR(co_await AwaitAppliedEpoch(GetRequiredEpoch(request)));
  ROSTRUM_CO_RETURN_IF_ERROR(co_await ReadState(barrier));
  std::vector<NodeId> nodes = request.silent_nodes;
  std::ranges::sort(nodes);
  // Version ids differ between states, so the scan must not outlast the leadership.
  const auto scan = leader_->RunDuringTerm(ScanForVersionOnlyOn(leader_->context(), nodes));
  co_return co_await AwaitValue(scan);
}

Task<Result<ShardStatus>> Shard::GetStatus(const ShardStatusRequest& request) {
  // The counters are read last, so they show any replica that a version loses during the scan.
  Result<bool> needs_silent_nodes = false;
  if (!request.silent_nodes.empty()) needs_silent_nodes = co_await HasVersionOnlyOn(request);
  ROSTRUM_CO_RETURN_IF_ERROR(needs_silent_nodes);
  Result<ShardStatus> status = co_await ReadState(request);
  if (status.ok() && state_->replicas().HasStaleHealth()) {
    // A caller that sees a node dead must see its versions under-protected.
    while (leader_ && state_->replicas().HasStaleHealth()) co_await map_applied_.Wait();
    if (!leader_) co_return MakeNotLeaderError(id_);
    status = ShardReader(*state_).Read(request);
  }
  if (status.ok()) {
    status->leader = rpc_.local_node();
    status->needs_silent_nodes = *needs_silent_nodes;
    const raft::GroupStatus group_status = group_->GetStatus();
    status->voters = group_status.voters;
    status->quorum = {group_status.voter_count, group_status.stalled_nodes};
    if (leader_) status->recipes = leader_->recipes().ListRecipes();
    for (const NodeId voter : status->voters) {
      if (leader_ && leader_->checksums().divergent_voters().contains(voter)) {
        status->divergent_voters.push_back(voter);
      }
    }
    if (leader_) status->problems = leader_->runs().ListProblems();
    if (leader_) {
      std::ranges::move(leader_->subscriptions().ListProblems(),
                        std::back_inserter(status->problems));
    }
    status->usage = {state_->GetMemoryBytes(), snapshot_count_, is_taking_snapshot_,
                     state_->memory_budget_bytes()};
    if (leader_) status->usage.retired_input_bytes = leader_->pin_resolver().SumRetiredInputBytes();
  }
  co_return status;
}

Task<Result<EmptyReply>> Shard::AwaitEpoch(const AwaitEpochRequest& request) {
  const Status status = co_await AwaitAppliedEpoch(request.epoch);
  ROSTRUM_CO_RETURN_IF_ERROR(status);
  while (leader_ && state_->IsSweeping()) co_await map_applied_.Wait();
  if (!leader_) co_return MakeNotLeaderError(id_);
  co_return EmptyReply{};
}

Task<Result<RunRecordList>> Shard::ListRunRecords(ListRunRecordsRequest request) {
  ROSTRUM_CO_RETURN_IF_ERROR(co_await group_->AwaitReadBarrier());
  if (!leader_) co_return MakeNotLeaderError(id_);
  co_return MakeRunRecordList(*state_, request);
}

Task<Status> Shard::AwaitAppliedEpoch(Epoch epoch) {
  // A change of a stream does not wait for a lost shard.
  epoch = std::max(epoch, leadership_epoch_);
  while (leader_ && (state_->map().epoch < epoch || !state_->recovery().header().is_open)) {
    const bool is_notified =
        co_await map_applied_.Wait(rpc_.loop().MakeDeadline(view_.settings().failure_timeout));
    if (!is_notified) {
      // This code makes the caller retry, possibly with a leader that has a newer map.
      co_return MakeError(ErrorCode::kNotLeader, "the leader of shard {} has not received epoch {}",
                          ToInteger(id_), ToInteger(epoch));
    }
  }
  if (!leader_) co_return MakeNotLeaderError(id_);
  co_return Status();
}

Task<Status> Shard::AwaitWritableState(Epoch epoch) {
  // A hold can also begin while the request waits for its epoch.
  const bool may_wait = leader_ && (leader_->cuts().IsHolding() || state_->map().epoch < epoch);
  return may_wait ? AwaitHoldEnd(epoch) : AwaitAppliedEpoch(epoch);
}

Task<Status> Shard::AwaitHoldEnd(Epoch epoch) {
  ROSTRUM_CO_RETURN_IF_ERROR(co_await AwaitAppliedEpoch(epoch));
  if (!leader_->cuts().IsHolding()) co_return Status();
  const auto hold = leader_->RunDuringTerm(leader_->cuts().AwaitHoldEnd());
  co_await hold.Wait();
  co_return co_await AwaitAppliedEpoch(epoch);
}

Task<> Shard::AwaitNextVersion(const std::string& name, TimePoint deadline) {
  ++waiting_lookup_count_;
  const ScopeExit unregister([&] {
    --waiting_lookup_count_;
    const auto entry = version_notifiers_.find(name);
    if (entry != version_notifiers_.end() && !entry->second.HasWaiters()) {
      version_notifiers_.erase(entry);
    }
  });
  Notifier& notifier = version_notifiers_.try_emplace(name, rpc_.loop()).first->second;
  co_await notifier.Wait(deadline);
}

void Shard::ScheduleHealthRefresh() {
  if (state_->replicas().HasStaleHealth() && refresh_task_.GetTaskCount() == 0) {
    refresh_task_.Spawn(RefreshHealth());
  }
}

Task<> Shard::RefreshHealth() {
  while (state_->replicas().HasStaleHealth()) {
    co_await Sleep(rpc_.loop(), Duration::zero());
    state_->RefreshHealth();
    if (leader_) leader_->OnCommandApplied(TickCommand{});  // It has the effects of a sweep step.
  }
  map_applied_.NotifyAll();
}

Result<ClusterMap> Shard::ReadLoggedMap(const raft::Host& host) const {
  ClusterMap map = state_->map();
  const auto apply_update = [&](const ShardLogEntry& entry) {
    const auto* update = std::get_if<UpdateMapCommand>(&entry.command);
    if (update != nullptr && update->base_epoch == map.epoch) ApplyMapUpdate(*update, map);
  };
  std::ranges::for_each(state_->deferred_entries(), apply_update);
  ROSTRUM_RETURN_IF_ERROR(host.VisitUnappliedCommands(
      id_, [&](ByteView command) { apply_update(DecodeEntry(command)); }));
  return map;
}

bool Shard::IsShutdownCommand(ByteView command) const {
  const ShardLogEntry entry = DecodeEntry(command);
  const auto* update = std::get_if<UpdateMapCommand>(&entry.command);
  return update != nullptr && update->phase == SpacePhase::kStopping;
}

Bytes Shard::Apply(ByteView command) {
  const ShardLogEntry entry = DecodeEntry(command);
  const bool was_sweeping = state_->IsSweeping();
  Bytes reply = state_->ApplyEntry(entry);
  if (std::holds_alternative<ChecksumCommand>(entry.command)) checksummer_.StartChecksum(state_);
  ScheduleHealthRefresh();
  cut_pins_.OnCommandApplied(entry.command, *state_);
  if (!leader_) return reply;

  leader_->OnCommandApplied(entry.command);
  if (std::holds_alternative<ApplyRunRecordCommand>(entry.command)) run_record_applied_.NotifyAll();
  if (state_->effects().has_new_version) {
    const auto notifier =
        version_notifiers_.find(std::get<CommitRequest>(entry.command).object.name);
    if (notifier != version_notifiers_.end()) notifier->second.NotifyAll();
  } else if (std::holds_alternative<UpdateMapCommand>(entry.command) ||
             std::holds_alternative<OpenShardCommand>(entry.command) ||
             was_sweeping != state_->IsSweeping()) {
    map_applied_.NotifyAll();
  }
  return reply;
}

std::unique_ptr<raft::SnapshotSource> Shard::BeginSnapshot() {
  ++snapshot_count_;
  return std::make_unique<TrackedSnapshotSource>(*state_, is_taking_snapshot_);
}

std::unique_ptr<raft::SnapshotSink> Shard::BeginRestore() {
  ROSTRUM_CHECK(!leader_);
  const auto decode_part = [](ByteView part, std::shared_ptr<ShardState>& state) {
    return ShardRestorer::RestorePart(part, *state);
  };
  const auto apply_command = [](ByteView command, std::shared_ptr<ShardState>& state) {
    state->ApplyEntry(DecodeEntry(command));
  };
  return std::make_unique<raft::SwappingSnapshotSink<std::shared_ptr<ShardState>>>(
      state_, decode_part, std::make_shared<ShardState>(), apply_command);
}

void Shard::OnLeadershipStarted(raft::Term term) {
  state_->ApplyDeferredEntries(kCurrentShardRules);
  leadership_epoch_ = view_.map().epoch;
  leader_ = std::make_unique<ShardLeader>(
      LeaderContext(id_, rpc_, view_, *group_, *state_, group_->GetStatus().inherited_idle_time),
      subscription_service_, cut_pins_);
  ScheduleHealthRefresh();
  announce_leader_(id_, term);
}

void Shard::OnLeadershipEnded() {
  leader_.reset();
  map_applied_.NotifyAll();
  for (auto& [name, notifier] : version_notifiers_) notifier.NotifyAll();
}

}  // namespace rostrum
