#include "node/put/put_plan.h"

#include <algorithm>
#include <functional>

#include "base/bytes.h"

namespace rostrum {
namespace {

using Kind = PutAction::Kind;

constexpr double kMaxSlowBytesPerSecond = 100e6;
constexpr uint64_t kMinSpeedup = 2;
constexpr uint64_t kMinRemainingIntervals = 4;

class PutPlanner {
 public:
  PutPlanner(const PutState& state, const PutRates& rates, TimePoint now)
      : state_(state), rates_(rates), now_(now) {}

  PutPlan MakePlan() && {
    RemoveFailedTargets();
    if (plan_.actions.empty()) RaceSlowTargets();
    if (plan_.actions.empty()) CancelRedundantTarget();
    if (plan_.actions.empty()) AddMissingTarget();
    if (plan_.actions.empty()) FollowConsumers();
    for (const TargetState& target : state_.targets) {
      if (target.phase != TargetPhase::kClaimed) ExpireAt(target.stall_time);
    }
    return std::move(plan_);
  }

 private:
  void ExpireAt(TimePoint time) {
    if (time > now_) plan_.expiry_time = std::min(plan_.expiry_time, time);
  }

  bool IsReserved(const TargetState& target) const {
    return target.phase != TargetPhase::kReserving && target.IsActive(now_);
  }
  uint64_t GetMissingBytes(const TargetState& target) const {
    return SubtractSaturating(state_.size, target.received_bytes);
  }
  // The progress of a standby replica that is given up for a replica on the consumer's node.
  uint64_t GetMaxRestartBytes() const { return state_.size / 2; }

  template <typename Filter>
  bool CoversEnoughDomains(Filter filter) const {
    boost::container::small_vector<DomainId, 4> domains;
    if (state_.local_domain) domains.push_back(*state_.local_domain);
    for (const TargetState& target : state_.targets) {
      if (filter(target) && std::ranges::count(domains, target.domain) == 0)
        domains.push_back(target.domain);
    }
    return domains.size() >= state_.replica_count;
  }

  void RemoveFailedTargets() {
    for (const TargetState& target : state_.targets) {
      if (target.phase == TargetPhase::kFailed) {
        plan_.actions.push_back({Kind::kRemoveFailedTarget, target.node});
      } else if (target.is_suspect && target.phase != TargetPhase::kClaimed) {
        plan_.actions.push_back({Kind::kFailSuspectTarget, target.node});
      }
    }
  }

  // Progress counts whole chunks, and the next one may be almost complete.
  uint64_t GetMaxIntervalBytes(const TargetState& target) const {
    return target.interval_bytes + state_.chunk_size;
  }

  bool IsSlow(const TargetState& target) const {
    return IsReserved(target) && target.node != state_.entry_node &&
           static_cast<double>(target.interval_bytes) <
               kMaxSlowBytesPerSecond * ToSeconds(rates_.measurement_interval) &&
           GetMissingBytes(target) > kMinRemainingIntervals * GetMaxIntervalBytes(target);
  }

  bool IsSlowerThanHedge(const TargetState& target) const {
    return target.is_slow && std::ranges::any_of(state_.targets, [&](const TargetState& hedge) {
             return !hedge.is_slow && hedge.node != state_.entry_node && hedge.interval_bytes > 0 &&
                    kMinSpeedup * (GetMissingBytes(hedge) / hedge.interval_bytes) <
                        GetMissingBytes(target) / GetMaxIntervalBytes(target);
           });
  }

  void RaceSlowTargets() {
    if (now_ < state_.interval_end_time) return ExpireAt(state_.interval_end_time);
    const auto is_claimed = [](const TargetState& target) {
      return target.phase == TargetPhase::kClaimed;
    };
    if (state_.is_racing) {
      if (std::ranges::none_of(state_.targets,
                               std::bind_front(&PutPlanner::IsSlowerThanHedge, this))) {
        plan_.actions.push_back({Kind::kEndRace});
      }
    } else if (state_.could_receive && !CoversEnoughDomains(is_claimed) &&
               now_ >= rates_.next_race_time) {
      for (const TargetState& target : state_.targets) {
        if (IsSlow(target)) plan_.actions.push_back({Kind::kRaceTarget, target.node});
      }
    }
    plan_.actions.push_back({Kind::kStartInterval});
  }

  // When a hedged target recovers, the less advanced transfer would only compete with it.
  void CancelRedundantTarget() {
    if (state_.is_inline || state_.targets.size() < 2) return;
    const TargetState& least_advanced =
        *std::ranges::min_element(state_.targets, {}, [this](const TargetState& target) {
          return target.received_bytes + (target.is_for_consumer ? GetMaxRestartBytes() : 0);
        });
    // A complete copy uses no link, and its sync may be the first to finish.
    if (GetMissingBytes(least_advanced) == 0 || least_advanced.node == state_.entry_node) return;
    if (CoversEnoughDomains([&](const TargetState& target) {
          return &target != &least_advanced && IsReserved(target);
        })) {
      plan_.actions.push_back({Kind::kCancelTarget, least_advanced.node});
    }
  }

  void AddMissingTarget() {
    plan_.is_covered =
        CoversEnoughDomains([this](const TargetState& target) { return target.IsActive(now_); });
    if (plan_.is_covered) return;
    // Replicas form a pipeline, so each starts once its source has a copy to serve.
    const bool awaits_source = std::ranges::any_of(state_.targets, [&](const TargetState& target) {
      return target.IsActive(now_) && target.phase == TargetPhase::kReserving;
    });
    if (awaits_source && !state_.is_inline) return;
    // Congestion at this node stalls every target, and more hedges would make it worse.
    // A slow target also slows the one that it supplies, so its race needs two hedges.
    const bool excludes_entry_node =
        !state_.has_local_copy && std::ranges::any_of(state_.targets, &TargetState::is_slow);
    if (state_.targets.size() > state_.replica_count + (excludes_entry_node ? 1 : 0)) return;
    if (state_.may_add_target) plan_.actions.push_back({Kind::kAddTarget});
  }

  // A hedge starts before the shard has moved a failed consumer's name, and the new consumer could
  // fetch only after the commit. On a slow link, restarting the transfer towards it is faster.
  void FollowConsumers() {
    const bool should_restart_transfer =
        std::ranges::none_of(state_.targets, &TargetState::is_for_consumer) &&
        std::ranges::any_of(state_.targets, [this](const TargetState& target) {
          return IsReserved(target) && target.node != state_.entry_node &&
                 target.received_bytes < GetMaxRestartBytes();
        });
    if (!should_restart_transfer) return;
    if (state_.has_new_consumers) {
      plan_.actions.push_back({Kind::kAddConsumerTarget});
    } else if (now_ >= state_.consumer_query_time) {
      plan_.actions.push_back({Kind::kQueryConsumers});
    }
    ExpireAt(state_.consumer_query_time);
  }

  const PutState& state_;
  const PutRates& rates_;
  const TimePoint now_;
  PutPlan plan_;
};

}  // namespace

PutPlan PlanTargets(const PutState& state, const PutRates& rates, TimePoint now) {
  return PutPlanner(state, rates, now).MakePlan();
}

}  // namespace rostrum
