#include "cluster/mtu_monitor.h"

#include <algorithm>

#include "base/future.h"
#include "base/log.h"
#include "base/shortage.h"
#include "cluster/overlay.h"

namespace rostrum {
namespace {

constexpr size_t kPaddingBytes = 9216;  // The largest common jumbo frame.
constexpr size_t kPeerCount = 4;
// A congested link answers one of the probes of this many consecutive rounds.
constexpr uint32_t kConfirmationRoundCount = 3;
// A peer's own next probe is answered within this many probe intervals.
constexpr int kEvidenceIntervalCount = 3;

}  // namespace

MtuMonitor::MtuMonitor(NodeNetwork& network, ClusterView& view)
    : network_(network),
      rpc_(network.GetProbeRpc()),
      loop_(rpc_.loop()),
      view_(view),
      probe_interval_(view.settings().failure_timeout),
      handlers_(network.GetRpc(Plane::kData).dispatcher()) {
  handlers_.Register(this, &MtuMonitor::HandleProbe);
  task_.Spawn(RunProbes(probe_interval_));
}

void MtuMonitor::StartQuarantine() {
  confirmation_deadline_ = loop_.MakeDeadline((kConfirmationRoundCount + 1) * probe_interval_);
  SetQuarantined(true);
  working_peer_.reset();
  task_.CancelAll();
  task_.Spawn(RunProbes(Duration::zero()));
}

Task<> MtuMonitor::RunProbes(Duration initial_delay) {
  co_await Sleep(loop_, initial_delay);
  TimePoint fault_time = kNoDeadline;
  for (uint32_t dropped_round_count = 0;;) {
    const TimePoint start_time = loop_.GetTime();
    const std::vector<NodeId> peers = SelectPeers();
    working_peer_.reset();
    std::vector<Task<ProbeResult>> probes;
    probes.reserve(peers.size());
    for (const NodeId peer : peers) probes.push_back(ProbePeer(peer, fault_time));
    const std::vector<ProbeResult> results = co_await RunAll(loop_, std::move(probes));
    const ProbeResult result =
        peers.empty() ? ProbeResult::kUnreachable : std::ranges::max(results);

    const bool is_dropped =
        result == ProbeResult::kDropped || result == ProbeResult::kDroppedOnlyHere;
    dropped_round_count = is_dropped ? dropped_round_count + 1 : 0;
    fault_time = is_dropped ? std::min(fault_time, loop_.GetTime()) : kNoDeadline;
    const bool is_confirmed = dropped_round_count >= kConfirmationRoundCount;
    if (result == ProbeResult::kAnswered) confirmation_deadline_ = TimePoint::min();
    // If every link has the fault, a quarantine would only stop the calls that still work.
    SetQuarantined((is_confirmed && result == ProbeResult::kDroppedOnlyHere) ||
                   !loop_.HasPassed(confirmation_deadline_));
    if (is_confirmed && !view_.is_quarantined()) {
      RecordShortage(Resource::kPacketSize,
                     "exchanges only small packets with other nodes; check the network's MTU");
    }
    const Duration interval = result == ProbeResult::kAnswered ? probe_interval_ : probe_timeout_;
    co_await Sleep(loop_, loop_.GetTimeUntil(start_time + interval));
  }
}

// Prefers other domains, because the faulty port may be the uplink of a rack.
std::vector<NodeId> MtuMonitor::SelectPeers() const {
  if (working_peer_ && view_.IsResponsive(*working_peer_)) return {*working_peer_};
  const ClusterMap& map = view_.map();
  const NodeEntry* local_entry = map.FindNode(view_.local_node());
  std::vector<NodeId> peers =
      SampleNodes(map, view_.local_node(), kPeerCount, loop_.GenerateRandom());
  const auto is_in_local_domain = [&](NodeId peer) {
    return local_entry != nullptr && map.FindNode(peer)->domain == local_entry->domain;
  };
  if (!std::ranges::all_of(peers, is_in_local_domain)) std::erase_if(peers, is_in_local_domain);
  return peers;
}

Task<MtuMonitor::ProbeResult> MtuMonitor::ProbePeer(NodeId peer, TimePoint fault_time) {
  MtuProbeRequest request;
  Result<MtuProbeReply> reply = Status(ErrorCode::kUnavailable, "no probe was sent");
  // A dropped probe blocks its connection until that times out.
  for (const TimePoint deadline = loop_.MakeDeadline(probe_interval_); !reply.ok();) {
    if (loop_.HasPassed(deadline)) co_return ProbeResult::kUnreachable;
    const TimePoint retry_time = loop_.MakeDeadline(view_.settings().GetSuspicionTimeout());
    reply = co_await rpc_.Call(peer, request, retry_time);
    if (!reply.ok()) co_await Sleep(loop_, loop_.GetTimeUntil(retry_time) / 2);
  }
  const TimePoint start_time = loop_.GetTime();
  request.padding.resize(kPaddingBytes);
  const Result<MtuProbeReply> padded_reply =
      co_await rpc_.Call(peer, request, start_time + probe_timeout_);
  if (padded_reply.ok()) {
    success_time_ = start_time;
    working_peer_ = peer;
    co_return ProbeResult::kAnswered;
  }
  if (!loop_.HasPassed(start_time + probe_timeout_ / 2)) co_return ProbeResult::kUnreachable;
  const TimePoint min_time =
      std::max(fault_time, start_time - kEvidenceIntervalCount * probe_interval_);
  const bool is_peer_healthy =
      reply->time_since_success && start_time - *reply->time_since_success >= min_time;
  co_return is_peer_healthy ? ProbeResult::kDroppedOnlyHere : ProbeResult::kDropped;
}

void MtuMonitor::SetQuarantined(bool is_quarantined) {
  if (view_.is_quarantined() == is_quarantined) return;
  view_.set_quarantined(is_quarantined);
  Log(LogLevel::kWarning, "{}",
      is_quarantined ? "this node's link drops large packets; it leaves the space until they pass "
                       "again. Check the MTU of its interface and of its switch port"
                     : "this node's link no longer seems to drop large packets; it returns");
  network_.SetQuarantined(is_quarantined);
}

Result<MtuProbeReply> MtuMonitor::HandleProbe(MtuProbeRequest request) {
  MtuProbeReply reply{std::move(request.padding)};
  if (success_time_) reply.time_since_success = loop_.GetTime() - *success_time_;
  return reply;
}

}  // namespace rostrum
