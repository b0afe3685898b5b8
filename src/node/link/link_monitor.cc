#include "node/link/link_monitor.h"

#include <algorithm>

#include "base/future.h"
#include "base/log.h"
#include "base/units.h"
#include "cluster/condition_messages.h"
#include "cluster/overlay.h"

namespace rostrum {
namespace {

constexpr size_t kHelperCount = 3;
constexpr size_t kMinHelperCount = 2;
constexpr size_t kHelperSampleSize = 16;
constexpr int kIdlePollFactor = 10;
// A rate that no link reaches any longer must not circulate for ever.
constexpr double kRelayedReferenceShare = 0.9;
// Of the rate that the helpers get at the same time. Busy sources lower that rate towards a slow
// link's, so this exceeds `healthy_rate_share`.
constexpr double kEqualRateShare = 0.75;
constexpr Duration kLinkSampleInterval = std::chrono::milliseconds(4);
// In measurement times. A helper's reply waits in the queue of a slow link, or is lost.
constexpr int kControlTimeoutFactor = 25;
// Likewise. A link that carries nothing for this long may be cut, and would look slow afterwards.
constexpr int kSilenceTimeoutFactor = 5;

// Each helper but the last measures a flow from the next one.
std::vector<std::pair<NodeId, NodeId>> ListControlPaths(const std::vector<NodeId>& helpers) {
  std::vector<std::pair<NodeId, NodeId>> paths;
  for (size_t index = 1; index < helpers.size(); ++index)
    paths.emplace_back(helpers[index - 1], helpers[index]);
  return paths;
}

}  // namespace

LinkMonitor::LinkMonitor(Rpc& rpc, Rpc& probe_rpc, const ClusterView& view,
                         TransferResources& transfers, std::function<void()> on_packet_size_fault,
                         const LinkTunables& tunables)
    : rpc_(rpc),
      probe_rpc_(probe_rpc),
      loop_(rpc.loop()),
      view_(view),
      transfers_(transfers),
      on_packet_size_fault_(std::move(on_packet_size_fault)),
      tunables_(tunables),
      full_token_time_(loop_.GetTime()),
      handlers_(rpc.dispatcher()) {
  ROSTRUM_CHECK(tunables.Validate().ok());
  handlers_.Register(this, &LinkMonitor::HandlePadding);
  handlers_.Register(this, &LinkMonitor::HandleMeasureFlow);
  handlers_.Register<ExchangeReferenceRateRequest>([this](ExchangeReferenceRateRequest request) {
    RecordPeerRate(request.bytes_per_second);
    return static_cast<uint64_t>(GetReferenceRate());
  });
  task_.Spawn(WatchTransfers());
}

Task<> LinkMonitor::WatchTransfers() {
  LatePeriod receiving;
  LatePeriod slow_receiving;
  LatePeriod sending;
  for (uint64_t total_bytes = 0;;) {
    const bool is_idle = loop_.HasPassed(activity_end_time_);
    co_await Sleep(loop_, tunables_.poll_interval * (is_idle ? kIdlePollFactor : 1));
    const LinkScheduler::Load downlink = transfers_.downlink->GetLoad();
    const LinkScheduler::Load uplink = transfers_.uplink->GetLoad();
    const uint64_t previous_bytes =
        std::exchange(total_bytes, downlink.total_bytes + uplink.total_bytes);
    if (total_bytes != previous_bytes || downlink.foreground_count + uplink.foreground_count > 0) {
      activity_end_time_ = loop_.MakeDeadline(tunables_.evidence_lifetime);
      if (helper_task_.GetTaskCount() == 0) helper_task_.Spawn(MaintainHelpers());
    }
    const Duration late_time = UpdateLatePeriod(downlink, tunables_.healthy_rate_share, receiving);
    const double share = tunables_.degraded_rate_share;
    const Duration slow_receive_time = UpdateLatePeriod(downlink, share, slow_receiving);
    const Duration slow_send_time = UpdateLatePeriod(uplink, share, sending);
    // A period at the lower rate may have begun one poll later.
    const Duration receive_time = slow_receive_time + tunables_.poll_interval;
    const Duration delay = UpdateTestDelay(receive_time >= tunables_.late_receive_time ||
                                           slow_send_time >= tunables_.late_send_time);
    const bool tests_rate =
        (late_time >= tunables_.late_receive_time &&
         receive_time >= tunables_.late_receive_time + delay && CountTokens() >= 1) ||
        (slow_send_time >= tunables_.late_send_time + delay &&
         CountTokens() >= tunables_.max_token_count);
    // The rest of an abandoned flow occupies the link, and is not counted.
    if (!loop_.HasPassed(padding_time_ + 2 * tunables_.measurement_time)) continue;
    if ((!tests_rate && late_time < tunables_.late_receive_time) || helpers_.empty() ||
        !view_.AllowsDegradation()) {
      continue;
    }
    co_await RunSelfTest(tests_rate);
    receiving = {loop_.GetTime(), transfers_.downlink->GetLoad().total_bytes};
    if (tests_rate || delay == Duration::zero()) slow_receiving = receiving;
    if (tests_rate) sending = {loop_.GetTime(), transfers_.uplink->GetLoad().total_bytes};
  }
}

Duration LinkMonitor::UpdateLatePeriod(const LinkScheduler::Load& load, double rate_share,
                                       LatePeriod& period) const {
  const TimePoint now = loop_.GetTime();
  const double min_bytes = rate_share * GetReferenceRate() * ToSeconds(now - period.start_time);
  if (load.foreground_count == 0 ||
      static_cast<double>(load.total_bytes - period.start_bytes) >= min_bytes) {
    period = {now, load.total_bytes};
  }
  return now - period.start_time;
}

Duration LinkMonitor::UpdateTestDelay(bool is_slow) {
  if (loop_.HasPassed(passed_tests_expiry_time_)) passed_test_count_ = 0;
  if (is_slow) passed_tests_expiry_time_ = loop_.MakeDeadline(tunables_.evidence_lifetime);
  return passed_test_count_ < tunables_.prompt_test_count ? Duration::zero() : tunables_.test_delay;
}

double LinkMonitor::CountTokens() const {
  return tunables_.max_token_count -
         ToSeconds(loop_.GetTimeUntil(full_token_time_)) / ToSeconds(tunables_.token_interval);
}

void LinkMonitor::TakeToken() {
  full_token_time_ = std::max(full_token_time_, loop_.GetTime()) + tunables_.token_interval;
}

// Connections are opened in advance, because their handshakes take a second on a faulty link.
Task<> LinkMonitor::MaintainHelpers() {
  for (uint64_t seed = loop_.GenerateRandom(); !loop_.HasPassed(activity_end_time_);) {
    const std::vector<NodeId> candidates = SelectHelpers(seed);
    std::vector<Task<bool>> calls;
    calls.reserve(candidates.size());
    for (const NodeId candidate : candidates) calls.push_back(ContactHelper(candidate));
    const std::vector<bool> answers = co_await RunAll(loop_, std::move(calls));
    std::vector<NodeId> helpers;
    for (size_t index = 0; index < candidates.size(); ++index) {
      if (answers[index]) helpers.push_back(candidates[index]);
    }
    if (helpers.size() < candidates.size()) seed = loop_.GenerateRandom();
    // If few candidates answer, the fault may be here, and the test needs the previous helpers.
    if (candidates.empty() || helpers.size() >= kMinHelperCount) helpers_ = std::move(helpers);
    co_await Sleep(loop_, tunables_.helper_refresh_interval);
  }
  helpers_.clear();
}

// One helper is in the local domain, so that the congested uplink of a rack degrades no node.
std::vector<NodeId> LinkMonitor::SelectHelpers(uint64_t seed) const {
  const ClusterMap& map = view_.map();
  const NodeEntry* local_entry = map.FindNode(view_.local_node());
  if (local_entry == nullptr) return {};
  // A flow within one address crosses no link.
  const auto is_usable = [&](NodeId node) {
    return view_.IsResponsive(node) && !view_.IsDegraded(node) &&
           map.FindNode(node)->contact.endpoint.address != local_entry->contact.endpoint.address;
  };
  std::vector<NodeId> helpers;
  for (const auto& [node, entry] : map.nodes) {
    if (entry.domain == local_entry->domain && is_usable(node)) helpers.push_back(node);
  }
  if (!helpers.empty()) helpers = {helpers[seed % helpers.size()]};
  for (const NodeId node : SampleNodes(map, view_.local_node(), kHelperSampleSize, seed)) {
    if (helpers.size() < kHelperCount && is_usable(node) && std::ranges::count(helpers, node) == 0)
      helpers.push_back(node);
  }
  if (helpers.size() < kMinHelperCount) helpers.clear();
  return helpers;
}

Task<bool> LinkMonitor::ContactHelper(NodeId helper) {
  const TimePoint deadline = loop_.MakeDeadline(tunables_.helper_refresh_interval);
  const PaddingRequest ping;
  const Result<Bytes> ping_reply = co_await probe_rpc_.Call(helper, ping, deadline);
  if (!ping_reply.ok()) co_return false;
  const ExchangeReferenceRateRequest request{static_cast<uint64_t>(GetReferenceRate())};
  const Result<uint64_t> rate = co_await rpc_.Call(helper, request, deadline);
  if (rate.ok()) RecordPeerRate(*rate);
  co_return rate.ok();
}

void LinkMonitor::RecordPeerRate(uint64_t bytes_per_second) {
  const double rate = kRelayedReferenceShare * static_cast<double>(bytes_per_second);
  if (rate < peer_reference_rate_ && !loop_.HasPassed(peer_reference_expiry_time_)) return;
  peer_reference_rate_ = rate;
  peer_reference_expiry_time_ = loop_.MakeDeadline(tunables_.evidence_lifetime);
}

double LinkMonitor::GetReferenceRate() const {
  const double rate =
      std::min(std::max(transfers_.downlink->GetLoad().peak_bytes_per_second, peer_reference_rate_),
               tunables_.max_reference_bytes_per_second);
  return loop_.HasPassed(max_reference_expiry_time_) ? rate : std::min(rate, max_reference_rate_);
}

Task<> LinkMonitor::RunSelfTest(bool tests_rate) {
  const uint64_t start_bytes = transfers_.downlink->GetLoad().total_bytes;
  const Future<bool> loses_packets(loop_);
  TaskGroup pings;
  pings.Spawn(ResolveFuture(DetectPacketLoss(), loses_packets));
  std::list<ProbeFlow> flows;
  std::optional<Measurement> evidence;
  if (tests_rate) {
    evidence = co_await TestRate(flows);
    ++passed_test_count_;
  }
  if (!evidence) {
    flows.clear();
    co_await loses_packets.Wait();
    // A loss is rare on a healthy link, so its confirmation may borrow tokens.
    if (!loses_packets.GetValue() || -CountTokens() >= tunables_.max_token_count) co_return;
    evidence = co_await ConfirmPacketLoss();
  }
  if (!evidence || !view_.AllowsDegradation()) co_return;

  passed_test_count_ = 0;
  const LinkConditionNotice notice{static_cast<uint64_t>(evidence->bytes_per_second),
                                   static_cast<uint64_t>(evidence->helper_bytes_per_second)};
  Log(LogLevel::kWarning,
      "this node is degraded: its link {}carries {} per second, and that of another node {}",
      flows.empty() ? "loses or delays packets and " : "", FormatSize(notice.link_bytes_per_second),
      FormatSize(notice.peer_link_bytes_per_second));
  rpc_.Send(view_.local_node(), notice);
  if (!flows.empty()) co_await CheckPacketSize(flows, start_bytes);
  flows.clear();
  co_await AwaitRecovery(evidence->helper_bytes_per_second);
  Log(LogLevel::kInfo, "this node's link is no longer degraded");
  rpc_.Send(view_.local_node(), LinkConditionNotice());
}

// Most tests end in the first stage, in which no helper's flow competes for the sources.
Task<std::optional<LinkMonitor::Measurement>> LinkMonitor::TestRate(std::list<ProbeFlow>& flows) {
  const std::vector<NodeId> helpers = RotateHelpers();
  const double reference_rate = GetReferenceRate();
  const double share = tunables_.degraded_rate_share;
  TakeToken();
  auto screening = MeasureLink(flows, helpers, {}, tunables_.screening_time, reference_rate, share);
  Measurement result = co_await screening;
  if (result.has_reached_rate) co_return std::nullopt;

  TakeToken();
  result = co_await CompareWithHelpers(flows, helpers, reference_rate, share);
  if (result.IsBelowShare(share)) co_return result;
  if (result.helper_bytes_per_second > 0) {
    max_reference_rate_ = 2 * std::max(result.bytes_per_second, result.helper_bytes_per_second);
    max_reference_expiry_time_ = loop_.MakeDeadline(tunables_.evidence_lifetime);
  }
  co_return std::nullopt;
}

// A full link loses packets too, so this opens no flow, and requires a low rate. The second pings
// follow a helper's reply, so one outage does not explain both.
Task<std::optional<LinkMonitor::Measurement>> LinkMonitor::ConfirmPacketLoss() {
  const TimePoint start_time = loop_.GetTime();
  const LinkBytes start_bytes = CountLinkBytes();
  TakeToken();
  std::list<ProbeFlow> flows;
  const double share = tunables_.healthy_rate_share;
  auto measurement = MeasureLink(flows, {}, ListControlPaths(helpers_), tunables_.measurement_time,
                                 GetReferenceRate() / share, share);
  Measurement result = co_await measurement;
  if (result.helper_bytes_per_second == 0) co_return std::nullopt;
  const bool loses_packets = co_await DetectPacketLoss();
  result.bytes_per_second =
      CountLinkBytes().CountBytesSince(start_bytes) / ToSeconds(loop_.GetTime() - start_time);
  if (!loses_packets || !result.IsBelowShare(share)) co_return std::nullopt;
  co_return result;
}

Task<bool> LinkMonitor::DetectPacketLoss() {
  std::vector<Task<bool>> pings;
  pings.reserve(helpers_.size());
  for (const NodeId helper : helpers_) pings.push_back(HasLatePing(helper));
  const std::vector<bool> results = co_await RunAll(loop_, std::move(pings));
  co_return !results.empty() && std::ranges::count(results, false) == 0;
}

Task<bool> LinkMonitor::HasLatePing(NodeId helper) {
  const PaddingRequest request;
  const TimePoint end_time = loop_.MakeDeadline(tunables_.measurement_time);
  for (uint32_t count = 0; count < tunables_.ping_count && !loop_.HasPassed(end_time); ++count) {
    const TimePoint deadline = loop_.MakeDeadline(tunables_.ping_timeout);
    const Result<Bytes> reply = co_await rpc_.Call(helper, request, deadline);
    if (reply.ok()) continue;
    // A timer that is late itself shows a stall of this process.
    co_return loop_.HasPassed(deadline) && !loop_.HasPassed(deadline + tunables_.ping_timeout / 4);
  }
  co_return false;
}

// A lossy or congested link delivers part of some flow, and a cut one no empty reply. The flows
// of the second stage wait behind the dropped packets of the first.
Task<> LinkMonitor::CheckPacketSize(const std::list<ProbeFlow>& flows, uint64_t start_bytes) {
  const auto has_only_small_replies = [&] {
    return transfers_.downlink->GetLoad().total_bytes - start_bytes < kMaxInlineBytes &&
           std::ranges::count_if(flows, &ProbeFlow::has_answered) >= std::ssize(flows) / 2 + 1 &&
           std::ranges::count(flows, 0, &ProbeFlow::received_bytes) == std::ssize(flows);
  };
  if (!has_only_small_replies()) co_return;
  co_await Sleep(loop_, tunables_.measurement_time);
  if (has_only_small_replies()) on_packet_size_fault_();
}

Task<> LinkMonitor::AwaitRecovery(double former_helper_rate) {
  for (uint32_t pass_count = 0; pass_count < tunables_.recovery_test_count;) {
    activity_end_time_ = loop_.MakeDeadline(tunables_.evidence_lifetime);
    co_await Sleep(loop_, tunables_.retest_interval);
    const bool loses_packets = co_await DetectPacketLoss();
    if (view_.snapshot().is_isolated) continue;
    // Without other nodes to compare with, there is none to prefer either.
    if (helpers_.empty()) break;
    if (loses_packets) {
      pass_count = 0;
      continue;
    }
    // One flow comes first, because several together can fill a lossy link.
    const std::vector<NodeId> helpers = RotateHelpers();
    std::list<ProbeFlow> flows;
    auto single_flow = MeasureLink(flows, {helpers.front()}, {}, tunables_.measurement_time,
                                   former_helper_rate, tunables_.healthy_rate_share);
    Measurement result = co_await single_flow;
    // Every link may have become slower or busier since the degradation. The first flow
    // continues, because its rest would occupy the link without being counted.
    if (!result.has_reached_rate)
      result = co_await CompareWithHelpers(flows, helpers, former_helper_rate, kEqualRateShare);
    if (result.IsBelowShare(kEqualRateShare)) {
      pass_count = 0;
    } else if (result.has_reached_rate || result.helper_bytes_per_second > 0) {
      ++pass_count;
    }
  }
}

std::vector<NodeId> LinkMonitor::RotateHelpers() const {
  std::vector<NodeId> helpers = helpers_;
  std::ranges::rotate(
      helpers, helpers.begin() + static_cast<ptrdiff_t>(loop_.GenerateRandom() % helpers.size()));
  return helpers;
}

Task<LinkMonitor::Measurement> LinkMonitor::CompareWithHelpers(std::list<ProbeFlow>& flows,
                                                               const std::vector<NodeId>& helpers,
                                                               double reference_rate,
                                                               double rate_share) {
  return MeasureLink(flows, {helpers.begin() + 1, helpers.end()}, ListControlPaths(helpers),
                     tunables_.measurement_time, reference_rate, rate_share);
}

Task<LinkMonitor::Measurement> LinkMonitor::MeasureLink(std::list<ProbeFlow>& flows,
                                                        std::vector<NodeId> sources,
                                                        ControlPaths controls, Duration duration,
                                                        double reference_rate, double rate_share) {
  const TimePoint start_time = loop_.GetTime();
  const LinkBytes start_bytes = CountLinkBytes();
  const double passing_rate = rate_share * reference_rate;
  // A flow must last as long as the measurement, or its end would pass for a slow link.
  const Duration max_duration = (controls.empty() ? 1 : kControlTimeoutFactor) * duration;
  for (const NodeId source : sources) {
    flows.emplace_back(probe_rpc_, source,
                       static_cast<uint64_t>(passing_rate * ToSeconds(max_duration)),
                       std::bind_front(&LinkMonitor::RecordReceivedPadding, this));
  }
  Measurement result;
  TaskGroup control_calls;
  const auto control_bytes = static_cast<uint64_t>(reference_rate * ToSeconds(duration));
  for (const auto& [helper, source] : controls) {
    control_calls.Spawn(
        MeasureControlPath(helper, {source, control_bytes}, result.helper_bytes_per_second));
  }
  // While this loop is stalled or busy, the flows are not limited by the link.
  double previous_byte_count = 0;
  TimePoint progress_time = start_time;
  for (Duration running_time{};;) {
    co_await Sleep(loop_, kLinkSampleInterval);
    running_time += kLinkSampleInterval;
    const Duration elapsed_time = loop_.GetTime() - start_time;
    const double byte_count = CountLinkBytes().CountBytesSince(start_bytes);
    if (byte_count >= passing_rate * ToSeconds(std::max(duration, running_time)))
      co_return Measurement{.has_reached_rate = true};
    if (std::exchange(previous_byte_count, byte_count) < byte_count)
      progress_time = loop_.GetTime();
    if (loop_.HasPassed(progress_time + kSilenceTimeoutFactor * duration)) co_return Measurement();
    result.bytes_per_second = byte_count / ToSeconds(running_time);
    const bool is_decided = control_calls.GetTaskCount() == 0 || result.IsBelowShare(rate_share);
    if ((running_time < duration / 2 || elapsed_time < duration || !is_decided) &&
        elapsed_time < max_duration) {
      continue;
    }
    if (running_time < duration / 2) result.helper_bytes_per_second = 0;
    co_return result;
  }
}

Task<> LinkMonitor::MeasureControlPath(NodeId helper, MeasureFlowRequest request,
                                       double& max_rate) {
  const Result<uint64_t> rate = co_await rpc_.Call(helper, request, kNoDeadline);
  if (rate.ok()) max_rate = std::max(max_rate, static_cast<double>(*rate));
}

LinkMonitor::LinkBytes LinkMonitor::CountLinkBytes() const {
  return {transfers_.downlink->GetLoad().total_bytes + padding_bytes_.received,
          transfers_.uplink->GetLoad().total_bytes + padding_bytes_.sent};
}

void LinkMonitor::RecordReceivedPadding(uint64_t byte_count) {
  padding_bytes_.received += byte_count;
  padding_time_ = loop_.GetTime();
  transfers_.received_bytes += byte_count;
}

Result<Bytes> LinkMonitor::HandlePadding(PaddingRequest request) {
  if (request.byte_count > kMaxPaddingBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "byte_count {} exceeds the limit of {}",
                     request.byte_count, kMaxPaddingBytes);
  }
  if (request.byte_count > 0) padding_time_ = loop_.GetTime();
  padding_bytes_.sent += request.byte_count;
  transfers_.sent_bytes += request.byte_count;
  return Bytes(request.byte_count);
}

Task<Result<uint64_t>> LinkMonitor::HandleMeasureFlow(MeasureFlowRequest request) {
  const TimePoint start_time = loop_.GetTime();
  ProbeFlow flow(probe_rpc_, request.source, request.max_bytes,
                 std::bind_front(&LinkMonitor::RecordReceivedPadding, this));
  co_await flow.WaitForEnd(start_time + tunables_.measurement_time);
  const Duration elapsed_time = std::max(loop_.GetTime() - start_time, kLinkSampleInterval);
  co_return static_cast<uint64_t>(static_cast<double>(flow.received_bytes()) /
                                  ToSeconds(elapsed_time));
}

}  // namespace rostrum
