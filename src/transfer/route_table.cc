#include "transfer/route_table.h"

#include <algorithm>
#include <random>

#include "base/notifier.h"
#include "protocol/detour_messages.h"

namespace rostrum {
namespace {

// The link has headroom while it carries less than this share of its peak rate.
constexpr double kMaxHeadroomUtilization = 0.6;
constexpr double kMaxTrialBudgetBytes = 16 * kMiB;
// In units of the observation time.
constexpr int kMinProbeRemainingFactor = 3;
constexpr int kMinProbeBackoffFactor = 10;
constexpr int kBackoffGrowthFactor = 3;
constexpr size_t kCandidatesPerRelay = 3;
constexpr uint64_t kMinReportedSpeedup = 3;

}  // namespace

struct RouteTable::RelaySearch {
  Notifier answered;
  size_t finished_count = 0;
  size_t idle_count = 0;
  std::vector<std::pair<uint32_t, NodeId>> loads;  // In order of arrival.
};

RouteTable::RouteTable(Rpc& rpc, const TransferTunables& tunables, const LinkScheduler& uplink,
                       const LinkScheduler& downlink)
    : rpc_(rpc),
      loop_(rpc.loop()),
      tunables_(tunables),
      downlink_(downlink),
      trial_budget_bytes_(kMaxTrialBudgetBytes / 2),
      handlers_(rpc.dispatcher()) {
  handlers_.Register<LinkLoadRequest>([&uplink, &downlink](LinkLoadRequest /*request*/) {
    return LinkLoadReply{uplink.GetLoad().connection_count + downlink.GetLoad().connection_count};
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
    // One win may be due to a pause of the source, or to a lost packet.
    if (history.slow_path && history.win_count > 1 &&
        history.slow_path->detour_bytes_per_second >=
            kMinReportedSpeedup * history.slow_path->direct_bytes_per_second &&
        !loop_.HasPassed(history.last_win_time + tunables_.route_lifetime / 4)) {
      paths.push_back(*history.slow_path);
    }
  }
  return paths;
}

std::optional<RouteTable::TrialReason> RouteTable::BeginTrial(NodeId source,
                                                              Duration remaining_time,
                                                              uint64_t trial_bytes) {
  RefillTrialBudget();
  if (remaining_time < tunables_.observation_time || trial_budget_bytes_ <= 0 ||
      !loop_.HasPassed(GetHistory(source).next_trial_time)) {
    return std::nullopt;
  }
  const LinkScheduler::Load load = downlink_.GetLoad();
  if (load.bytes_per_second < kMaxHeadroomUtilization * load.peak_bytes_per_second)
    return TrialReason::kHeadroom;
  // A probe leaves enough of the budget for a trial with a better reason.
  if (remaining_time < kMinProbeRemainingFactor * tunables_.observation_time ||
      !loop_.HasPassed(next_probe_time_) ||
      trial_budget_bytes_ < static_cast<double>(3 * trial_bytes)) {
    return std::nullopt;
  }
  next_probe_time_ = loop_.MakeDeadline(kMinProbeBackoffFactor * tunables_.observation_time);
  return TrialReason::kProbe;
}

void RouteTable::RecordFailedTrial(NodeId source, TrialReason reason) {
  const auto back_off = [&](Duration& backoff, Duration min_backoff) {
    backoff =
        std::min(std::max(kBackoffGrowthFactor * backoff, min_backoff), tunables_.route_lifetime);
    return loop_.MakeDeadline(backoff);
  };
  if (reason == TrialReason::kProbe) {
    next_probe_time_ =
        back_off(probe_backoff_, kMinProbeBackoffFactor * tunables_.observation_time);
  } else {
    SourceHistory& history = GetHistory(source);
    history.next_trial_time = back_off(history.trial_backoff, tunables_.observation_time);
  }
}

void RouteTable::RecordWastedBytes(uint64_t byte_count) {
  RefillTrialBudget();
  trial_budget_bytes_ =
      std::max(trial_budget_bytes_ - static_cast<double>(byte_count), -kMaxTrialBudgetBytes);
}

void RouteTable::RecordWinningDetour(NodeId relay, const SlowPath& evidence) {
  SourceHistory& history = GetHistory(evidence.source);
  if (std::ranges::count(history.relays, relay) == 0) {
    history.relays.push_back(relay);
    next_probe_time_ = {};  // The paths of the other transfers may be slow too.
    probe_backoff_ = {};
  }
  if (history.relays.size() > tunables_.max_detour_count)
    history.relays.erase(history.relays.begin());
  history.slow_path = evidence;
  history.last_win_time = loop_.GetTime();
  ++history.win_count;
  history.trial_backoff = {};
  history.next_trial_time = {};
}

void RouteTable::ForgetDetour(const Route& route) {
  SourceHistory& history = GetHistory(route.source);
  std::erase(history.relays, route.relay);
  if (!history.relays.empty()) return;
  history.slow_path.reset();
  history.win_count = 0;
}

Task<std::vector<NodeId>> RouteTable::ChooseRelays(size_t count, std::vector<NodeId> excluded_nodes,
                                                   Duration timeout) {
  std::vector<NodeId> candidates = list_relays_();
  std::erase_if(candidates,
                [&](NodeId node) { return std::ranges::count(excluded_nodes, node) > 0; });
  std::ranges::shuffle(candidates, std::minstd_rand(loop_.GenerateRandom()));
  candidates.resize(std::min(candidates.size(), kCandidatesPerRelay * (count + 1)));

  RelaySearch search{Notifier(loop_)};
  TaskGroup calls;
  for (const NodeId node : candidates) calls.Spawn(AskForLoad(node, search));
  TimePoint deadline = loop_.MakeDeadline(timeout);
  while (search.finished_count < candidates.size() && search.idle_count < count &&
         !loop_.HasPassed(deadline)) {
    co_await search.answered.Wait(deadline);
    if (!search.loads.empty())
      deadline = std::min(deadline, loop_.MakeDeadline(tunables_.check_interval));
  }
  std::ranges::stable_sort(search.loads, {}, &std::pair<uint32_t, NodeId>::first);
  std::vector<NodeId> relays;
  for (const auto& [load, node] : search.loads) {
    if (relays.size() < count) relays.push_back(node);
  }
  co_return relays;
}

Task<> RouteTable::AskForLoad(NodeId node, RelaySearch& search) {
  const LinkLoadRequest request;
  const Result<LinkLoadReply> reply = co_await rpc_.Call(node, request, kNoDeadline);
  ++search.finished_count;
  if (reply.ok()) search.loads.emplace_back(reply->connection_count, node);
  if (reply.ok() && reply->connection_count == 0) ++search.idle_count;
  search.answered.NotifyAll();
}

void RouteTable::RefillTrialBudget() {
  const uint64_t total_bytes = downlink_.GetLoad().total_bytes;
  const auto new_bytes =
      static_cast<double>(total_bytes - std::exchange(budgeted_bytes_, total_bytes));
  trial_budget_bytes_ =
      std::min(trial_budget_bytes_ + tunables_.trial_byte_share * new_bytes, kMaxTrialBudgetBytes);
}

}  // namespace rostrum
