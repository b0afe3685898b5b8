#include "directory/shard_leader.h"

#include <algorithm>
#include <chrono>

#include "base/errors.h"
#include "directory/flush_role_sender.h"
#include "directory/shard_budget.h"
#include "directory/shard_opener.h"
#include "directory/state/map_update.h"
#include "directory/state/name_reclamation.h"

namespace rostrum {
namespace {

constexpr Duration kMinTickInterval = std::chrono::milliseconds(50);
// A restart of all voters loses the time since the last entry, so it delays min_age by at most
// this.
constexpr Duration kMaxTickInterval = std::chrono::seconds(5);
// The same bound for versions whose stream gets a min_age only later.
constexpr Duration kIdleTickInterval = std::chrono::seconds(30);

// Returns the log time at which an otherwise idle shard needs an entry, or Duration::max().
Duration GetNextTickTime(const ShardState& state) {
  if (state.IsSweeping() || NeedsReclamation(state) || !state.replicas().surplus_versions().empty())
    return state.time();
  const std::optional<Duration> deadline = state.GetNextDeadline();
  if (deadline)
    return std::clamp(*deadline, state.time() + kMinTickInterval, state.time() + kMaxTickInterval);
  return state.catalog().versions().GetRowCount() == 0 ? Duration::max()
                                                       : state.time() + kIdleTickInterval;
}

TickCommand MakeTick(const ShardState& state) {
  TickCommand tick;
  for (const VersionId id : state.replicas().surplus_versions()) {
    tick.surplus_objects.push_back(state.catalog().GetVersion(id).object);
    if (tick.surplus_objects.size() == kScanStepSize) break;
  }
  PlanReclamation(state, tick);
  return tick;
}

}  // namespace

ShardLeader::ShardLeader(const LeaderContext& context, SubscriptionService& subscription_service,
                         CutPins& cut_pins)
    : context_(context),
      reader_(context.state(), context.shard()),
      subscriptions_(subscription_service.ServeShard(context.shard(), reader_, context.group())),
      drop_sender_(context_, cut_pins),
      cuts_(context_, cut_pins, drop_sender_),
      deadline_changed_(context.loop()) {
  subscriptions_->SetShardOpen(context_.state().recovery().header().is_open);
  tasks_.Spawn(ScanDegradedVersions());
  pin_resolver_.OnStateChanged();
  tasks_.Spawn(ProposeMapUpdates());
  tasks_.Spawn(ProposeTicks());
  tasks_.Spawn(CompactDerivedStreams());
  tasks_.Spawn(OpenRecoveredShard(context_, leaders_, runs_));
}

void ShardLeader::OnCommandApplied(const ShardCommand& command) {
  const ShardEffects& effects = context_.state().effects();
  if (const auto* commit = std::get_if<CommitRequest>(&command)) {
    if (effects.has_new_version) {
      subscriptions_->OnVersionCommitted(commit->object, commit->coordinator);
      if (commit->pins) recipe_monitor_.WatchRecipe(commit->lineage.value().recipe);
    }
  } else if (const auto* restore = std::get_if<RestoreNameRequest>(&command)) {
    subscriptions_->OnVersionCommitted({.name = restore->name}, NodeId{});  // A new retired range.
  } else if (const auto* batch = std::get_if<RestoreNameBatchRequest>(&command)) {
    for (const RestoreNameRequest& request : batch->requests)
      subscriptions_->OnVersionCommitted({.name = request.name}, NodeId{});
  } else if (const auto* park = std::get_if<ParkVersionRequest>(&command)) {
    subscriptions_->OnVersionParked(*park);
  } else if (const auto* retry = std::get_if<RetryParkedRequest>(&command)) {
    subscriptions_->OnParkedVersionsRetried(*retry);
  } else if (const auto* offers = std::get_if<OfferReplicasRequest>(&command)) {
    SendFlushRoles(context_, *offers);
  } else if (std::holds_alternative<UpdateMapCommand>(command)) {
    subscriptions_->OnMapApplied();
  } else if (const auto* applied = std::get_if<ApplyRunRecordCommand>(&command)) {
    subscriptions_->OnRunRecordApplied(applied->stream);
  } else if (const auto* retirement = std::get_if<RetireAfterStepRequest>(&command)) {
    subscriptions_->ExpectRollback({retirement->pattern, retirement->step});
  } else if (const auto* restored = std::get_if<RestoreRunsRequest>(&command)) {
    subscriptions_->OnRunRecordApplied(restored->stream);
  }
  for (const ShardEffects::Acknowledgement& ack : effects.acknowledgements)
    subscriptions_->OnAcknowledged(ack.name, ack.group, ack.range);
  subscriptions_->SetShardOpen(context_.state().recovery().header().is_open);
  runs_.OnCommandApplied(command);
  for (const std::string& name : effects.returned_names) subscriptions_->OnVersionReturned(name);
  for (const std::string& name : effects.lost_names)
    subscriptions_->OnVersionCommitted({.name = name}, NodeId{});
  pin_resolver_.OnStateChanged();
  cuts_.OnCommandApplied(command);
  HandleDegradedVersions(effects.degraded_versions);
  if (GetNextTickTime(context_.state()) < next_tick_time_) deadline_changed_.NotifyAll();
}

void ShardLeader::HandleDegradedVersions(const std::vector<VersionId>& ids) {
  for (const VersionId id : ids) {
    regenerator_.EnqueueVersion(id);
    if (context_.state().replicas().GetHealth(id) == Health::kUnavailable) {
      loss_detector_.WatchVersion(id);
    } else {
      repair_scheduler_.EnqueueVersion(id);
    }
  }
}

// A version that degrades during the scan arrives as an effect.
Task<> ShardLeader::ScanDegradedVersions() {
  const ReplicaTracker& replicas = context_.state().replicas();
  for (std::optional<VersionId> cursor = VersionId{}; cursor;) {
    HandleDegradedVersions(replicas.ScanDegradedVersions(cursor));
    co_await Sleep(context_.loop(), Duration::zero());
  }
}

Task<> ShardLeader::ProposeMapUpdates() {
  ClusterView& view = context_.view();
  const ClusterMap& applied_map = context_.state().map();
  co_await Sleep(context_.loop(), Duration::zero());  // Returns to the group, which is the caller.
  while (true) {
    while (view.map().epoch <= applied_map.epoch) co_await view.WaitForChange();
    if (cuts_.IsHolding()) std::ignore = co_await cuts_.AwaitHoldEnd();
    const Status status = co_await ProposeMapUpdate();
    if (!status.ok()) co_await Sleep(context_.loop(), context_.GetRetryDelay());
  }
}

Task<Status> ShardLeader::ProposeMapUpdate() {
  const ClusterView& view = context_.view();
  const ShardState& state = context_.state();
  UpdateMapCommand update =
      MakeMapUpdate(state.map(), view.map(), ChooseShardBudget(view, context_.shard(), state));
  // A recovered shard may have lost inputs or their pins, and then tells no output of that (I18).
  // The update comes last, so a new leader repeats an interrupted conversion.
  if (GetRecoveryGeneration(update.epoch) > GetRecoveryGeneration(update.base_epoch))
    ROSTRUM_CO_RETURN_IF_ERROR(co_await recipe_monitor_.ConvertAllOutputs());
  auto proposal = context_.Propose(std::move(update));
  const Result<EmptyReply> result = co_await proposal;
  co_return result.status();
}

Task<> ShardLeader::CompactDerivedStreams() {
  constexpr size_t kStreamsPerEntry = kScanStepSize / 4;
  const RunTable::StreamMap& streams = context_.state().runs().streams();
  for (std::string last_stream; streams.upper_bound(last_stream) != streams.end();) {
    co_await Sleep(context_.loop(), Duration::zero());
    TickCommand tick;
    auto entry = streams.upper_bound(last_stream);
    for (size_t count = 0; count < kStreamsPerEntry && entry != streams.end(); ++count, ++entry) {
      if (entry->second.HasOnlyDerivedFlag()) tick.derived_streams.push_back(entry->first);
      last_stream = entry->first;
    }
    if (tick.derived_streams.empty()) continue;
    auto proposal = context_.Propose(std::move(tick));
    std::ignore = co_await proposal;  // The next leader visits the streams again.
  }
}

Task<> ShardLeader::ProposeTicks() {
  EventLoop& loop = context_.loop();
  const Duration start_time = context_.GetLogTime();
  while (true) {
    // The next leader inherits only the time since this term's last entry.
    const bool has_unlogged_time = start_time - context_.state().time() >= kMaxTickInterval;
    next_tick_time_ = has_unlogged_time ? start_time : GetNextTickTime(context_.state());
    const Duration remaining_time = next_tick_time_ - context_.GetLogTime();
    if (next_tick_time_ == Duration::max()) {
      co_await deadline_changed_.Wait();
    } else if (remaining_time > Duration::zero()) {
      co_await deadline_changed_.Wait(loop.MakeDeadline(remaining_time));
    } else {
      auto proposal = context_.Propose(MakeTick(context_.state()));
      const Result<EmptyReply> result = co_await proposal;
      if (!result.ok()) co_await Sleep(loop, context_.GetRetryDelay());
    }
  }
}

}  // namespace rostrum
