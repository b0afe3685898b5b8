#include "node/put/put_plan.h"

#include <algorithm>

#include "base/bytes.h"

namespace rostrum {
namespace {

using Kind = PutAction::Kind;

// Congestion at this node delays every target, and more hedges would make it worse.
constexpr size_t kMaxHedgeCount = 2;
// A node may owe the bytes of this many rejected trials.
constexpr uint64_t kMaxExcessTrialCount = 1;
// A redundant target continues if the others lack this many times its missing bytes.
constexpr uint64_t kMinLeadFactor = 4;

class PutPlanner {
 public:
  PutPlanner(const PutState& state, const PutRates& rates, TimePoint now)
      : state_(state), rates_(rates), tunables_(rates.tunables), now_(now) {}

  PutPlan MakePlan() && {
    RemoveFailedTargets();
    if (plan_.actions.empty()) EvaluateHedges();
    if (plan_.actions.empty()) AddMissingTarget();
    if (plan_.actions.empty() && !state_.is_inline) {
      PauseRedundantTarget();
      if (plan_.actions.empty()) BypassInactiveSources();
      if (plan_.actions.empty()) RestartSlowUpload();
      if (plan_.actions.empty()) StartTrial();
      if (plan_.actions.empty()) FollowConsumers();
    }
    return std::move(plan_);
  }

 private:
  void AddAction(Kind kind, NodeId node = {}, std::optional<double> reference_rate = {}) {
    plan_.actions.push_back({kind, node, reference_rate});
  }

  // Returns false if `time` has passed.
  bool ExpireAt(TimePoint time) {
    if (time > now_) plan_.expiry_time = std::min(plan_.expiry_time, time);
    return time > now_;
  }

  const TargetState* FindTarget(std::optional<NodeId> node) const {
    const auto target = std::ranges::find(state_.targets, node, &TargetState::node);
    return target == state_.targets.end() ? nullptr : &*target;
  }

  bool IsReserved(const TargetState& target) const {
    return target.phase != TargetPhase::kReserving && target.IsActive(now_);
  }

  uint64_t GetMissingBytes(const TargetState& target) const {
    return SubtractSaturating(state_.size, target.received_bytes);
  }

  uint64_t GetTrialBytes() const {
    const uint64_t chunk_count = GetTrialChunkCount(state_.size, state_.chunk_size, tunables_);
    return std::min(state_.size, chunk_count * state_.chunk_size);
  }

  template <typename Filter>
  boost::container::small_vector<DomainId, 4> ListDomains(Filter filter) const {
    boost::container::small_vector<DomainId, 4> domains;
    if (state_.local_domain) domains.push_back(*state_.local_domain);
    for (const TargetState& target : state_.targets) {
      if (filter(target) && std::ranges::count(domains, target.domain) == 0)
        domains.push_back(target.domain);
    }
    return domains;
  }

  bool MayAddTarget() const {
    const size_t copy_count = (state_.local_domain ? 1 : 0) +
                              std::ranges::count_if(state_.targets, [](const TargetState& target) {
                                return !target.IsSuspect() && target.mode != TargetMode::kPaused;
                              });
    return state_.may_add_target && copy_count < state_.replica_count + kMaxHedgeCount;
  }

  // The seconds that `target` needs at least. Its mean rate hides a stall of the last chunks, which
  // is expected to last as long again, because TCP doubles its retransmission timeout.
  double GetRemainingSeconds(const TargetState& target) const {
    const uint64_t missing_bytes = GetMissingBytes(target);
    const bool is_almost_complete =
        missing_bytes > 0 && missing_bytes <= uint64_t{2} * state_.chunk_size;
    return std::max(static_cast<double>(missing_bytes) / target.estimate.max_rate,
                    is_almost_complete ? ToSeconds(target.estimate.stall_time) : 0);
  }

  bool IsMuchEarlier(double hedge_seconds, const TargetState& target) const {
    return tunables_.min_speedup * hedge_seconds + ToSeconds(tunables_.min_gain) <
           GetRemainingSeconds(target);
  }

  // The estimate is rough at first, so this is decided when half of the put's time has passed.
  bool MayMissDeadline(const TargetState& target) const {
    const Duration time_left = GetRemainingTime(now_, state_.deadline);
    return time_left < target.estimate.elapsed_time &&
           ToSeconds(time_left) < tunables_.min_speedup * GetRemainingSeconds(target);
  }

  // True if a link of `target` that carries `max_rate` of `link_rate` is full, and explains its
  // wait. A hedge would add to the sender's queue, and would not shorten that of a consumer's node.
  bool IsQueued(const TargetState& target, double max_rate, double link_rate) const {
    const TransferEstimate& estimate = target.estimate;
    const double queue_seconds =
        static_cast<double>(estimate.max_queue_length * state_.size) / link_rate;
    return !MayMissDeadline(target) && max_rate >= tunables_.full_link_share * link_rate &&
           ToSeconds(estimate.elapsed_time - tunables_.min_queue_time) <
               tunables_.max_queue_factor * queue_seconds;
  }

  bool IsLate(const TargetState& target) const {
    const auto size = static_cast<double>(state_.size);
    const double reference_rate = rates_.reference_rate;
    const double link_rate =
        std::max(target.estimate.max_receiver_rate, target.estimate.max_sender_rate);
    if (reference_rate > 0 && IsMuchEarlier(size / reference_rate, target) &&
        !IsQueued(target, link_rate, reference_rate)) {
      return true;
    }
    // The reference rate may come from this target alone, which then looks healthy.
    const double pending_bytes = size * (target.estimate.sender_transfer_count + 1);
    const double max_seconds = ToSeconds(tunables_.max_unconfirmed_time);
    return !rates_.IsConfirmed(now_) && pending_bytes / link_rate > max_seconds &&
           IsMuchEarlier(max_seconds, target);
  }

  void RemoveFailedTargets() {
    for (const TargetState& target : state_.targets) {
      if (target.phase == TargetPhase::kClaimed) continue;
      ExpireAt(target.due_time);
      // Most suspicions of a busy node are refuted, so it keeps its chunks for a while.
      const bool should_keep = !state_.is_inline && target.node != state_.entry_node &&
                               (target.is_for_consumer || target.received_bytes > 0);
      if (target.phase == TargetPhase::kFailed ||
          (target.IsSuspect() && !(should_keep && ExpireAt(target.suspicion_end_time)))) {
        AddAction(Kind::kRemoveTarget, target.node);
      }
    }
  }

  void EvaluateHedges() {
    for (const TargetState& hedge : state_.targets) {
      const TargetState* slow_target = FindTarget(hedge.slow_node);
      if (slow_target == nullptr || slow_target->IsSilent(now_)) continue;
      if (hedge.mode == TargetMode::kTrial) {
        EvaluateTrial(hedge, *slow_target);
      } else if (hedge.phase == TargetPhase::kReceiving &&
                 hedge.estimate.elapsed_time > tunables_.min_queue_time &&
                 static_cast<double>(GetMissingBytes(hedge)) >
                     hedge.estimate.mean_rate * GetRemainingSeconds(*slow_target)) {
        AddAction(Kind::kRejectHedge, hedge.node);
      }
    }
  }

  void EvaluateTrial(const TargetState& hedge, const TargetState& slow_target) {
    const bool has_ended = hedge.trial_time.has_value();
    if (hedge.phase == TargetPhase::kReserving && !hedge.IsSilent(now_)) return;
    if (hedge.IsSilent(now_)) return AddAction(Kind::kRejectHedge, hedge.node);
    if (!has_ended && hedge.estimate.max_rate == TransferEstimate::kUnknownRate) return;
    const double rate = has_ended ? static_cast<double>(GetTrialBytes()) /
                                        ToSeconds(std::max(*hedge.trial_time, Duration(1)))
                                  : hedge.estimate.max_rate;
    const bool is_earlier =
        IsMuchEarlier(static_cast<double>(GetMissingBytes(hedge)) / rate, slow_target);
    if (!has_ended && is_earlier) return;

    const double sender_rate = rate + slow_target.estimate.mean_rate;
    const double highest_rate = std::max(sender_rate, rates_.reference_rate);
    // The trial has shared this node's link with the other puts, so only the receiver's is in
    // doubt.
    const bool is_accepted =
        is_earlier && !IsQueued(slow_target, slow_target.estimate.max_receiver_rate, highest_rate);
    // If even a hedge is slow, this node's link is, and a higher reference rate is out of date. A
    // hedge on a busy node, or from another source, says nothing about that.
    std::optional<double> shown_rate;
    if (is_accepted) {
      shown_rate = highest_rate;
    } else if (!hedge.estimate.is_receiver_shared) {
      // One delay can dominate a short trial, which must not make a slow link look full.
      const bool is_short = has_ended && *hedge.trial_time < tunables_.min_measurement_time;
      const double lowest_rate = std::max(sender_rate, is_short ? rates_.reference_rate / 2 : 0);
      shown_rate = is_earlier || !state_.local_domain ? highest_rate : lowest_rate;
    }
    AddAction(is_accepted ? Kind::kAcceptHedge : Kind::kRejectHedge, hedge.node, shown_rate);
  }

  void AddMissingTarget() {
    const auto domains =
        ListDomains([this](const TargetState& target) { return target.IsActive(now_); });
    plan_.is_covered = domains.size() >= state_.replica_count;
    for (const TargetState& target : state_.targets) {
      // A consumer needs the bytes in any case, and a trial ends with the target that it hedges.
      const bool is_needed = !plan_.is_covered && !target.IsSilent(now_) && !target.is_slow &&
                             std::ranges::count(domains, target.domain) == 0;
      if ((target.mode != TargetMode::kRunning && is_needed) ||
          (target.mode == TargetMode::kPaused && target.is_for_consumer) ||
          (target.mode == TargetMode::kTrial && FindTarget(target.slow_node) == nullptr)) {
        return AddAction(Kind::kResumeTarget, target.node);
      }
    }
    if (plan_.is_covered || ExpireAt(state_.consumer_wait_end_time)) return;
    // Replicas form a pipeline, so each starts once its source has a copy to serve.
    const bool awaits_source = std::ranges::any_of(state_.targets, [&](const TargetState& target) {
      return target.IsActive(now_) && target.phase == TargetPhase::kReserving;
    });
    if ((!awaits_source || state_.is_inline) && MayAddTarget()) AddAction(Kind::kAddTarget);
  }

  // When a silent target recovers, the less advanced transfer would only compete with it.
  void PauseRedundantTarget() {
    const TargetState* redundant_target = nullptr;
    uint64_t max_missing_bytes = 0;
    for (const TargetState& target : state_.targets) {
      if (!IsReserved(target)) continue;
      max_missing_bytes = std::max(max_missing_bytes, GetMissingBytes(target));
      // A complete copy uses no link, and its sync may be the first to finish.
      if (target.phase != TargetPhase::kReceiving || target.is_for_consumer ||
          target.node == state_.entry_node ||
          (redundant_target != nullptr &&
           redundant_target->received_bytes < target.received_bytes)) {
        continue;
      }
      const auto is_other = [&](const TargetState& other) {
        return &other != &target && IsReserved(other);
      };
      if (ListDomains(is_other).size() >= state_.replica_count) redundant_target = &target;
    }
    if (redundant_target != nullptr &&
        kMinLeadFactor * GetMissingBytes(*redundant_target) > max_missing_bytes) {
      AddAction(Kind::kPauseTarget, redundant_target->node);
    }
  }

  void BypassInactiveSources() {
    for (const TargetState& target : state_.targets) {
      if (target.phase != TargetPhase::kReceiving || !target.source ||
          target.source == state_.entry_node) {
        continue;
      }
      const TargetState* source = FindTarget(target.source);
      if (source == nullptr || !source->IsActive(now_))
        AddAction(Kind::kFetchFromEntry, target.node);
    }
  }

  // The client may be the slow end, so a restart must be rare and discard little.
  void RestartSlowUpload() {
    const TargetState* entry = FindTarget(state_.entry_node);
    if (entry == nullptr || entry->phase != TargetPhase::kReceiving || !state_.may_restart_upload)
      return;
    const bool has_low_restart_cost =
        static_cast<double>(entry->received_bytes) <=
        tunables_.max_restart_share * static_cast<double>(state_.size);
    if (has_low_restart_cost &&
        rates_.GetSlowEntryNode(now_).value_or(entry->node) == entry->node && IsLate(*entry)) {
      AddAction(Kind::kRestartUpload, entry->node);
    }
  }

  // Trials that run together would measure one another.
  void StartTrial() {
    if (!plan_.is_covered || rates_.trial_count > 0 || now_ < state_.next_trial_time ||
        !MayAddTarget()) {
      return;
    }
    const bool has_budget = rates_.excess_trial_bytes <= kMaxExcessTrialCount * GetTrialBytes();
    for (const TargetState& target : state_.targets) {
      // The client is the only source of the entry node.
      if (target.phase != TargetPhase::kReceiving || !target.IsActive(now_) ||
          target.node == state_.entry_node || !IsLate(target)) {
        continue;
      }
      const auto is_other = [&](const TargetState& other) {
        return &other != &target && other.IsActive(now_);
      };
      const bool is_awaited = ListDomains(is_other).size() < state_.replica_count;
      if (is_awaited && (has_budget || MayMissDeadline(target)))
        return AddAction(Kind::kStartTrial, target.node);
    }
  }

  // A hedge starts before the shard has moved a failed consumer's name, and the new consumer could
  // fetch only after the commit. Up to half of the object, a transfer towards it is faster.
  void FollowConsumers() {
    const auto is_delivering = [this](const TargetState& target) {
      return target.is_for_consumer && !target.IsSilent(now_);
    };
    const auto is_replaceable = [this](const TargetState& target) {
      return target.IsActive(now_) && target.node != state_.entry_node &&
             target.received_bytes < state_.size / 2;
    };
    if (std::ranges::any_of(state_.targets, is_delivering) ||
        std::ranges::none_of(state_.targets, is_replaceable)) {
      return;
    }
    if (state_.has_new_consumers) {
      AddAction(Kind::kAddConsumerTarget);
    } else if (!ExpireAt(state_.consumer_query_time)) {
      AddAction(Kind::kQueryConsumers);
    }
  }

  const PutState& state_;
  const PutRates& rates_;
  const PutTunables& tunables_;
  const TimePoint now_;
  PutPlan plan_;
};

}  // namespace

PutPlan PlanTargets(const PutState& state, const PutRates& rates, TimePoint now) {
  return PutPlanner(state, rates, now).MakePlan();
}

uint32_t GetTrialChunkCount(uint64_t size, uint32_t chunk_size, const PutTunables& tunables) {
  const double chunk_count = tunables.trial_share * static_cast<double>(size) / chunk_size;
  return std::max(1U, static_cast<uint32_t>(chunk_count));
}

}  // namespace rostrum
