#pragma once

#include <memory>
#include <vector>

#include "directory/drop_sender.h"
#include "directory/loss_detector.h"
#include "directory/repair_scheduler.h"
#include "directory/shard_reader.h"
#include "directory/subscription_service.h"

namespace rostrum {

// The soft state and background work of a shard's leader, for one term.
class ShardLeader {
 public:
  ShardLeader(const LeaderContext& context, SubscriptionService& subscription_service);

  const LeaderContext& context() const { return context_; }
  ShardSubscriptions& subscriptions() { return *subscriptions_; }

  // Acts on the effects of `command`, which the state has just applied.
  void OnCommandApplied(const ShardCommand& command);

 private:
  void HandleDegradedVersions(const std::vector<VersionId>& ids);
  Task<> ProposeMapUpdates();
  Task<> ProposeTicks();

  LeaderContext context_;
  ShardReader reader_;
  std::unique_ptr<ShardSubscriptions> subscriptions_;
  DropSender drop_sender_{context_};
  RepairScheduler repair_scheduler_{context_};
  LossDetector loss_detector_{context_};
  // The log time until which ProposeTicks sleeps, unless it is notified.
  Duration next_tick_time_ = Duration::max();
  Notifier deadline_changed_;
  TaskGroup tasks_;
};

}  // namespace rostrum
