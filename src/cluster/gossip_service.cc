#include "cluster/gossip_service.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/future.h"
#include "base/log.h"

namespace rostrum {
namespace {

// A flood in progress explains a difference between neighbors for a shorter time than this.
constexpr uint32_t kMaxDivergentHeartbeatCount = 2;
constexpr size_t kMaxPendingFetchCount = 2 * kMaxNeighborCount;
constexpr size_t kProbeSampleSize = 12;
// A sample is reused, because each new node costs a connection.
constexpr uint64_t kProbeRoundsPerSample = 16;

Task<> DiscardResult(Task<bool> task) { co_await task; }

void LogSuspects(const ClusterSnapshot& snapshot) {
  constexpr size_t kMaxNameCount = 4;
  if (snapshot.map->phase != SpacePhase::kRunning) return;
  std::vector<std::string> names;
  for (size_t index = 0; index < std::min(snapshot.suspects.size(), kMaxNameCount); ++index) {
    names.push_back(snapshot.map->GetNodeName(*snapshot.suspects.nth(index)));
  }
  Log(LogLevel::kInfo, "{} nodes are suspect: {}", snapshot.suspects.size(), names);
}

}  // namespace

GossipService::GossipService(Rpc& rpc, ClusterView& view, Discovery& discovery, Epoch min_epoch,
                             std::function<void(const ClusterSnapshot&)> publish_snapshot)
    : rpc_(rpc),
      loop_(rpc.loop()),
      view_(view),
      discovery_(discovery),
      min_epoch_(min_epoch),
      publish_snapshot_(std::move(publish_snapshot)),
      local_node_(discovery.DescribeLocalNode()),
      suspicion_timeout_(view.settings().GetSuspicionTimeout()),
      state_(view.settings()),
      detector_(suspicion_timeout_),
      prober_(rpc, view, detector_, std::bind_front(&GossipService::ReportUnansweredProbes, this)),
      handlers_(rpc.dispatcher()) {
  handlers_.Register(this, &GossipService::HandleHeartbeat);
  handlers_.Register(this, &GossipService::HandleGossip);
  handlers_.Register(this, &GossipService::HandleSync);
  handlers_.Register(this, &GossipService::HandlePublishMap);
  handlers_.Register<FetchMapRequest>(
      [this](FetchMapRequest request) { return history_.GetChangesSince(request.base_epoch); });
}

void GossipService::AnnounceLeader(RaftGroupId group, raft::Term term) {
  MergeRecords({.leaders = {{group, term, rpc_.local_node()}}}, rpc_.local_node());
}

Incarnation GossipService::GetLocalIncarnation() const {
  const NodeEntry* entry = map().FindNode(rpc_.local_node());
  const bool has_joined =
      entry != nullptr && entry->process == local_node_.process && entry->state != NodeState::kDead;
  return has_joined ? entry->incarnation : Incarnation{};
}

Task<> GossipService::RunHeartbeats() {
  TimePoint send_time = loop_.GetTime();
  while (true) {
    const TimePoint wake_time =
        std::min({send_time, detector_.GetNextCheckTime(), next_publish_time_});
    co_await Sleep(loop_, loop_.GetTimeUntil(wake_time));
    const Duration wake_delay = loop_.GetTime() - wake_time;
    prober_.RecordLocalDelay(wake_delay);
    CheckLinks(wake_time);
    if (loop_.HasPassed(next_publish_time_)) PublishSnapshot();
    if (!loop_.HasPassed(send_time)) continue;
    condition_monitor_.RecordTick(wake_delay);
    AnnounceCondition();
    for (const auto& [node, link] : detector_.links()) {
      SendHeartbeat(node, !loop_.HasPassed(link.receive_deadline), /*is_reply=*/false);
    }
    // Idle cost is mostly wake-ups. Nodes whose clocks agree send at the same instant, so that one
    // wake-up serves several heartbeats.
    const Duration interval = detector_.GetHeartbeatInterval();
    send_time = loop_.MakeDeadline(interval - loop_.GetWallTime() % interval);
  }
}

void GossipService::SendHeartbeat(NodeId node, bool is_receiving, bool is_reply) {
  HeartbeatNotice heartbeat{rpc_.local_node(), view_.local_incarnation(),
                            map().epoch,       state_.digest(),
                            is_receiving,      is_reply};
  condition_monitor_.StampHeartbeat(node, heartbeat);
  rpc_.Send(node, heartbeat);
}

void GossipService::AnnounceCondition() {
  const NodeId node = rpc_.local_node();
  const NodeCondition condition = condition_monitor_.GetAnnouncedCondition();
  if (condition == view_.snapshot().GetCondition(node)) return;
  MergeRecords(
      {.conditions = {{node, view_.local_incarnation(), ++condition_revision_, condition}}}, node);
}

void GossipService::HandleHeartbeat(const HeartbeatNotice& heartbeat) {
  FailureDetector::Link* link = detector_.RecordHeartbeat(heartbeat, loop_.GetTime());
  if (link != nullptr) condition_monitor_.RecordHeartbeat(heartbeat);
  if (link == nullptr) {
    // The two maps differ. The reply is also how a node learns that it was declared dead (I9).
    if (!heartbeat.is_reply)
      SendHeartbeat(heartbeat.sender, /*is_receiving=*/true, /*is_reply=*/true);
    CatchUp(heartbeat.sender, heartbeat.epoch);
  } else if (heartbeat.epoch == map().epoch && heartbeat.gossip_digest == state_.digest()) {
    link->divergence_count = 0;
  } else if (++link->divergence_count > kMaxDivergentHeartbeatCount || heartbeat.is_reply) {
    link->divergence_count = 0;
    StartSync(heartbeat.sender);
  }
}

void GossipService::CheckLinks(TimePoint scheduled_time) {
  GossipRecords reports;
  for (const NodeId node : detector_.CheckLinks(scheduled_time, loop_.GetTime())) {
    reports.suspicions.push_back(
        state_.MakeReport(node, detector_.links().at(node).incarnation, rpc_.local_node()));
  }
  MergeRecords(reports, rpc_.local_node());
  if (probe_task_.GetTaskCount() == 0 && MayBeIsolated()) probe_task_.Spawn(ProbeForIsolation());
}

void GossipService::ReportUnansweredProbes(NodeId node) {
  SuspicionRecord record =
      state_.MakeReport(node, map().nodes.at(node).incarnation, /*observer=*/{});
  record.level = SuspicionLevel::kUnanswered;
  MergeRecords({.suspicions = {record}}, rpc_.local_node());
}

bool GossipService::MayBeIsolated() const {
  const size_t failed_count = detector_.CountFailedLinks();
  const size_t suspect_count = view_.snapshot().suspects.size();
  return (failed_count > 0 && 2 * failed_count >= detector_.links().size()) ||
         (suspect_count > 0 && 4 * suspect_count >= map().ListLiveNodes().size()) ||
         SuspectsMostDomains(map(), domain_sizes_, rpc_.local_node(), view_.snapshot().suspects);
}

// The probes are syncs, so they also replace the floods of a node whose neighbors have all failed.
Task<> GossipService::ProbeForIsolation() {
  const uint64_t seed = loop_.GenerateRandom();
  for (uint64_t round = 0; is_isolated_ || MayBeIsolated(); ++round) {
    const TimePoint round_end_time = loop_.MakeDeadline(suspicion_timeout_);
    std::vector<Task<bool>> probes;
    const std::vector<NodeId> sample = SampleNodes(map(), rpc_.local_node(), kProbeSampleSize,
                                                   seed + round / kProbeRoundsPerSample);
    for (const NodeId node : sample) probes.push_back(SyncWithNode(node, suspicion_timeout_));
    const std::vector<bool> answers = co_await RunAll(loop_, std::move(probes));
    const size_t answer_count = std::ranges::count(answers, true);
    const bool is_isolated = IsIsolated(map(), rpc_.local_node(), sample, answers);
    if (is_isolated != is_isolated_) {
      Log(LogLevel::kWarning, "this node reaches {} of the {} nodes that it probed", answer_count,
          answers.size());
      is_isolated_ = is_isolated;
      PublishSnapshot();
    }
    co_await Sleep(loop_, loop_.GetTimeUntil(round_end_time));
  }
}

void GossipService::StartSync(NodeId node) {
  call_tasks_.Spawn(DiscardResult(SyncWithNode(node, view_.settings().failure_timeout)));
}

Task<bool> GossipService::SyncWithNode(NodeId node, Duration timeout) {
  const SyncRequest request{rpc_.local_node(), local_node_.contact.endpoint, map().epoch,
                            state_.ListRecords()};
  const Result<SyncReply> reply = co_await rpc_.Call(node, request, loop_.MakeDeadline(timeout));
  if (!reply.ok()) co_return false;
  MergeRecords(reply->records, node);
  CatchUp(node, reply->epoch);
  co_return true;
}

Result<SyncReply> GossipService::HandleSync(const SyncRequest& request) {
  discovery_.LearnEndpoint(request.sender, request.endpoint);
  MergeRecords(request.records, request.sender);
  CatchUp(request.sender, request.epoch);
  return SyncReply{map().epoch, state_.ListRecords()};
}

// A node that is behind may have a stale endpoint for `node`, so one fetch must not exclude others.
void GossipService::CatchUp(NodeId node, Epoch epoch) {
  if (epoch < min_epoch_) return;
  if (epoch <= map().epoch || pending_fetches_.size() >= kMaxPendingFetchCount) return;
  if (pending_fetches_.emplace(node, epoch).second) call_tasks_.Spawn(FetchMap(node, epoch));
}

Task<> GossipService::FetchMap(NodeId node, Epoch epoch) {
  const FetchMapRequest request{map().epoch};
  Result<FetchMapReply> reply =
      co_await rpc_.Call(node, request, loop_.MakeDeadline(view_.settings().failure_timeout));
  pending_fetches_.erase({node, epoch});
  if (!reply.ok() || (reply->map && reply->map->epoch < min_epoch_)) co_return;
  if (reply->map && history_.ReplaceMap(std::move(*reply->map))) OnMapChanged(node);
  ApplyDeltas(reply->deltas, node);
}

void GossipService::HandlePublishMap(PublishMapNotice notice) {
  if (notice.map.epoch < min_epoch_) return;
  const NodeId local_node = rpc_.local_node();
  if (map().epoch != Epoch{}) {
    if (notice.map.epoch > map().epoch)
      ApplyDeltas({ComputeMapDelta(map(), notice.map)}, local_node);
    return;
  }
  // After init or a cold start there is no overlay yet, but this node has discovered the others.
  // Those that it omits learn the map from their neighbors.
  std::vector<NodeId> waiting_nodes = discovery_.ListUnmappedNodes();
  waiting_nodes.resize(std::min(waiting_nodes.size(), kMaxBroadcastFanOut));
  if (history_.ReplaceMap(std::move(notice.map))) OnMapChanged(local_node);
  for (const NodeId node : waiting_nodes) StartSync(node);
}

void GossipService::HandleGossip(const GossipNotice& notice) {
  ApplyDeltas(notice.deltas, notice.sender);
  MergeRecords(notice.records, notice.sender);
  CatchUp(notice.sender, notice.epoch);
}

void GossipService::ApplyDeltas(const std::vector<MapDelta>& deltas, NodeId sender) {
  for (const MapDelta& delta : deltas) {
    if (!history_.ApplyDelta(delta)) continue;
    ScheduleFlood(sender);
    pending_flood_->deltas.push_back(delta);
  }
  if (map().epoch != view_.map().epoch) OnMapChanged(sender);
}

void GossipService::OnMapChanged(NodeId sender) {
  ScheduleFlood(sender);
  std::vector<NodeId> new_neighbors;
  if (map().nodes != view_.map().nodes) {
    discovery_.UpdateEndpoints(map());
    state_.RemoveEndedIncarnations(map());
    domain_sizes_ = CountLiveNodesByDomain(map());
    std::vector<NodeId> neighbors;
    if (GetLocalIncarnation() != Incarnation{})
      neighbors = SelectNeighbors(map(), rpc_.local_node());
    new_neighbors = detector_.SetNeighbors(neighbors, map(), loop_.GetTime());
  }
  PublishSnapshot();
  for (const NodeId node : new_neighbors) StartSync(node);
  if (heartbeat_task_.GetTaskCount() == 0) heartbeat_task_.Spawn(RunHeartbeats());
}

void GossipService::MergeRecords(const GossipRecords& records, NodeId sender) {
  GossipRecords changed = state_.Merge(records, map(), loop_.GetTime());
  if (changed.IsEmpty()) return;
  // A process that has not joined must not refute the reports about its predecessor.
  const std::optional<SuspicionRecord> refutation = state_.MakeRefutation(rpc_.local_node());
  if (refutation && refutation->incarnation == view_.local_incarnation()) {
    state_.Merge({.suspicions = {*refutation}}, map(), loop_.GetTime());
    changed.suspicions.push_back(*refutation);
    sender = rpc_.local_node();
  }
  ScheduleFlood(sender);
  std::ranges::copy(changed.suspicions, std::back_inserter(pending_flood_->records.suspicions));
  std::ranges::copy(changed.leaders, std::back_inserter(pending_flood_->records.leaders));
  std::ranges::copy(changed.conditions, std::back_inserter(pending_flood_->records.conditions));
  PublishSnapshot();
}

void GossipService::ScheduleFlood(NodeId sender) {
  flood_origin_ = !pending_flood_ || flood_origin_ == sender ? sender : rpc_.local_node();
  if (!pending_flood_) pending_flood_ = GossipNotice{.sender = rpc_.local_node()};
  if (flood_task_.GetTaskCount() == 0) flood_task_.Spawn(RunFloods());
}

// The first change is forwarded at once. Later ones are batched, so that the 80 reports about a
// rack cost each node a few messages.
Task<> GossipService::RunFloods() {
  co_await Sleep(loop_, Duration());
  while (pending_flood_) {
    pending_flood_->epoch = map().epoch;
    for (const auto& [node, link] : detector_.links()) {
      if (node != flood_origin_) rpc_.Send(node, *pending_flood_);
    }
    pending_flood_.reset();
    co_await Sleep(loop_, suspicion_timeout_ / 40);
  }
}

void GossipService::PublishSnapshot() {
  ClusterSnapshot snapshot{.map = history_.map(),
                           .local_incarnation = GetLocalIncarnation(),
                           .is_isolated = is_isolated_};
  next_publish_time_ = state_.FillSnapshot(snapshot, loop_.GetTime());
  for (const NodeId node : view_.snapshot().suspects) {
    if (!snapshot.suspects.contains(node) &&
        map().IsLive(node, view_.map().nodes.at(node).incarnation)) {
      prober_.RecordFalseSuspicion(node);
      overload_.RecordFalseSuspicion(node, map().nodes.size(), loop_.GetTime());
    }
  }
  prober_.SuspendUntil(overload_.end_time());
  snapshot.is_overloaded =
      overload_.IsOverloaded(loop_.GetTime()) && map().nodes.size() >= kMinOverloadedNodeCount;
  if (snapshot.is_overloaded)
    next_publish_time_ = std::min(next_publish_time_, overload_.end_time());
  if (snapshot == view_.snapshot()) return;
  if (snapshot.suspects != view_.snapshot().suspects) LogSuspects(snapshot);
  if (snapshot.is_overloaded && !view_.snapshot().is_overloaded)
    Log(LogLevel::kInfo, "several suspicions were false; failure detection is slower for now");
  detector_.SetTimeoutFactor(snapshot.is_overloaded ? kOverloadTimeoutFactor : 1);
  publish_snapshot_(snapshot);
  view_.Update(std::move(snapshot));
}

}  // namespace rostrum
