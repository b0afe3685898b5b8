#pragma once

#include <memory>
#include <vector>

#include "base/scope_exit.h"
#include "directory/cut/cut_table.h"
#include "directory/drop_sender.h"
#include "directory/lineage/leader/pin_resolver.h"
#include "directory/lineage/leader/recipe_monitor.h"
#include "directory/lineage/leader/recipe_registry.h"
#include "directory/lineage/leader/regenerator.h"
#include "directory/quota_table.h"
#include "directory/rack_balancer.h"
#include "directory/repair/loss_detector.h"
#include "directory/repair/repair_scheduler.h"
#include "directory/runs/leader/run_service.h"
#include "directory/state/shard_reader.h"
#include "directory/state_checksums.h"
#include "directory/subscription/subscription_service.h"

namespace rostrum {

// The soft state and background work of a shard's leader, for one term.
class ShardLeader {
 public:
  ShardLeader(const LeaderContext& context, SubscriptionService& subscription_service,
              CutPins& cut_pins);

  const LeaderContext& context() const { return context_; }
  ShardSubscriptions& subscriptions() { return *subscriptions_; }
  RecipeRegistry& recipes() { return recipes_; }
  const ChecksumMonitor& checksums() const { return checksums_; }
  LossDetector& loss_detector() { return loss_detector_; }
  Regenerator& regenerator() { return regenerator_; }
  const PinResolver& pin_resolver() const { return pin_resolver_; }
  CutTable& cuts() { return cuts_; }
  QuotaTable& quotas() { return quotas_; }
  RunService& runs() { return runs_; }

  // Runs `task` until the term ends. The result is then kNotLeader.
  template <typename Reply>
  Future<Result<Reply>> RunDuringTerm(Task<Result<Reply>> task) {
    Future<Result<Reply>> result(context_.loop());
    tasks_.Spawn(ResolveOrFail(std::move(task), result));
    return result;
  }

  // Acts on the effects of `command`, which the state has just applied.
  void OnCommandApplied(const ShardCommand& command);

 private:
  template <typename Reply>
  static Task<> ResolveOrFail(Task<Result<Reply>> task, Future<Result<Reply>> result) {
    const ScopeExit fail_if_cancelled(
        [&] { result.SetValue(Status(ErrorCode::kNotLeader, "the leadership has ended")); });
    auto resolution = ResolveFuture(std::move(task), result);
    co_await resolution;
  }

  void HandleDegradedVersions(const std::vector<VersionId>& ids);
  Task<> ScanDegradedVersions();
  Task<> ProposeMapUpdates();
  Task<Status> ProposeMapUpdate();
  Task<> ProposeTicks();
  Task<> CompactDerivedStreams();

  LeaderContext context_;
  ShardReader reader_;
  std::unique_ptr<ShardSubscriptions> subscriptions_;
  DropSender drop_sender_;
  CutTable cuts_;
  RepairScheduler repair_scheduler_{context_, *subscriptions_};
  RackBalancer rack_balancer_{context_};
  LossDetector loss_detector_{context_};
  LeaderClient leaders_{context_.rpc(), context_.view()};
  PinResolver pin_resolver_{context_, leaders_};
  RecipeMonitor recipe_monitor_{context_, leaders_};
  Regenerator regenerator_{context_, leaders_};
  RecipeRegistry recipes_{context_, regenerator_};
  QuotaTable quotas_{context_, leaders_};
  ChecksumMonitor checksums_{context_};
  RunService runs_{context_, leaders_};
  // The log time until which ProposeTicks sleeps, unless it is notified.
  Duration next_tick_time_ = Duration::max();
  Notifier deadline_changed_;
  TaskGroup tasks_;
};

}  // namespace rostrum
