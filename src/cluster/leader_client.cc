#include "cluster/leader_client.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "base/errors.h"
#include "cluster/overload_detector.h"
#include "cluster/relay_sample.h"
#include "cluster/request_forwarder.h"

namespace rostrum {

// P5. A node that is cut off cannot tell a dead voter from one that it does not reach.
// The signal that stops an exiting node may have stopped the voters too.
bool IsRaftGroupLost(const ClusterView& view, RaftGroupId group) {
  if (view.is_exiting()) return false;
  const ClusterSnapshot& snapshot = view.snapshot();
  if (snapshot.is_isolated || snapshot.map->phase != SpacePhase::kRunning) return false;
  const RaftGroupPlacement& placement = snapshot.map->GetPlacement(group);
  return placement.has_failed_recovery ||
         snapshot.map->HasLostQuorum(group, [&](NodeId node, Incarnation /*incarnation*/) {
           return snapshot.map->IsDead(node) || snapshot.expired_suspects.contains(node);
         });
}

namespace {

// Returns the cause and the remedy if too many voters of `group` are silent, and otherwise "".
std::string DescribeSilentQuorum(const ClusterView& view, RaftGroupId group) {
  std::vector<std::string> names;
  const auto is_silent = [&](NodeId node, Incarnation /*incarnation*/) {
    if (!view.IsResponsive(node)) names.push_back(view.map().GetNodeName(node));
    return !view.IsResponsive(node);
  };
  if (!view.map().HasRaftGroup(group)) return "";
  if (view.map().HasLostQuorum(group, is_silent)) {
    std::ranges::sort(names);
    return fmt::format("; its voters {} do not answer. {}", names, kLostQuorumRemedy);
  }
  if (!view.map().GetPlacement(group).has_failed_recovery) return "";
  return fmt::format("; too few of them have returned with their logs. {}", kLostQuorumRemedy);
}

// While a group has no leader, every node may poll its voters, which also have to hold the
// election. The interval grows with the space to bound that load. An announcement ends the wait at
// once.
Duration GetMinPollInterval(const ClusterView& view) {
  constexpr int64_t kNodesPerStep = 64;
  constexpr int64_t kMaxStepCount = 16;
  return view.settings().GetSuspicionTimeout() / 4 *
         std::min(std::ssize(view.map().nodes) / kNodesPerStep, kMaxStepCount);
}

// One request's attempts. An attempt stays outstanding while later ones are sent, because a request
// may be a long poll and a suspect may still answer. The first answer of a leader ends the call.
class LeaderCall {
 public:
  LeaderCall(Rpc& rpc, ClusterView& view, PeerWatcher& watcher, LeaderPathMonitor& paths,
             RaftGroupId group, MessageType type, Bytes payload, LeaderCallOptions options)
      : rpc_(rpc),
        view_(view),
        watcher_(watcher),
        paths_(paths),
        group_(group),
        type_(type),
        payload_(std::move(payload)),
        options_(std::move(options)),
        suspicion_timeout_(view.settings().GetSuspicionTimeout()),
        start_time_(rpc.loop().GetTime()),
        changed_(rpc.loop()) {
    tasks_.Spawn(WatchView());
    waiter_.route_changed = &changed_;
    paths.AddWaiter(group, waiter_);
  }

  // Sends an attempt if one is due, and returns the time at which the next one may be.
  TimePoint SendNextAttempt();
  Notifier::Waiter WaitForChange(TimePoint deadline) { return changed_.Wait(deadline); }

  std::optional<Result<Bytes>>& result() { return result_; }
  bool HasUnknownOutcome() const { return unanswered_count_ > 0; }

 private:
  struct Target {
    NodeId node{};
    TimePoint retry_time;  // No attempt goes to `node` before this time.
    bool is_pending = false;
    uint32_t resend_count = 0;
    uint32_t refusal_count = 0;
  };

  Target& GetTarget(NodeId node) {
    const auto target = std::ranges::find(targets_, node, &Target::node);
    return target == targets_.end() ? targets_.emplace_back(Target{node, start_time_}) : *target;
  }

  // A resend is followed by attempts on all the followers, which an overloaded space cannot afford.
  Duration GetResendTimeout() const {
    return suspicion_timeout_ * (view_.snapshot().is_overloaded ? kOverloadTimeoutFactor : 1);
  }

  // A repeated long poll waits only for the rest of its time, or it would outlast its deadline.
  // That stays above zero, because a request that does not wait can have another answer.
  Bytes EncodeAttempt() {
    if (attempt_count_++ == 0 || !options_.encode_with_wait_time) return payload_;
    const TimePoint end_time = AddTimeout(start_time_, options_.wait_time);
    return options_.encode_with_wait_time(
        std::max(rpc_.loop().GetTimeUntil(end_time), Duration(1)));
  }

  TimePoint SendIfDue(Target& target);
  TimePoint SendToVoters();
  Task<> RunAttempt(NodeId node);
  Task<> ForwardThroughFollowers();
  Task<> ForwardAttempt(ForwardingRoute route, Duration timeout);
  // Returns true if `reply`, the outcome of one attempt, ends the call.
  bool RecordReply(Result<Bytes> reply);
  Task<> WatchView();

  Rpc& rpc_;
  ClusterView& view_;
  PeerWatcher& watcher_;
  LeaderPathMonitor& paths_;
  RaftGroupId group_;
  MessageType type_;
  Bytes payload_;
  LeaderCallOptions options_;
  Duration suspicion_timeout_;
  TimePoint start_time_;
  std::optional<NodeId> announced_leader_;
  boost::container::small_vector<Target, 2> targets_;
  uint32_t attempt_count_ = 0;
  uint32_t unanswered_count_ = 0;  // Attempts that may have taken effect without a reply.
  bool is_forwarding_ = false;
  std::optional<Result<Bytes>> result_;
  Notifier changed_;
  LeaderPathMonitor::Waiter waiter_;
  std::optional<ForwardingRoute> tried_route_;
  TaskGroup tasks_;
};

TimePoint LeaderCall::SendNextAttempt() {
  const std::optional<NodeId> leader = view_.FindLeader(group_);
  const bool is_new_leader = std::exchange(announced_leader_, leader) != leader;
  if (leader && view_.IsResponsive(*leader)) {
    Target& target = GetTarget(*leader);
    if (is_new_leader) target = {*leader, start_time_};
    if (const std::optional<ForwardingRoute> route = paths_.FindRoute(group_);
        route && std::exchange(tried_route_, route) != route)
      tasks_.Spawn(ForwardAttempt(*route, view_.settings().failure_timeout));
    const TimePoint retry_time = SendIfDue(target);
    // After a resend, the other voters are tried too, in case an announcement was missed.
    if (target.is_pending && target.resend_count == 0) return retry_time;
    if (!std::exchange(is_forwarding_, true)) tasks_.Spawn(ForwardThroughFollowers());
  }
  if (!view_.map().HasRaftGroup(group_)) return kNoDeadline;
  const bool is_leader_pending =
      leader && view_.IsResponsive(*leader) && GetTarget(*leader).is_pending;
  if (!options_.ignores_group_loss && !is_leader_pending && IsRaftGroupLost(view_, group_)) {
    result_ = MakeError(ErrorCode::kLost, "{} has lost a majority of its voters{}",
                        DescribeRaftGroup(group_), DescribeSilentQuorum(view_, group_));
    return start_time_;
  }
  return SendToVoters();
}

TimePoint LeaderCall::SendToVoters() {
  const TimePoint poll_time = start_time_ + GetMinPollInterval(view_);
  if (announced_leader_ && !rpc_.loop().HasPassed(poll_time)) return poll_time;
  const RaftGroupPlacement& placement = view_.map().GetPlacement(group_);
  for (const NodeId voter : placement.voters) GetTarget(voter);
  for (const auto& [voter, incarnation] : placement.active_voters) GetTarget(voter);
  if (announced_leader_) GetTarget(*announced_leader_);

  // A responsive node that holds the request without refusing it is probably the leader, so each
  // other voter gets only one attempt per resend.
  uint32_t max_refusal_count = UINT32_MAX;
  for (const Target& target : targets_) {
    if (target.is_pending && view_.IsResponsive(target.node))
      max_refusal_count = target.resend_count;
  }
  TimePoint next_time = kNoDeadline;
  for (Target& target : targets_) {
    if (!target.is_pending && target.refusal_count > max_refusal_count) continue;
    // An attempt on a silent node makes the outcome unknown, so suspects are the last resort.
    const TimePoint suspect_time = start_time_ + 2 * suspicion_timeout_;
    const bool is_eligible = view_.IsResponsive(target.node) || target.node == rpc_.local_node() ||
                             rpc_.loop().HasPassed(suspect_time);
    next_time = std::min(next_time, is_eligible ? SendIfDue(target) : suspect_time);
  }
  return next_time;
}

TimePoint LeaderCall::SendIfDue(Target& target) {
  const TimePoint now = rpc_.loop().GetTime();
  if (now < target.retry_time) return target.retry_time;
  if (std::exchange(target.is_pending, true)) ++target.resend_count;
  // The interval doubles, so that resends add little to the load of a leader that is only slow.
  target.retry_time = AddTimeout(
      now + GetResendTimeout() * (2 << std::min(target.resend_count, 10U)), options_.wait_time);
  tasks_.Spawn(RunAttempt(target.node));
  return target.retry_time;
}

Task<> LeaderCall::RunAttempt(NodeId node) {
  TaskGroup watch;
  if (options_.wait_time == Duration::zero() && node == announced_leader_)
    watch.Spawn(watcher_.WatchPeer(node));
  ++unanswered_count_;
  Result<Bytes> reply = co_await rpc_.CallEncoded(node, type_, EncodeAttempt(), kNoDeadline);
  if (RecordReply(std::move(reply))) {
    paths_.RecordDirectReply(group_);
  } else {
    Target& target = GetTarget(node);
    target.is_pending = false;
    const Duration backoff = suspicion_timeout_ * (1 << std::min(target.refusal_count++, 5U)) / 64;
    target.retry_time = rpc_.loop().MakeDeadline(std::max(backoff, GetMinPollInterval(view_)));
  }
  changed_.NotifyAll();
}

Task<> LeaderCall::ForwardThroughFollowers() {
  EventLoop& loop = rpc_.loop();
  constexpr uint32_t kFollowerRoundCount = 2;
  uint32_t round_count = 0;
  // The first delay lets the failure detector report a leader that has failed for everyone.
  for (Duration delay = GetResendTimeout();; delay = std::min(2 * delay, 8 * suspicion_timeout_)) {
    co_await Sleep(loop, delay);
    const std::optional<NodeId> leader = view_.FindLeader(group_);
    if (!leader || !view_.IsResponsive(*leader)) continue;
    TaskGroup attempts;
    // Some followers may be behind the same broken link as this node.
    for (const Target& target : targets_) {
      if (target.node != leader && target.node != rpc_.local_node() && target.refusal_count > 0) {
        attempts.Spawn(ForwardAttempt({*leader, target.node}, 2 * delay));
      }
    }
    // This node may reach no voter at all, or only those that are cut off from the leader too.
    if (++round_count > kFollowerRoundCount || attempts.GetTaskCount() == 0) {
      for (const NodeId node : SampleRelays(view_, group_, loop.GenerateRandom()))
        attempts.Spawn(ForwardAttempt({*leader, node}, 2 * delay));
    }
    while (attempts.GetTaskCount() > 0) co_await Sleep(loop, suspicion_timeout_);
  }
}

Task<> LeaderCall::ForwardAttempt(ForwardingRoute route, Duration timeout) {
  const TimePoint deadline = AddTimeout(rpc_.loop().MakeDeadline(timeout), options_.wait_time);
  const ForwardRequest request{route.leader, std::string(type_.name), EncodeAttempt(),
                               rpc_.loop().GetTimeUntil(deadline)};
  ++unanswered_count_;
  Result<Bytes> reply = co_await rpc_.Call(route.follower, request, deadline);
  if (result_ || !RecordReply(std::move(reply))) co_return;
  paths_.RecordForwardedReply(group_, route);
  changed_.NotifyAll();
}

bool LeaderCall::RecordReply(Result<Bytes> reply) {
  const ErrorCode code = reply.ok() ? Decoder(*reply).ReadValue<ErrorCode>() : reply.code();
  if (code != ErrorCode::kOutcomeUnknown && !result_) --unanswered_count_;
  if (!reply.ok() || code == ErrorCode::kNotLeader || code == ErrorCode::kOutcomeUnknown) {
    return false;
  }
  if (!result_) result_ = std::move(reply);
  return true;
}

Task<> LeaderCall::WatchView() {
  while (true) {
    co_await view_.WaitForChange();
    changed_.NotifyAll();
  }
}

}  // namespace

LeaderClient::LeaderClient(Rpc& rpc, ClusterView& view)
    : rpc_(rpc), view_(view), watcher_(rpc, view.settings()), paths_(rpc, view) {}

void LeaderClient::SendEncodedNotice(RaftGroupId group, MessageType type, Bytes payload) {
  const std::optional<NodeId> leader = view_.FindLeader(group);
  if (!leader) return;
  if (const std::optional<ForwardingRoute> route = paths_.FindRoute(group);
      route && view_.IsResponsive(route->follower)) {
    rpc_.Send(route->follower, ForwardNotice{*leader, std::string(type.name), std::move(payload)});
  } else {
    rpc_.SendEncoded(*leader, type, std::move(payload));
  }
}

Task<Result<Bytes>> LeaderClient::CallEncoded(RaftGroupId group, MessageType type, Bytes payload,
                                              LeaderCallOptions options, TimePoint deadline,
                                              bool* had_unknown_outcome) {
  LeaderCall call(rpc_, view_, watcher_, paths_, group, type, std::move(payload),
                  std::move(options));
  while (!call.result() && !rpc_.loop().HasPassed(deadline)) {
    const TimePoint wake_time = std::min(call.SendNextAttempt(), deadline);
    co_await call.WaitForChange(wake_time);
  }
  if (had_unknown_outcome != nullptr && call.HasUnknownOutcome()) *had_unknown_outcome = true;
  if (call.result()) co_return std::move(*call.result());
  co_return MakeError(
      call.HasUnknownOutcome() ? ErrorCode::kOutcomeUnknown : ErrorCode::kUnavailable,
      "no leader of {} answered the {} request before the timeout{}", DescribeRaftGroup(group),
      type.name, DescribeSilentQuorum(view_, group));
}

}  // namespace rostrum
