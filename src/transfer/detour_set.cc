#include "transfer/detour_set.h"

#include <algorithm>

namespace rostrum {
namespace {

constexpr uint32_t kTrialChunkCount = 2;
// One relay may have a slow path itself.
constexpr size_t kTrialRelayCount = 2;
constexpr double kMinTotalRateGain = 1.2;

}  // namespace

// A short fetch ends before a probation does.
DetourSet::~DetourSet() {
  for (Detour& detour : detours_) {
    const std::optional<double> speedup = GetSpeedup(detour);
    if (detour.stage == Stage::kDropped || !speedup) continue;
    if (*speedup >= services_.tunables.min_detour_speedup &&
        detour.path.completed_chunk_count() > 0) {
      RememberDetour(detour);
    } else if (detour.stage != Stage::kProven || *speedup < 1) {
      DropDetour(detour);
    }
  }
}

void DetourSet::AddRememberedDetours(const ReadTarget& direct_target) {
  for (const NodeId relay : services_.routes.GetHistory(direct_target.route.source).relays) {
    if (detours_.size() >= services_.tunables.max_detour_count) return;
    ReadTarget target = direct_target;
    target.route.relay = relay;
    detours_.emplace_back(*this, std::move(target)).stage = Stage::kProven;
    used_relays_.push_back(relay);
  }
}

void DetourSet::TryDetours(Duration remaining_time) {
  const bool is_trial_running = std::ranges::any_of(
      detours_, [](const Detour& detour) { return detour.stage != Stage::kProven; });
  const uint64_t max_count = services_.tunables.max_detour_count;
  if (IsSearching() || is_trial_running || has_no_relay_ || detours_.size() >= max_count) return;
  std::vector<ReadTarget> targets;
  bool is_silent = detours_.empty();
  for (const FetchPath& path : direct_paths_) {
    if (!path.IsLimitedBySource()) targets.push_back(path.target());
    is_silent &= !path.HasAnswered() && path.busy_time() >= services_.silence_timeout / 2;
  }
  if (targets.empty()) return;
  std::swap(targets.front(), targets[services_.loop.GenerateRandom() % targets.size()]);

  std::optional<TrialReason> reason = TrialReason::kSilence;
  if (!is_silent || std::exchange(has_searched_for_bypass_, true)) {
    targets.resize(1);
    const ReadTarget& target = targets.front();
    if (!FindDirectPath(target.route.source)->HasAnswered() && detours_.empty()) return;
    reason = services_.routes.BeginTrial(
        target.route.source, remaining_time,
        uint64_t{kTrialChunkCount} * target.copy->GetDescriptor().chunk_size);
  }
  if (!reason) return;
  const size_t relay_count = reason == TrialReason::kProbe ? 1 : kTrialRelayCount;
  search_.Spawn(
      StartTrials(std::move(targets), std::min(relay_count, max_count - detours_.size()), *reason));
}

bool DetourSet::BypassCutPaths(const std::vector<ReadTarget>& targets) {
  // A dropped detour is better than none.
  for (Detour& detour : detours_) {
    if (detour.stage != Stage::kDropped) continue;
    detour.stage = Stage::kProven;
    detour.path.LimitChunkCount(std::nullopt);
  }
  if (!detours_.empty() || IsSearching()) return true;
  if (targets.empty() || std::exchange(has_searched_for_bypass_, true)) return false;
  search_.Spawn(StartTrials(targets, kTrialRelayCount, TrialReason::kSilence));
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

const FetchPath* DetourSet::FindDirectPath(NodeId source) const {
  const auto path = std::ranges::find_if(
      direct_paths_, [source](const FetchPath& direct) { return direct.route().source == source; });
  return path == direct_paths_.end() ? nullptr : &*path;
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
  const std::optional<double> direct_rate = direct_path ? direct_path->GetConnectionRate() : 0;
  const std::optional<double> rate = detour.path.GetConnectionRate();
  if (!rate || !direct_rate) return std::nullopt;
  return *rate / std::max(*direct_rate, 1.0);
}

Task<> DetourSet::StartTrials(std::vector<ReadTarget> targets, size_t relay_count,
                              TrialReason reason) {
  std::vector<NodeId> excluded_nodes = used_relays_;
  for (const ReadTarget& target : targets) excluded_nodes.push_back(target.route.source);
  auto search = services_.routes.ChooseRelays(relay_count, std::move(excluded_nodes),
                                              services_.silence_timeout / 2);
  const std::vector<NodeId> relays = co_await search;
  has_no_relay_ = relays.empty();
  const double previous_rate = GetTotalRate();
  // Any of several silent sources may be the one that is alive.
  for (size_t i = 0; !relays.empty() && i < std::max(relays.size(), targets.size()); ++i) {
    ReadTarget target = targets[i % targets.size()];
    target.route.relay = relays[i % relays.size()];
    used_relays_.push_back(relays[i % relays.size()]);
    Detour& detour = detours_.emplace_back(*this, std::move(target));
    detour.reason = reason;
    detour.previous_bytes_per_second = previous_rate;
    detour.path.LimitChunkCount(kTrialChunkCount);
  }
  listener_.MakeWakeCallback()();
}

void DetourSet::ReviewDetour(Detour& detour) {
  FetchPath& path = detour.path;
  if (detour.stage == Stage::kDropped) return;
  if (!path.error().ok()) return DropDetour(detour);
  const TransferTunables& tunables = services_.tunables;
  const std::optional<double> speedup = GetSpeedup(detour);
  const FetchPath* direct_path = FindDirectPath(path.route().source);
  if (direct_path == nullptr || !direct_path->HasAnswered()) {
    // There is nothing to compare with, so only its failure ends the detour.
    if (detour.stage == Stage::kProven || path.completed_chunk_count() == 0) return;
    path.LimitChunkCount(std::nullopt);
    detour.stage = Stage::kProven;
    return RememberDetour(detour);
  }
  if (!speedup) return;
  if (detour.stage == Stage::kTrial) {
    if (path.completed_chunk_count() < kTrialChunkCount) {
      if (*speedup < 1 && path.busy_time() >= 2 * tunables.observation_time) DropDetour(detour);
      return;
    }
    if (*speedup < tunables.min_detour_speedup) return DropDetour(detour);
    path.LimitChunkCount(std::nullopt);
    detour.stage = Stage::kProbation;
    detour.probation_end_time = path.busy_time() + tunables.observation_time;
    return;
  }
  if (path.busy_time() < std::max(detour.probation_end_time, tunables.observation_time)) return;
  // The lower threshold keeps a detour that now shares the link with other detours.
  if (*speedup < (1 + tunables.min_detour_speedup) / 2) return DropDetour(detour);
  if (detour.stage == Stage::kProven) return;
  if (GetTotalRate() < kMinTotalRateGain * detour.previous_bytes_per_second)
    return DropDetour(detour);
  detour.stage = Stage::kProven;
  RememberDetour(detour);
}

void DetourSet::DropDetour(Detour& detour) {
  const Route& route = detour.path.route();
  if (detour.stage != Stage::kProven) {
    services_.routes.RecordWastedBytes(detour.path.requested_bytes());
    services_.routes.RecordFailedTrial(route.source, detour.reason);
  }
  services_.routes.ForgetDetour(route);
  detour.stage = Stage::kDropped;
  detour.path.LimitChunkCount(0);
}

void DetourSet::RememberDetour(const Detour& detour) {
  const Route& route = detour.path.route();
  const FetchPath* direct_path = FindDirectPath(route.source);
  services_.routes.RecordWinningDetour(
      route.relay.value_or(NodeId{}),
      {.source = route.source,
       .direct_bytes_per_second =
           static_cast<uint64_t>(direct_path ? direct_path->GetConnectionRate().value_or(0) : 0),
       .detour_bytes_per_second =
           static_cast<uint64_t>(detour.path.GetConnectionRate().value_or(0))});
}

}  // namespace rostrum
