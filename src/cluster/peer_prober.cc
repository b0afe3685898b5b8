#include "cluster/peer_prober.h"

#include <algorithm>
#include <bit>
#include <chrono>
#include <cmath>
#include <ranges>
#include <utility>

#include "base/hash.h"
#include "cluster/overlay.h"

namespace rostrum {
namespace {

// The timeout is this multiple of the longest recent delay.
constexpr int kDelayFactor = 6;
constexpr double kDelayHalfLifeSeconds = 20;
// A stall of the witness's own loop uses up only one slice of the timeout.
constexpr int kTimeoutSliceCount = 4;
// One witness may have failed with the peer.
constexpr size_t kWitnessCount = 2;
// The neighbors with the lowest ids are a node's listeners. One may have a full link itself.
constexpr size_t kListenerCount = 2;
// The expected number of nodes that may probe one leader.
constexpr size_t kLeaderWatcherCount = 32;

}  // namespace

PeerProber::PeerProber(Rpc& rpc, const ClusterView& view, const FailureDetector& detector,
                       SilenceHandler on_silence)
    : rpc_(rpc),
      loop_(rpc.loop()),
      view_(view),
      detector_(detector),
      on_silence_(std::move(on_silence)),
      suspicion_timeout_(view.settings().GetSuspicionTimeout()),
      handlers_(rpc.dispatcher()) {
  handlers_.Register(this, &PeerProber::HandleWatchPeer);
  handlers_.Register(this, &PeerProber::HandlePeerMessage);
  handlers_.Register(this, &PeerProber::HandleInboundTransfer);
  handlers_.Register(this, &PeerProber::HandleAwaitPeerMessage);
  handlers_.Register(this, &PeerProber::HandlePeerProbe);
  handlers_.Register(this, &PeerProber::HandleConfirmSilence);
}

Duration PeerProber::Backoff::GetTimeout(TimePoint now) const {
  const double decay = std::exp2(ToSeconds(peak_time - now) / kDelayHalfLifeSeconds);
  return std::chrono::duration_cast<Duration>(peak_timeout * decay);
}

void PeerProber::Backoff::RaiseTimeout(Duration timeout, TimePoint now) {
  if (timeout > GetTimeout(now)) *this = {timeout, now};
}

Duration PeerProber::ScaleDelay(Duration delay) const {
  return std::min(kDelayFactor * delay, suspicion_timeout_);
}

void PeerProber::RecordLocalDelay(Duration delay) {
  common_backoff_.RaiseTimeout(ScaleDelay(delay), loop_.GetTime());
}

// One late peer is slow. If two are late, this node's link or the whole space may be.
void PeerProber::RecordReplyDelay(NodeId peer, Duration delay) {
  const Duration timeout = ScaleDelay(delay);
  if (timeout <= min_timeout_) return;
  const TimePoint now = loop_.GetTime();
  RaisePeerTimeout(peer, timeout);
  const Duration slowest_timeout = slowest_backoff_.GetTimeout(now);
  if (peer != slowest_peer_) common_backoff_.RaiseTimeout(std::min(timeout, slowest_timeout), now);
  if (timeout > slowest_timeout) slowest_peer_ = peer;
  slowest_backoff_.RaiseTimeout(timeout, now);
}

void PeerProber::RaisePeerTimeout(NodeId peer, Duration timeout) {
  const TimePoint now = loop_.GetTime();
  peer_backoffs_[peer].RaiseTimeout(timeout, now);
  // At powers of two, so that the return of many nodes takes linear time.
  if (std::has_single_bit(peer_backoffs_.size())) {
    std::erase_if(peer_backoffs_,
                  [&](const auto& entry) { return entry.second.GetTimeout(now) <= min_timeout_; });
  }
}

Duration PeerProber::GetTimeout(NodeId peer) const {
  const TimePoint now = loop_.GetTime();
  const Duration timeout = std::max(min_timeout_, common_backoff_.GetTimeout(now));
  const auto entry = peer_backoffs_.find(peer);
  return entry == peer_backoffs_.end() ? timeout : std::max(timeout, entry->second.GetTimeout(now));
}

// Probes and their witnesses load the peer's control plane, which also sends its heartbeats.
bool PeerProber::ShouldProbe(NodeId peer) const {
  // With such delays, probes are hardly faster than heartbeats, and would add to the overload.
  if (!view_.IsResponsive(peer) || 2 * GetTimeout(peer) > suspicion_timeout_ ||
      !loop_.HasPassed(suspension_end_time_))
    return false;
  // All nodes can wait for a leader at once.
  const bool is_leader = std::ranges::any_of(
      view_.snapshot().leaders, [peer](const auto& entry) { return entry.second == peer; });
  const uint64_t rank = MixBits(ToInteger(peer) + MixBits(ToInteger(view_.local_node())));
  return !is_leader || rank % view_.map().nodes.size() < kLeaderWatcherCount;
}

void PeerProber::HandleWatchPeer(const WatchPeerNotice& notice) {
  if (!ShouldProbe(notice.peer)) return;
  const bool is_new =
      watch_end_times_.insert_or_assign(notice.peer, loop_.MakeDeadline(notice.duration)).second;
  if (is_new) tasks_.Spawn(ProbeWhileWatched(notice.peer));
}

void PeerProber::HandlePeerMessage(const PeerMessageNotice& notice) {
  if (watch_end_times_.contains(notice.peer)) responsive_peers_.insert(notice.peer);
  if (const auto entry = awaited_messages_.extract(notice.peer)) entry.mapped().SetValue(true);
}

// The connections to the neighbors are open, so these notices need nothing from the inbound link.
void PeerProber::HandleInboundTransfer(const InboundTransferNotice& /*notice*/) {
  for (const auto& [neighbor, link] : detector_.links() | std::views::take(kListenerCount))
    rpc_.Send(neighbor, PeerMessageNotice{view_.local_node()});
}

Task<Result<bool>> PeerProber::HandleAwaitPeerMessage(AwaitPeerMessageRequest request) {
  const Future<bool> message = awaited_messages_.try_emplace(request.peer, loop_).first->second;
  const bool has_arrived = co_await message.Wait(loop_.MakeDeadline(request.timeout));
  co_return has_arrived;
}

Task<> PeerProber::ProbeWhileWatched(NodeId peer) {
  while (!loop_.HasPassed(watch_end_times_.at(peer)) && ShouldProbe(peer)) {
    responsive_peers_.erase(peer);
    TaskGroup confirmation;
    confirmation.Spawn(AskWitnesses(peer));
    const std::optional<Duration> delay = co_await SendProbe(peer);
    // A refused connection ends the probe at once, so the witnesses still need their time.
    if (delay) confirmation.CancelAll();
    co_await Sleep(loop_, delay.value_or(suspicion_timeout_));
  }
  watch_end_times_.erase(peer);
  responsive_peers_.erase(peer);
}

Task<std::optional<Duration>> PeerProber::SendProbe(NodeId peer) {
  const PeerProbeRequest request;
  const TimePoint start_time = loop_.GetTime();
  const Result<Duration> delay = co_await rpc_.Call(peer, request, start_time + suspicion_timeout_);
  if (!delay.ok()) co_return std::nullopt;
  RecordReplyDelay(peer, loop_.GetTime() - start_time);
  co_return *delay;
}

// Any one watcher's report reaches every node, so many watchers take turns. That bounds the load on
// a leader for which thousands of nodes wait.
Result<Duration> PeerProber::HandlePeerProbe(PeerProbeRequest /*request*/) {
  const TimePoint now = loop_.GetTime();
  last_slot_time_ = std::clamp(last_slot_time_ + probe_interval_ / 4, now + probe_interval_,
                               now + suspicion_timeout_);
  return last_slot_time_ - now;
}

// The first answer decides, and a witness that reaches the peer answers first.
Task<> PeerProber::AskWitnesses(NodeId peer) {
  const Incarnation incarnation = view_.map().nodes.at(peer).incarnation;
  co_await Sleep(loop_, GetTimeout(peer) / 8);
  const Future<bool> verdict(loop_);
  TaskGroup requests;
  for (const auto& [neighbor, link] : detector_.links()) {
    if (neighbor != peer && !link.has_failed && requests.GetTaskCount() < kWitnessCount) {
      requests.Spawn(AskWitness(peer, neighbor, verdict));
    }
  }
  const Future<bool> listener_reply(loop_);
  if (view_.map().IsLive(peer, incarnation)) {
    std::vector<NodeId> listeners = SelectNeighbors(view_.map(), peer);
    std::ranges::sort(listeners);
    listeners.resize(std::min(listeners.size(), kListenerCount));
    for (const NodeId listener : listeners)
      requests.Spawn(AskListener(peer, listener, listener_reply));
  }
  const bool is_silent = co_await AwaitValue(verdict);
  // A listener answers when the witnesses do, unless its new connection waits in this node's queue.
  if (is_silent) co_await listener_reply.Wait(loop_.MakeDeadline(2 * GetTimeout(peer)));
  if (is_silent && responsive_peers_.erase(peer) > 0) co_return co_await AskWitnesses(peer);
  if (is_silent && view_.map().IsLive(peer, incarnation)) on_silence_(peer);
}

Task<> PeerProber::AskWitness(NodeId peer, NodeId witness, Future<bool> verdict) {
  const ConfirmSilenceRequest request{peer, GetTimeout(peer)};
  const Result<bool> is_silent = co_await rpc_.Call(witness, request, kNoDeadline);
  if (is_silent.ok()) verdict.SetValue(*is_silent);
}

Task<> PeerProber::AskListener(NodeId peer, NodeId listener, Future<bool> reply) {
  const AwaitPeerMessageRequest request{peer, GetTimeout(peer)};
  const Result<bool> has_responded = co_await rpc_.Call(listener, request, kNoDeadline);
  if (!has_responded.ok()) co_return;
  if (*has_responded) responsive_peers_.insert(peer);
  reply.SetValue(*has_responded);
}

Task<Result<bool>> PeerProber::HandleConfirmSilence(ConfirmSilenceRequest request) {
  const Duration timeout = std::max(request.timeout, GetTimeout(request.peer));
  const Future<std::optional<Duration>> reply(loop_);
  // The probe outlives the request, so that a late reply lengthens the timeout.
  tasks_.Spawn(ResolveFuture(SendProbe(request.peer), reply));
  for (int slice_index = 0; slice_index < kTimeoutSliceCount; ++slice_index) {
    const TimePoint slice_end_time = loop_.MakeDeadline(timeout / kTimeoutSliceCount);
    const bool has_ended = co_await reply.Wait(slice_end_time);
    if (has_ended && reply.GetValue()) co_return false;
    co_await Sleep(loop_, loop_.GetTimeUntil(slice_end_time));
  }
  co_return true;
}

}  // namespace rostrum
