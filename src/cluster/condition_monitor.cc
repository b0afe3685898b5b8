#include "cluster/condition_monitor.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>
#include <utility>
#include <vector>

#include "base/log.h"

namespace rostrum {
namespace {

// A single pause makes one tick late, and the round trips of two.
constexpr uint8_t kRecentTickMask = 0b1111;
constexpr int kMinStalledTickCount = 2;
constexpr int kMinLateRoundTripCount = 3;
constexpr uint32_t kMinStallCount = 2;
constexpr int kMaxRecoveredStallRatio = 2;  // Between a node and most of its neighbors.
// Self-tests add to the load of hosts that are all busy.
constexpr int kBusyRetestFactor = 4;

bool VotesInAnyRaftGroup(const ClusterMap& map, NodeId node) {
  return std::ranges::any_of(map.ListRaftGroups(), [&](RaftGroupId group) {
    return std::ranges::count(map.GetPlacement(group).voters, node) > 0;
  });
}

bool LeadsAnyRaftGroup(const ClusterView& view) {
  return std::ranges::any_of(view.snapshot().leaders,
                             [&](const auto& entry) { return entry.second == view.local_node(); });
}

}  // namespace

ConditionMonitor::ConditionMonitor(Rpc& rpc, const ClusterView& view,
                                   const FailureDetector& detector,
                                   std::function<void()> on_degradation_change,
                                   const ConditionTunables& tunables)
    : rpc_(rpc),
      loop_(rpc.loop()),
      view_(view),
      detector_(detector),
      on_degradation_change_(std::move(on_degradation_change)),
      tunables_(tunables),
      handlers_(rpc.dispatcher()) {
  ROSTRUM_CHECK(tunables.Validate().ok());
  handlers_.Register(this, &ConditionMonitor::HandleMeasureStalls);
  handlers_.Register<GetConditionRequest>(
      [this](GetConditionRequest /*request*/) { return GetCondition(); });
  handlers_.Register<LinkConditionNotice>([this](const LinkConditionNotice& notice) {
    degradation_.link_bytes_per_second = notice.link_bytes_per_second;
    degradation_.peer_link_bytes_per_second = notice.peer_link_bytes_per_second;
    on_degradation_change_();
  });
  handlers_.Register<RankPresenceNotice>([this](const RankPresenceNotice& notice) {
    if (loop_.HasPassed(ranks_end_time_)) ranks_start_time_ = loop_.GetTime();
    ranks_end_time_ = loop_.MakeDeadline(notice.duration);
  });
}

void ConditionMonitor::RecordTick(Duration delay) {
  delay = std::max(delay, std::exchange(sample_delay_, {}));
  if (sampler_.GetTaskCount() == 0 && LeadsAnyRaftGroup(view_)) sampler_.Spawn(SampleTimerDelay());
  stalled_ticks_ =
      (stalled_ticks_ << 1 | (delay >= tunables_.min_stall_time ? 1 : 0)) & kRecentTickMask;
  if (std::popcount(stalled_ticks_) >= kMinStalledTickCount && self_test_.GetTaskCount() == 0 &&
      MayDegrade())
    self_test_.Spawn(RunSelfTest());

  size_t late_link_count = 0;
  for (auto link = links_.begin(); link != links_.end();) {
    if (!detector_.links().contains(link->first)) {
      link = links_.erase(link);
      continue;
    }
    if (std::popcount(link->second.late_ticks) >= kMinLateRoundTripCount) ++late_link_count;
    (link++)->second.late_ticks <<= 1;
  }
  // One late link may be the neighbor's fault.
  if (late_link_count >= 2 && 2 * late_link_count > links_.size())
    congestion_end_time_ = loop_.MakeDeadline(tunables_.congestion_hold_time);
}

// Every tick can miss stalls whose period divides the heartbeat interval. Steps of the golden ratio
// spread the samples evenly over the phases of any period.
Task<> ConditionMonitor::SampleTimerDelay() {
  sample_phase_ = std::fmod(sample_phase_ + std::numbers::phi, 1);
  const Duration offset = FromSeconds(sample_phase_ * ToSeconds(detector_.GetHeartbeatInterval()));
  const TimePoint wake_time = loop_.MakeDeadline(offset);
  co_await Sleep(loop_, offset);
  sample_delay_ = loop_.GetTime() - wake_time;
}

void ConditionMonitor::RecordHeartbeat(const HeartbeatNotice& heartbeat) {
  const Duration now = loop_.GetTime().time_since_epoch();
  LinkTiming& link = links_[heartbeat.sender];
  if (link.incarnation != heartbeat.incarnation) link = {heartbeat.incarnation};
  link.clock_offset = heartbeat.send_time - now;
  if (heartbeat.echo_time && now - *heartbeat.echo_time > tunables_.congested_round_trip_time)
    link.late_ticks |= 1;
}

void ConditionMonitor::StampHeartbeat(NodeId receiver, HeartbeatNotice& heartbeat) const {
  heartbeat.send_time = loop_.GetTime().time_since_epoch();
  const auto link = links_.find(receiver);
  // A restarted host has another clock.
  if (link != links_.end() && view_.map().IsLive(receiver, link->second.incarnation))
    heartbeat.echo_time = heartbeat.send_time + link->second.clock_offset;
}

NodeCondition ConditionMonitor::GetCondition() const {
  NodeCondition condition = degradation_;
  condition.is_congested = !loop_.HasPassed(congestion_end_time_);
  condition.runs_ranks = !loop_.HasPassed(ranks_end_time_);
  condition.has_settled_ranks =
      condition.runs_ranks &&
      loop_.HasPassed(ranks_start_time_ + view_.settings().failure_timeout / 2);
  return condition;
}

// Each change is flooded to every node, and most nodes run ranks.
NodeCondition ConditionMonitor::GetAnnouncedCondition() const {
  const NodeCondition condition = GetCondition();
  return condition == degradation_ || VotesInAnyRaftGroup(view_.map(), view_.local_node())
             ? condition
             : degradation_;
}

bool ConditionMonitor::IsStalling(const Stalls& stalls) const {
  return stalls.count >= kMinStallCount && stalls.percent >= tunables_.degraded_stall_percent;
}

bool ConditionMonitor::MayDegrade() const {
  return view_.AllowsDegradation() && !view_.snapshot().is_overloaded;
}

Task<> ConditionMonitor::RunSelfTest() {
  Stalls stalls = co_await MeasureStalls();
  if (!IsStalling(stalls)) {
    co_await Sleep(loop_, tunables_.measurement_time);
    co_return;
  }
  const Future<std::optional<uint8_t>> neighbors(loop_);
  TaskGroup measurement;
  measurement.Spawn(ResolveFuture(MeasureNeighbors(/*silent_percent=*/100), neighbors));
  stalls = co_await MeasureStalls();
  if (!IsStalling(stalls)) co_return;
  const std::optional<uint8_t> neighbor_percent = co_await AwaitValue(neighbors);
  if (!neighbor_percent || *neighbor_percent * tunables_.min_stall_ratio > stalls.percent ||
      !MayDegrade()) {
    co_await Sleep(loop_, kBusyRetestFactor * tunables_.retest_interval);
    co_return;
  }
  Log(LogLevel::kWarning,
      "this node is degraded: it is stalled for {}% of the time, and its neighbors for {}%",
      stalls.percent, *neighbor_percent);
  degradation_.stall_percent = stalls.percent;
  degradation_.neighbor_stall_percent = *neighbor_percent;
  on_degradation_change_();
  co_await AwaitRecovery();
  Log(LogLevel::kInfo, "this node is no longer degraded");
  degradation_.stall_percent = degradation_.neighbor_stall_percent = 0;
}

Task<> ConditionMonitor::AwaitRecovery() {
  for (uint32_t pass_count = 0; pass_count < tunables_.recovery_test_count;) {
    co_await Sleep(loop_, tunables_.retest_interval);
    const Future<std::optional<uint8_t>> neighbors(loop_);
    TaskGroup measurement;
    measurement.Spawn(ResolveFuture(MeasureNeighbors(/*silent_percent=*/0), neighbors));
    const Stalls stalls = co_await MeasureStalls();
    // Every host may have become busier since the degradation.
    const std::optional<uint8_t> neighbor_percent = co_await AwaitValue(neighbors);
    const bool has_passed = stalls.percent < tunables_.recovered_stall_percent ||
                            stalls.percent < kMaxRecoveredStallRatio * neighbor_percent.value_or(0);
    pass_count = has_passed ? pass_count + 1 : 0;
  }
}

Task<std::optional<uint8_t>> ConditionMonitor::MeasureNeighbors(uint8_t silent_percent) {
  const MeasureStallsRequest request;
  const TimePoint deadline = loop_.MakeDeadline(3 * tunables_.measurement_time);
  std::vector<Task<Result<uint8_t>>> calls;
  for (const auto& [node, link] : detector_.links()) {
    if (view_.IsResponsive(node)) calls.push_back(rpc_.Call(node, request, deadline));
  }
  const std::vector<Result<uint8_t>> replies = co_await RunAll(loop_, std::move(calls));
  std::vector<uint8_t> percentages;
  percentages.reserve(replies.size());
  for (const Result<uint8_t>& reply : replies)
    percentages.push_back(reply.ok() ? *reply : silent_percent);
  if (percentages.empty()) co_return std::nullopt;
  std::ranges::sort(percentages);
  co_return percentages[percentages.size() / 2];
}

Task<ConditionMonitor::Stalls> ConditionMonitor::MeasureStalls() {
  const TimePoint start_time = loop_.GetTime();
  Duration stalled_time{};
  Stalls stalls;
  while (!loop_.HasPassed(start_time + tunables_.measurement_time)) {
    const TimePoint wake_time = loop_.MakeDeadline(tunables_.sample_interval);
    co_await Sleep(loop_, tunables_.sample_interval);
    if (const Duration delay = loop_.GetTime() - wake_time; delay >= tunables_.min_stall_time) {
      stalled_time += delay;
      ++stalls.count;
    }
  }
  stalls.percent = static_cast<uint8_t>(100 * stalled_time / (loop_.GetTime() - start_time));
  co_return stalls;
}

Task<Result<uint8_t>> ConditionMonitor::HandleMeasureStalls(MeasureStallsRequest /*request*/) {
  const Stalls stalls = co_await MeasureStalls();
  co_return stalls.percent;
}

}  // namespace rostrum
