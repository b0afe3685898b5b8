#include "node/admin/run_monitor.h"

#include <algorithm>
#include <set>

#include "cluster/broadcaster.h"
#include "node/put/local_writers.h"
#include "protocol/names.h"
#include "protocol/recovery_generation.h"

namespace rostrum {
namespace {

constexpr size_t kMaxMonitoredStreamCount = 4096;
constexpr size_t kMaxRelayCount = 3;

// Prefers distinct racks, because the nodes of one rack can be behind the same cut link.
std::vector<NodeId> SelectRelays(const ClusterMap& map, const std::vector<NodeId>& candidates) {
  std::set<std::string_view> racks;
  std::vector<NodeId> relays;
  std::vector<NodeId> other_nodes;
  for (const NodeId node : candidates) {
    const NodeEntry* entry = map.FindNode(node);
    const bool has_new_rack = entry != nullptr && racks.insert(entry->contact.rack).second;
    (has_new_rack ? relays : other_nodes).push_back(node);
  }
  relays.insert(relays.end(), other_nodes.begin(), other_nodes.end());
  relays.resize(std::min(relays.size(), kMaxRelayCount));
  return relays;
}

}  // namespace

RunMonitor::RunMonitor(const AdminContext& context)
    : context_(context), handlers_(context.rpc.dispatcher()) {
  handlers_.Register(this, &RunMonitor::HandleObserve);
  handlers_.Register(this, &RunMonitor::RecordSilentWriter);
  tasks_.Spawn(ForgetStaleHeartbeats());
}

// To a standby, a heartbeat of an earlier term would mean that the current run has no supervisor.
// After a recovery, run ids may repeat.
Task<> RunMonitor::ForgetStaleHeartbeats() {
  ClusterView& view = context_.view;
  while (true) {
    const RecoveryGeneration generation = GetRecoveryGeneration(view.map().epoch);
    co_await view.WaitForChange();
    if (view.FindLeader(kControllerGroup) != view.local_node() ||
        GetRecoveryGeneration(view.map().epoch) != generation) {
      heartbeats_.clear();
    }
  }
}

void RunMonitor::RegisterSession(RpcHandlers& handlers) {
  handlers.Register(this, &RunMonitor::ForwardToLeader);
  handlers.Register(this, &RunMonitor::CountLiveWriters);
}

Task<Result<RunObservation>> RunMonitor::ForwardToLeader(session::ObserveRunRequest request) {
  ROSTRUM_CO_RETURN_IF_ERROR(ValidateStreamName(request.stream));
  const std::optional<NodeId> leader = context_.view.FindLeader(kControllerGroup);
  if (!leader) co_return Status(ErrorCode::kUnavailable, "the controller has no leader");
  const TimePoint deadline = context_.loop.MakeDeadline(request.timeout);
  const ForwardedRequest forwarded{std::move(request)};
  co_return co_await context_.rpc.Call(*leader, forwarded, deadline);
}

Result<RunObservation> RunMonitor::HandleObserve(const ForwardedRequest& forwarded) {
  const session::ObserveRunRequest& request = forwarded.request;
  const ClusterView& view = context_.view;
  // Heartbeats do not reach such a node, so their absence means nothing.
  if (view.FindLeader(kControllerGroup) != view.local_node() || view.snapshot().is_isolated)
    return Status(ErrorCode::kUnavailable, "the node no longer leads the controller");
  if (request.heartbeat) RecordHeartbeat(request.stream, *request.heartbeat);
  RunObservation observation;
  if (const auto entry = heartbeats_.find(request.stream); entry != heartbeats_.end())
    observation = {entry->second.heartbeat, context_.loop.GetTime() - entry->second.time};
  for (const auto& [node, entry] : view.map().nodes) {
    if (entry.state == NodeState::kDead && !HasLeftByDrain(entry))
      observation.dead_node_names.push_back(entry.contact.name);
  }
  ForgetExpiredSilentWriters();
  for (const auto& [key, expiry] : silent_writer_expiries_) {
    if (key.first == request.stream) observation.silent_writers.push_back(key.second);
  }
  return observation;
}

void RunMonitor::RecordSilentWriter(const SilentWriterNotice& notice) {
  ForgetExpiredSilentWriters();
  silent_writer_expiries_[{notice.stream, notice.writer}] =
      context_.loop.MakeDeadline(context_.view.settings().failure_timeout);
}

void RunMonitor::ForgetExpiredSilentWriters() {
  const TimePoint now = context_.loop.GetTime();
  std::erase_if(silent_writer_expiries_, [now](const auto& entry) { return entry.second <= now; });
}

void RunMonitor::RecordHeartbeat(const std::string& stream, const RunHeartbeat& heartbeat) {
  const TimePoint now = context_.loop.GetTime();
  ReceivedHeartbeat& latest = heartbeats_[stream];
  // A superseded process must not hide its successor, whether that is alive or has failed.
  if (heartbeat.run >= latest.heartbeat.run) latest = {heartbeat, now};
  if (heartbeats_.size() > kMaxMonitoredStreamCount) {
    heartbeats_.erase(std::ranges::min_element(
        heartbeats_, {}, [](const auto& entry) { return entry.second.time; }));
  }
}

Task<Result<uint64_t>> RunMonitor::CountLiveWriters(session::CountLiveWritersRequest request) {
  const Bytes payload = Encode(ListLocalWritersRequest{request.stream, request.run});
  std::vector<BroadcastTarget> targets;
  for (const NodeId node : context_.view.map().ListLiveNodes())
    targets.push_back({.node = node, .payload = payload});
  const BroadcastOptions options{.timeout = request.timeout / 2, .skips_suspects = true};
  auto replies = co_await Broadcast<ListLocalWritersRequest>(context_.rpc, targets, options);

  // Nobody suspects a node whose only fault is a cut link to this node or to a broadcast relay.
  constexpr MessageType kType = ListLocalWritersRequest::kType;
  BroadcastRequest retry{kType.plane, std::string(kType.name), {}, options};
  retry.options.timeout = options.timeout / 4 * 3;
  std::vector<NodeId> candidates;
  for (size_t index = 0; index < targets.size(); ++index) {
    if (!replies[index].ok()) {
      retry.targets.push_back(targets[index]);
    } else if (targets[index].node != context_.view.local_node()) {
      candidates.push_back(targets[index].node.value());
    }
  }
  if (!retry.targets.empty()) {
    // Each relay is the root of its own tree: this node cannot reach a subtree of these targets.
    std::vector<BroadcastTarget> relays;
    for (const NodeId relay : SelectRelays(context_.view.map(), candidates))
      relays.push_back({.node = relay, .payload = Encode(retry)});
    const auto results =
        co_await Broadcast<BroadcastRequest>(context_.rpc, std::move(relays), options);
    for (const Result<std::vector<Bytes>>& result : results) {
      if (!result.ok()) continue;
      for (const Bytes& reply : *result)
        replies.push_back(DecodeResult<ListLocalWritersRequest::Reply>(reply));
    }
  }

  boost::unordered_flat_set<uint64_t> name_hashes;
  for (const Result<std::vector<uint64_t>>& reply : replies) {
    if (reply.ok()) name_hashes.insert(reply->begin(), reply->end());
  }
  co_return name_hashes.size();
}

}  // namespace rostrum
