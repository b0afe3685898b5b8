#include "transfer/route_table.h"

#include <algorithm>
#include <random>

#include "transfer/link_survey.h"

namespace rostrum {
namespace {

constexpr double kInitialTrialBudgetBytes = 4 * kMiB;
constexpr double kMaxTrialBudgetBytes = 16 * kMiB;
// In units of the observation time.
constexpr int kLongTransferFactor = 10;
constexpr int kMinEvidenceFactor = 15;
constexpr int kSurveyIntervalFactor = 3;
constexpr int kBackoffGrowthFactor = 3;
constexpr double kMinBytesPerTrialByte = 32;
constexpr size_t kSurveyedPeerCount = 8;
constexpr uint64_t kMinReportedSpeedup = 3;

}  // namespace

RouteTable::RouteTable(Rpc& rpc, const TransferTunables& tunables, const LinkScheduler& uplink,
                       const LinkScheduler& downlink)
    : rpc_(rpc),
      loop_(rpc.loop()),
      tunables_(tunables),
      uplink_(uplink),
      downlink_(downlink),
      trial_budget_bytes_(kInitialTrialBudgetBytes),
      handlers_(rpc.dispatcher()) {
  handlers_.Register<LinkLoadRequest>([this](LinkLoadRequest request) {
    if (request.is_late_source) late_end_time_ = loop_.MakeDeadline(tunables_.route_lifetime);
    LinkLoadReply reply = DescribeLinks(uplink_, downlink_);
    reply.is_late_source = !loop_.HasPassed(late_end_time_);
    return reply;
  });
}

SourceHistory& RouteTable::GetHistory(NodeId source) {
  SourceHistory& history = histories_[source];
  if (loop_.HasPassed(history.expiry_time)) history = {};
  history.expiry_time = loop_.MakeDeadline(tunables_.route_lifetime);
  return history;
}

std::vector<SlowPath> RouteTable::ListSlowPaths() const {
  std::vector<SlowPath> paths;
  for (const auto& [source, history] : histories_) {
    // Wins within a short time may be due to a pause of the source, or to a lost packet.
    if (history.slow_path && history.first_clear_win_time &&
        history.last_clear_win_time >=
            *history.first_clear_win_time + kMinEvidenceFactor * tunables_.observation_time &&
        !loop_.HasPassed(history.last_clear_win_time + tunables_.route_lifetime / 4)) {
      paths.push_back(*history.slow_path);
    }
    for (const auto& [index, adapter] : history.silent_adapters) {
      // One silence may be a lost handshake.
      if (adapter.evidence_count > 1 &&
          !loop_.HasPassed(adapter.last_evidence_time + tunables_.route_lifetime))
        paths.push_back({.source = source, .silent_adapter_index = index});
    }
  }
  return paths;
}

std::vector<Route> RouteTable::ListDirectRoutes(NodeId source, size_t adapter_count,
                                                uint64_t rotation) {
  if (adapter_count == 1) return {{source}};
  const auto& silent_adapters = GetHistory(source).silent_adapters;
  std::vector<Route> routes;
  std::vector<Route> silent_routes;
  for (size_t offset = 0; offset < adapter_count; ++offset) {
    const auto index = static_cast<uint8_t>((rotation % adapter_count + offset) % adapter_count);
    const auto adapter = silent_adapters.find(index);
    const bool is_silent =
        adapter != silent_adapters.end() && !loop_.HasPassed(adapter->second.backoff.end_time);
    (is_silent ? silent_routes : routes).push_back({.source = source, .adapter_index = index});
  }
  return routes.empty() ? silent_routes : routes;
}

void RouteTable::RecordSilentAdapter(NodeId source, uint8_t adapter_index, TimePoint start_time) {
  SourceHistory& history = GetHistory(source);
  SilentAdapter& adapter = history.silent_adapters[adapter_index];
  TrialBackoff& backoff = adapter.backoff;
  if (!loop_.HasPassed(backoff.end_time)) return;  // A concurrent transfer has reported it.
  if (history.last_receive_time > start_time) {
    ++adapter.evidence_count;
    adapter.last_evidence_time = loop_.GetTime();
  }
  ExtendBackoff(backoff, kLongTransferFactor * tunables_.observation_time);
  backoff.end_time = std::min(backoff.end_time, loop_.MakeDeadline(tunables_.route_lifetime / 2));
}

bool RouteTable::IsKnownSlowPath(NodeId source, double connection_bytes_per_second) {
  constexpr double kMaxRateFactor = 1.5;
  const SourceHistory& history = GetHistory(source);
  return history.slow_path && !loop_.HasPassed(history.last_win_time + tunables_.route_lifetime) &&
         connection_bytes_per_second <=
             kMaxRateFactor * static_cast<double>(history.slow_path->direct_bytes_per_second);
}

bool RouteTable::IsLate(NodeId source, double bytes_per_second) {
  const auto transfer_count = static_cast<double>(transfer_registration_.use_count() - 1);
  return bytes_per_second * transfer_count <
             tunables_.late_share * downlink_.GetLoad().peak_bytes_per_second &&
         loop_.HasPassed(GetHistory(source).late_backoff.end_time);
}

std::optional<RouteTable::TrialReason> RouteTable::FindTrialReason(const Trial& trial) {
  const NodeId source = trial.source;
  const bool has_headroom = HasHeadroom(trial);
  const bool is_lagging = IsLagging(trial);
  if ((has_headroom || is_lagging) && !trial.has_detour &&
      IsKnownSlowPath(source, trial.connection_bytes_per_second) &&
      loop_.HasPassed(GetHistory(source).known_path_backoff.end_time)) {
    return TrialReason::kKnownSlowPath;
  }
  RefillTrialBudget();
  // If this node's link is the cause, one failed trial shows that for all of its transfers.
  const bool is_other_trial_running =
      trial_registration_.use_count() > 1 && !(HasRecentWin() && (has_headroom || is_lagging));
  if (is_other_trial_running || trial_budget_bytes_ <= 0 ||
      !loop_.HasPassed(GetHistory(source).backoff.end_time)) {
    return std::nullopt;
  }
  if (has_headroom) {
    if (!loop_.HasPassed(headroom_backoff_.end_time)) return std::nullopt;
    return TrialReason::kHeadroom;
  }
  if (is_lagging) return TrialReason::kLag;
  if (trial.remaining_time < GetSettlingTime() || !loop_.HasPassed(probe_backoff_.end_time)) {
    return std::nullopt;
  }
  return TrialReason::kProbe;
}

Task<std::vector<NodeId>> RouteTable::ChooseRelays(Trial trial, size_t max_count,
                                                   std::vector<NodeId> excluded_nodes,
                                                   Duration timeout) {
  std::vector<NodeId> candidates = list_relays_();
  std::erase_if(candidates,
                [&](NodeId node) { return std::ranges::count(excluded_nodes, node) > 0; });
  std::ranges::shuffle(candidates, std::minstd_rand(loop_.GenerateRandom()));
  candidates.resize(std::min(candidates.size(), kSurveyedPeerCount));
  const bool is_silent = trial.reason == TrialReason::kSilence;
  // On a full link, connections go silent from lost packets. A source that answers is not cut off.
  const bool may_be_congested = is_silent && IsLinkFull();
  const bool is_late = trial.reason == TrialReason::kLate;
  auto surveying =
      SurveyLinks(rpc_, !is_silent || may_be_congested ? std::optional(trial.source) : std::nullopt,
                  is_late, std::move(candidates), timeout,
                  may_be_congested || is_late ? timeout : tunables_.check_interval);
  LinkSurvey survey = co_await surveying;
  if (may_be_congested && survey.source) co_return std::vector<NodeId>();
  survey.reader = DescribeLinks(uplink_, downlink_);

  // Without evidence from any node, a probe must be cheap for the time that it may save.
  const bool should_try =
      survey.HasReaderHeadroom() || trial.reason != TrialReason::kProbe ||
      trial.remaining_time >= kLongTransferFactor * tunables_.observation_time ||
      trial_budget_bytes_ >= kInitialTrialBudgetBytes + static_cast<double>(2 * trial.byte_count);
  if (!is_silent && (!should_try || survey.ExplainsRate(trial.connection_bytes_per_second,
                                                        trial.connection_count))) {
    const TimePoint survey_time =
        loop_.MakeDeadline(kSurveyIntervalFactor * tunables_.observation_time);
    SourceHistory& history = GetHistory(trial.source);
    TimePoint& end_time =
        (trial.reason == TrialReason::kProbe ? probe_backoff_ : history.backoff).end_time;
    end_time = std::max(end_time, survey_time);
    if (trial.reason == TrialReason::kKnownSlowPath)
      history.known_path_backoff.end_time = survey_time;
    co_return std::vector<NodeId>();
  }
  if (is_late && !AdmitLateTrial(trial, survey.source_answer_time)) co_return std::vector<NodeId>();
  // One relay may have a slow path itself. A second is tried at once if detours are likely to win.
  const size_t count =
      is_silent || (HasRecentWin() && !trial.has_detour && trial.reason == TrialReason::kHeadroom)
          ? 2
          : 1;
  std::vector<NodeId> relays;
  for (const auto& [node, load] : survey.peers) {
    if (relays.size() < (is_late ? max_count : std::min(count, max_count))) relays.push_back(node);
  }
  co_return relays;
}

void RouteTable::RecordFailedTrial(NodeId source, TrialReason reason, uint64_t relayed_bytes) {
  if (reason == TrialReason::kLate) {
    TrialBackoff& backoff = GetHistory(source).late_backoff;
    // The detours of one trial fail together.
    if (loop_.HasPassed(backoff.end_time))
      ExtendBackoff(backoff, 2 * kLongTransferFactor * tunables_.observation_time);
    return;
  }
  RefillTrialBudget();
  // Probes have a long backoff, and leave enough of the budget for a trial with a better reason.
  const double min_budget_bytes = reason == TrialReason::kProbe
                                      ? std::min(trial_budget_bytes_, kInitialTrialBudgetBytes / 2)
                                      : -kInitialTrialBudgetBytes;
  trial_budget_bytes_ =
      std::max(trial_budget_bytes_ - static_cast<double>(relayed_bytes), min_budget_bytes);
  if (reason == TrialReason::kKnownSlowPath)
    return ExtendBackoff(GetHistory(source).known_path_backoff, tunables_.check_interval);
  // The first failure may be due to its relay. After the next, the pause lasts until the link has
  // carried many times the bytes of the trial.
  const double rate = std::max(downlink_.GetLoad().bytes_per_second, 1.0);
  const Duration cost_time =
      FromSeconds(kMinBytesPerTrialByte * static_cast<double>(relayed_bytes) / rate);
  if (reason == TrialReason::kProbe)
    return ExtendBackoff(probe_backoff_,
                         std::max(cost_time, kLongTransferFactor * tunables_.observation_time));
  const bool is_repeated = GetHistory(source).backoff.duration > Duration::zero() ||
                           !loop_.HasPassed(headroom_backoff_.end_time +
                                            kLongTransferFactor * tunables_.observation_time);
  // A path that lags stays slow, so only the growth of the pause limits its trials.
  const Duration min_duration =
      is_repeated && !HasRecentWin() && reason != TrialReason::kLag ? cost_time : Duration::zero();
  ExtendBackoff(GetHistory(source).backoff, std::max(min_duration, tunables_.check_interval));
  if (reason == TrialReason::kHeadroom && !HasRecentWin())
    ExtendBackoff(headroom_backoff_, std::max(min_duration, tunables_.check_interval));
}

void RouteTable::RecordWinningDetour(NodeId relay, const SlowPath& evidence) {
  SourceHistory& history = GetHistory(evidence.source);
  if (std::ranges::count(history.relays, relay) == 0) {
    history.relays.push_back(relay);
    // The paths of the other transfers may be slow too.
    history.backoff = history.known_path_backoff = headroom_backoff_ = probe_backoff_ = {};
    last_win_time_ = loop_.GetTime();
  }
  if (history.relays.size() > tunables_.max_detour_count)
    history.relays.erase(history.relays.begin());
  // A detour that shares the link with other transfers shows less than it could.
  const uint64_t best_rate =
      IsKnownSlowPath(evidence.source, static_cast<double>(evidence.direct_bytes_per_second))
          ? history.slow_path.value_or(evidence).detour_bytes_per_second
          : 0;
  history.slow_path = evidence;
  history.slow_path->detour_bytes_per_second =
      std::max(best_rate, evidence.detour_bytes_per_second);
  history.last_win_time = loop_.GetTime();
  if (evidence.detour_bytes_per_second < kMinReportedSpeedup * evidence.direct_bytes_per_second)
    return;
  history.last_clear_win_time = loop_.GetTime();
  if (!history.first_clear_win_time) history.first_clear_win_time = loop_.GetTime();
}

void RouteTable::ForgetDetour(const Route& route, double direct_bytes_per_second) {
  SourceHistory& history = GetHistory(route.source);
  std::erase(history.relays, route.relay);
  history.has_late_relays &= !history.relays.empty();
  if (!history.relays.empty() || IsKnownSlowPath(route.source, direct_bytes_per_second)) return;
  history.slow_path.reset();
  history.first_clear_win_time.reset();
}

bool RouteTable::IsLinkFull() const {
  const LinkScheduler::Load load = downlink_.GetLoad();
  return load.connection_count > 0 && load.bytes_per_second > 0 &&
         load.bytes_per_second >= kMaxHeadroomUtilization * load.peak_bytes_per_second;
}

bool RouteTable::IsLinkContended() const {
  constexpr int kMinTransferCount = 8;
  // Such a link loses packets, so its rate varies more.
  constexpr double kMinUtilization = 0.2;
  const LinkScheduler::Load load = downlink_.GetLoad();
  return transfer_registration_.use_count() - 1 >= kMinTransferCount && load.bytes_per_second > 0 &&
         load.bytes_per_second >= kMinUtilization * load.peak_bytes_per_second;
}

// When a burst begins, the link's rate still covers the end of the previous one. A young transfer
// therefore needs evidence of its own.
bool RouteTable::HasHeadroom(const Trial& trial) const {
  const LinkScheduler::Load load = downlink_.GetLoad();
  return !IsLinkFull() && (trial.elapsed_time >= GetSettlingTime() ||
                           trial.connection_bytes_per_second * load.connection_count <
                               kMaxHeadroomUtilization * load.peak_bytes_per_second);
}

// A detour could get an equal share of the link, and has to be twice as fast as the direct path.
bool RouteTable::IsLagging(const Trial& trial) const {
  const LinkScheduler::Load load = downlink_.GetLoad();
  return !trial.has_detour &&
         std::min(trial.elapsed_time, trial.remaining_time) >= GetSettlingTime() &&
         tunables_.min_detour_speedup * trial.connection_bytes_per_second <
             load.bytes_per_second / (load.connection_count + 1);
}

// The cheaper trials suffice if the round trip is short, or a chunk takes much longer than it.
bool RouteTable::AdmitLateTrial(const Trial& trial, Duration round_trip_time) {
  if (round_trip_time < tunables_.check_interval) {
    RecordFailedTrial(trial.source, trial.reason, 0);
    return false;
  }
  if (trial.late_bytes_per_second.value_or(0) * ToSeconds(2 * tunables_.observation_time) >=
      static_cast<double>(trial.chunk_size)) {
    return true;
  }
  // After a loss, TCP needs seconds to reach that rate on a long path, so the pause does not grow.
  GetHistory(trial.source).late_backoff.end_time =
      loop_.MakeDeadline(kLongTransferFactor * tunables_.observation_time);
  return false;
}

bool RouteTable::HasRecentWin() const {
  return last_win_time_ &&
         !loop_.HasPassed(*last_win_time_ + kLongTransferFactor * tunables_.observation_time);
}

void RouteTable::ExtendBackoff(TrialBackoff& backoff, Duration min_duration) const {
  if (loop_.HasPassed(backoff.end_time + tunables_.route_lifetime)) backoff = {};
  backoff.duration = std::min(std::max(kBackoffGrowthFactor * backoff.duration, min_duration),
                              tunables_.route_lifetime);
  backoff.end_time = loop_.MakeDeadline(backoff.duration);
}

void RouteTable::RefillTrialBudget() {
  const uint64_t total_bytes = downlink_.GetLoad().total_bytes;
  const auto new_bytes =
      static_cast<double>(total_bytes - std::exchange(budgeted_bytes_, total_bytes));
  trial_budget_bytes_ =
      std::min(trial_budget_bytes_ + tunables_.trial_byte_share * new_bytes, kMaxTrialBudgetBytes);
}

}  // namespace rostrum
