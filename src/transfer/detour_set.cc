#include "transfer/detour_set.h"

#include <algorithm>
#include <set>
#include <tuple>

namespace rostrum {
namespace {

constexpr uint32_t kTrialChunkCount = 2;
constexpr double kMinTotalRateGain = 1.2;
// In units of the observation time.
constexpr int kMinLatenessFactor = 3;
constexpr int kLateProbationFactor = 8;
constexpr int kMinLateRemainingFactor = 3 * kLateProbationFactor;

}  // namespace

// A short fetch ends before a probation does.
DetourSet::~DetourSet() {
  for (Detour& detour : detours_) {
    const std::optional<double> speedup = GetSpeedup(detour);
    if (detour.stage == Stage::kDropped || !speedup) continue;
    if (*speedup < GetRequiredSpeedup(detour) || IsProbeOfAFullLink(detour)) {
      DropDetour(detour);
    } else if (detour.path.completed_chunk_count() > 0) {
      RememberDetour(detour);
    }
  }
}

void DetourSet::AddRememberedDetours(const ReadTarget& direct_target) {
  if (services_.routes.IsLinkContended()) return;
  const SourceHistory& history = services_.routes.GetHistory(direct_target.route.source);
  for (const NodeId relay : history.relays) {
    if (detours_.size() >= services_.tunables.max_detour_count) return;
    ReadTarget target = direct_target;
    target.route = {target.route.source, relay};
    Detour& detour = detours_.emplace_back(*this, std::move(target));
    detour.stage = Stage::kProven;
    if (history.has_late_relays) detour.reason = TrialReason::kLate;
    used_relays_.push_back(relay);
  }
}

void DetourSet::TryDetours(Duration remaining_time) {
  const bool is_trial_running = std::ranges::any_of(
      detours_, [](const Detour& detour) { return detour.stage != Stage::kProven; });
  const uint64_t max_count = services_.tunables.max_detour_count;
  if (IsSearching() || is_trial_running || detours_.size() >= max_count) return;
  if (services_.routes.IsLinkContended()) return;
  std::vector<ReadTarget> targets;
  // On a full link, a connection is silent whenever it loses a packet of its handshake.
  bool is_silent = detours_.empty() && !services_.routes.IsLinkFull();
  for (const FetchPath& path : direct_paths_) {
    if (!path.IsLimitedBySource()) targets.push_back(path.target());
    is_silent &= !path.HasAnswered() &&
                 (path.IsIdleAdapter() || path.busy_time() >= services_.silence_timeout / 2);
  }
  if (targets.empty()) return;
  std::swap(targets.front(), targets[services_.loop.GenerateRandom() % targets.size()]);

  if (is_silent && !std::exchange(has_searched_for_bypass_, true))
    return search_.Spawn(StartTrials(targets, {.source = targets.front().route.source}));
  targets.resize(1);
  const NodeId source = targets.front().route.source;
  const FetchPath& direct_path = *FindDirectPath(source);
  if (!direct_path.HasAnswered() && detours_.empty()) return;
  const uint64_t chunk_size = targets.front().copy->GetDescriptor().chunk_size;
  RouteTable::Trial trial{.source = source,
                          .connection_bytes_per_second = GetDirectRate(source),
                          .connection_count = direct_path.ChooseConnectionCount(),
                          .elapsed_time = direct_path.busy_time(),
                          .remaining_time = remaining_time,
                          .has_detour = !detours_.empty(),
                          .byte_count = kTrialChunkCount * chunk_size,
                          .chunk_size = chunk_size,
                          .late_bytes_per_second = UpdateLateness(source, remaining_time)};
  const std::optional<TrialReason> reason =
      trial.late_bytes_per_second ? TrialReason::kLate : services_.routes.FindTrialReason(trial);
  if (!reason) return;
  trial.reason = *reason;
  search_.Spawn(StartTrials(std::move(targets), trial));
}

bool DetourSet::BypassCutPaths(const std::vector<ReadTarget>& targets) {
  // A dropped detour is better than none.
  for (Detour& detour : detours_) {
    if (detour.stage != Stage::kDropped) continue;
    detour.stage = Stage::kProven;
    detour.path.LimitChunkCount(std::nullopt);
  }
  if (!detours_.empty() || IsSearching()) return true;
  if (targets.empty() || services_.routes.IsLinkContended() ||
      std::exchange(has_searched_for_bypass_, true))
    return false;
  search_.Spawn(StartTrials(targets, {.source = targets.front().route.source}));
  return IsSearching();
}

void DetourSet::ReviewDetours() {
  for (Detour& detour : detours_) ReviewDetour(detour);
  detours_.remove_if([](const Detour& detour) {
    return detour.stage == Stage::kDropped && (!detour.path.IsBusy() || !detour.path.HasAnswered());
  });
}

void DetourSet::RemoveSource(NodeId source) {
  detours_.remove_if(
      [source](const Detour& detour) { return detour.path.route().source == source; });
}

void DetourSet::AppendPaths(std::vector<FetchPath*>& paths) {
  for (Detour& detour : detours_) paths.push_back(&detour.path);
}

// Returns the path of the fastest adapter.
const FetchPath* DetourSet::FindDirectPath(NodeId source) const {
  const auto get_rank = [](const FetchPath& path) {
    return std::tuple(path.HasAnswered(), path.busy_time() > Duration::zero(),
                      path.GetConnectionRate());
  };
  const FetchPath* best = nullptr;
  for (const FetchPath& path : direct_paths_) {
    if (path.route().source == source && (best == nullptr || get_rank(path) > get_rank(*best)))
      best = &path;
  }
  return best;
}

double DetourSet::GetDirectRate(NodeId source) const {
  const FetchPath* path = FindDirectPath(source);
  return path == nullptr ? 0 : path->GetConnectionRate().value_or(0);
}

// A detour that has won stays while it shares the link with other transfers and detours, unless the
// direct path has become faster.
double DetourSet::GetRequiredSpeedup(const Detour& detour) const {
  const double speedup = services_.tunables.min_detour_speedup;
  const NodeId source = detour.path.route().source;
  // On a full link, a detour gets only an equal share, and the lag is evidence already.
  const bool is_lagging =
      detour.reason == TrialReason::kLag || detour.reason == TrialReason::kKnownSlowPath;
  if (detour.stage == Stage::kTrial && !is_lagging) return speedup;
  const bool is_still_slow = detour.stage == Stage::kProven &&
                             services_.routes.IsKnownSlowPath(source, GetDirectRate(source));
  return 1 + (speedup - 1) / (is_still_slow ? 8 : 2);
}

// TCP divides a full link unevenly, so a detour can be faster at the expense of other transfers.
bool DetourSet::IsProbeOfAFullLink(const Detour& detour) const {
  return detour.stage != Stage::kProven && detour.reason == TrialReason::kProbe &&
         services_.downlink.GetLoad().peak_bytes_per_second <
             kMinTotalRateGain * detour.previous_link_bytes_per_second;
}

double DetourSet::GetTotalRate() const {
  double rate = 0;
  for (const FetchPath& path : direct_paths_) rate += path.GetRate();
  for (const Detour& detour : detours_)
    rate += detour.stage == Stage::kDropped ? 0 : detour.path.GetRate();
  return rate;
}

std::optional<double> DetourSet::GetSpeedup(const Detour& detour) const {
  const FetchPath* direct_path = FindDirectPath(detour.path.route().source);
  if (detour.reason == TrialReason::kLate && direct_path != nullptr) {
    if (detour.path.busy_time() < services_.routes.GetSettlingTime()) return std::nullopt;
    return detour.path.GetMeanConnectionRate() /
           std::max(direct_path->GetMeanConnectionRate(), 1.0);
  }
  const std::optional<double> direct_rate = direct_path ? direct_path->GetConnectionRate() : 0;
  const std::optional<double> rate = detour.path.GetConnectionRate();
  if (!rate || !direct_rate) return std::nullopt;
  return *rate / std::max(*direct_rate, 1.0);
}

DetourSet::FetchProgress DetourSet::GetProgress() const {
  return {services_.loop.GetTime(), listener_.GetReceivedBytes()};
}

double DetourSet::GetMeanRateSince(const FetchProgress& start) const {
  const FetchProgress end = GetProgress();
  return static_cast<double>(end.received_bytes - start.received_bytes) /
         ToSeconds(end.time - start.time);
}

std::optional<double> DetourSet::UpdateLateness(NodeId source, Duration remaining_time) {
  const Duration observation_time = services_.tunables.observation_time;
  if (remaining_time < kMinLateRemainingFactor * observation_time ||
      !services_.routes.IsLate(source, GetTotalRate())) {
    lateness_start_.reset();
    return std::nullopt;
  }
  if (!lateness_start_) lateness_start_ = GetProgress();
  if (!services_.loop.HasPassed(lateness_start_->time + kMinLatenessFactor * observation_time))
    return std::nullopt;
  const double rate = GetMeanRateSince(*lateness_start_);
  lateness_start_.reset();
  return rate;
}

Task<> DetourSet::StartTrials(std::vector<ReadTarget> targets, RouteTable::Trial trial) {
  const std::shared_ptr<void> registration =
      trial.reason == TrialReason::kSilence ? nullptr : services_.routes.RegisterTrial();
  std::vector<NodeId> excluded_nodes = used_relays_;
  std::set<NodeId> sources;  // Each has a target for each adapter.
  std::erase_if(targets, [&](const ReadTarget& target) {
    return !sources.insert(target.route.source).second;
  });
  excluded_nodes.insert(excluded_nodes.end(), sources.begin(), sources.end());
  auto search =
      services_.routes.ChooseRelays(trial, services_.tunables.max_detour_count - detours_.size(),
                                    std::move(excluded_nodes), services_.silence_timeout / 2);
  const std::vector<NodeId> relays = co_await search;
  const double previous_rate = trial.late_bytes_per_second.value_or(GetTotalRate());
  // Any of several silent sources may be the one that is alive.
  for (size_t i = 0; !relays.empty() && i < std::max(relays.size(), targets.size()); ++i) {
    ReadTarget target = targets[i % targets.size()];
    target.route = {target.route.source, relays[i % relays.size()]};
    used_relays_.push_back(relays[i % relays.size()]);
    Detour& detour = detours_.emplace_back(*this, std::move(target));
    detour.reason = trial.reason;
    detour.previous_bytes_per_second = previous_rate;
    detour.previous_link_bytes_per_second = services_.downlink.GetLoad().peak_bytes_per_second;
    if (trial.reason == TrialReason::kLate) {
      detour.stage = Stage::kProbation;
    } else {
      detour.trial_registration = registration;
      detour.path.LimitChunkCount(kTrialChunkCount);
    }
  }
  listener_.MakeWakeCallback()();
}

void DetourSet::ReviewDetour(Detour& detour) {
  FetchPath& path = detour.path;
  if (detour.stage == Stage::kDropped) return;
  if (detour.stage == Stage::kProven) detour.trial_registration.reset();
  // Other paths have won the chunks of its trial, so it could neither fail nor pass.
  const bool is_overtaken = path.HasReachedChunkLimit() && !path.IsBusy() &&
                            path.completed_chunk_count() < kTrialChunkCount;
  if (!path.error().ok() || is_overtaken) return DropDetour(detour);
  const TransferTunables& tunables = services_.tunables;
  const std::optional<double> speedup = GetSpeedup(detour);
  const FetchPath* direct_path = FindDirectPath(path.route().source);
  if (direct_path == nullptr || !direct_path->HasAnswered()) {
    // There is nothing to compare with, so only its failure ends the detour.
    if (detour.stage == Stage::kProven || path.completed_chunk_count() == 0) return;
    path.LimitChunkCount(std::nullopt);
    detour.stage = Stage::kProven;
    return;
  }
  if (detour.reason == TrialReason::kLate) return ReviewLateDetour(detour);
  if (!speedup) return;
  if (detour.stage == Stage::kTrial) {
    // The handshakes and slow start dominate the time of a quick first chunk.
    const bool is_measured =
        path.completed_chunk_count() == kTrialChunkCount ||
        (path.completed_chunk_count() > 0 && path.busy_time() >= 2 * tunables.observation_time);

    if (!is_measured) return;
    if (*speedup < GetRequiredSpeedup(detour)) return DropDetour(detour);
    path.LimitChunkCount(std::nullopt);
    detour.stage = Stage::kProbation;
    detour.trial_registration.reset();
    detour.probation_end_time = path.busy_time() + tunables.observation_time;
    return;
  }
  if (path.busy_time() < std::max(detour.probation_end_time, tunables.observation_time)) return;
  // A rate limiter passes a burst at once, which must not be taken for the recovery of the path.
  if (direct_path->busy_time() < services_.routes.GetSettlingTime() &&
      direct_path->completed_chunk_count() < kTrialChunkCount && detour.stage == Stage::kProven)
    return;
  if (*speedup < GetRequiredSpeedup(detour)) return DropDetour(detour);
  if (detour.stage == Stage::kProven) return;
  if (GetTotalRate() < kMinTotalRateGain * detour.previous_bytes_per_second ||
      IsProbeOfAFullLink(detour))
    return DropDetour(detour);
  detour.stage = Stage::kProven;
  RememberDetour(detour);
}

// While other transfers fill the reader's link, no detour beats a direct connection. So the late
// ones pass their probation together, by the rate that they add, and then stay until the fetch
// ends.
void DetourSet::ReviewLateDetour(Detour& detour) {
  // The handshakes and slow start would take most of the probation on a long path.
  if (detour.stage == Stage::kProven || detour.path.completed_chunk_count() == 0) return;
  if (!detour.start) detour.start = GetProgress();
  const Duration probation_time = kLateProbationFactor * services_.tunables.observation_time;
  if (!services_.loop.HasPassed(detour.start->time + probation_time)) return;
  if (GetMeanRateSince(*detour.start) < kMinTotalRateGain * detour.previous_bytes_per_second)
    return DropDetour(detour);
  detour.stage = Stage::kProven;
  RememberDetour(detour);
}

void DetourSet::DropDetour(Detour& detour) {
  const Route& route = detour.path.route();
  if (detour.stage != Stage::kProven)
    services_.routes.RecordFailedTrial(route.source, detour.reason, detour.path.requested_bytes());
  detour.trial_registration.reset();
  services_.routes.ForgetDetour(route, GetDirectRate(route.source));
  detour.stage = Stage::kDropped;
  detour.path.LimitChunkCount(0);
}

void DetourSet::RememberDetour(const Detour& detour) {
  const Route& route = detour.path.route();
  services_.routes.GetHistory(route.source).has_late_relays |= detour.reason == TrialReason::kLate;
  services_.routes.RecordWinningDetour(
      route.relay.value_or(NodeId{}),
      {.source = route.source,
       .direct_bytes_per_second = static_cast<uint64_t>(GetDirectRate(route.source)),
       .detour_bytes_per_second =
           static_cast<uint64_t>(detour.path.GetConnectionRate().value_or(0))});
}

}  // namespace rostrum
