#include "subscription_fixture.h"

#include <random>

#include "base/scope_exit.h"
#include "directory/subscription/name_scanner.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

class AlwaysLeaderGroup : public raft::Group {
 public:
  void Bootstrap() override {}
  void Rebootstrap(std::optional<Bytes> /*first_command*/) override {}
  void SetPlacement(raft::Placement /*placement*/) override {}
  Task<Result<Bytes>> Propose(Bytes command) override { co_return command; }
  Task<Status> AwaitReadBarrier() override { co_return Status(); }
  bool IsLeader() const override { return true; }
  raft::GroupStatus GetStatus() const override { return {}; }
};

}  // namespace

void FakeEventSource::VisitNames(std::string_view pattern, std::string_view start_after,
                                 const std::function<bool(std::string_view)>& visit) const {
  size_t visited_count = 0;
  for (auto entry = names_.upper_bound(start_after); entry != names_.end(); ++entry) {
    if (!MatchesPattern(pattern, entry->first)) continue;
    ++visited_count;
    if (!visit(entry->first)) break;
  }
  EXPECT_LE(visited_count, NameScanner::kStepSize);
  lookup_count_ += visited_count;
}

Version FakeEventSource::GetLatestVersion(std::string_view name) const {
  const auto entry = names_.find(name);
  return entry == names_.end() ? 0 : entry->second.size();
}

std::optional<VersionEvent> FakeEventSource::FindNextEvent(std::string_view name,
                                                           std::string_view group,
                                                           Version position) const {
  ++lookup_count_;
  for (Version version = position + 1; version <= GetLatestVersion(name); ++version) {
    const StoredVersion& stored = names_.find(name)->second[version - 1];
    if (!group.empty() && stored.is_acknowledged) continue;
    VersionEvent event{stored.kind, version, version};
    if (stored.kind == EventKind::kData) {
      event.is_returned = stored.is_returned;
      event.record = {
          .object = {.id = stored.object, .name = std::string(name), .size = stored.size},
          .version = version};
    }
    return event;
  }
  return std::nullopt;
}

SubscriptionFixture::Node::Node(SimulatedNetwork& network, NodeId id, const GroupTunables& tunables)
    : rpc(network.GetRpc(id, Plane::kData)),
      view(rpc.loop(), id, {}),
      leaders(rpc, view),
      service(SubscriptionService::Create(network.GetRpc(id, Plane::kConsensus), view, tunables)) {}

void SubscriptionFixture::StartCluster(size_t node_count, size_t shard_count, size_t domain_count) {
  map_.is_ready = true;
  snapshot_.local_incarnation = Incarnation{1};
  for (size_t index = 0; index < node_count; ++index) {
    map_.nodes[GetNodeId(index)] = {.domain = DomainId{index % domain_count},
                                    .incarnation = Incarnation{1}};
    nodes_.emplace_back(network_, GetNodeId(index), tunables_);
  }
  map_.shards.resize(shard_count);
  for (size_t index = 0; index < shard_count; ++index) {
    shards_.push_back({FakeEventSource(map_), std::make_unique<AlwaysLeaderGroup>()});
    ChangeLeader(index, index);
  }
  PublishMap();
  loop_.RunFor(1s);
}

void SubscriptionFixture::PublishSnapshot() {
  snapshot_.map = std::make_shared<ClusterMap>(map_);
  for (Node& node : nodes_) node.view.Update(snapshot_);
}

void SubscriptionFixture::PublishMap() {
  map_.epoch = GetSuccessor(map_.epoch);
  PublishSnapshot();
  for (Shard& shard : shards_) shard.subscriptions->OnMapApplied();
}

void SubscriptionFixture::ChangeLeader(size_t shard_index, size_t node_index) {
  const auto id = static_cast<RaftGroupId>(shard_index);
  Shard& shard = shards_[shard_index];
  shard.subscriptions.reset();
  shard.subscriptions = nodes_[node_index].service->ServeShard(id, shard.source, *shard.group);
  map_.shards[shard_index].voters = {GetNodeId(node_index)};
  snapshot_.leaders[id] = GetNodeId(node_index);
  PublishSnapshot();
}

void SubscriptionFixture::SetSuspect(size_t node_index, bool is_suspect) {
  snapshot_.suspects.erase(GetNodeId(node_index));
  if (is_suspect) snapshot_.suspects.insert(GetNodeId(node_index));
  PublishSnapshot();
}

void SubscriptionFixture::MarkDegraded(size_t node_index) {
  snapshot_.conditions[GetNodeId(node_index)].stall_percent = 90;
  PublishSnapshot();
}

void SubscriptionFixture::CloseStream(const std::string& stream) {
  map_.streams[stream].state = StreamState::kClosed;
  PublishMap();
}

void SubscriptionFixture::DeleteStream(const std::string& stream) {
  map_.streams[stream] = {.state = StreamState::kDeleted,
                          .deletion_epoch = GetSuccessor(map_.epoch)};
  for (Shard& shard : shards_) {
    std::erase_if(shard.source.names(),
                  [&](const auto& entry) { return GetStreamName(entry.first) == stream; });
  }
  PublishMap();
}

void SubscriptionFixture::CommitVersion(const std::string& name, uint64_t size,
                                        size_t producer_index, ObjectId object) {
  if (object == ObjectId{}) object = {1, ++object_count_};
  if (size > kMaxInlineBytes) producers_[object] = GetNodeId(producer_index);
  Shard& shard = GetShard(name);
  shard.source.names()[name].push_back({.size = size, .object = object});
  shard.subscriptions->OnVersionCommitted({object, name, size}, GetNodeId(producer_index));
}

void SubscriptionFixture::StartPut(const std::string& name, uint64_t size, size_t producer_index) {
  puts_.Spawn(RunPut(name, size, producer_index));
}

void SubscriptionFixture::StartAbandonedPut(const std::string& name, uint64_t size) {
  const auto request_plan = [](Task<std::optional<NodeId>> query) -> Task<> { co_await query; };
  puts_.Spawn(request_plan(QueryConsumer({.name = name,
                                          .size = size,
                                          .producer = GetNodeId(0),
                                          .object = {1, ++object_count_},
                                          .timeout = 400ms})));
}

Task<std::optional<NodeId>> SubscriptionFixture::QueryConsumer(FindConsumersRequest request) {
  const Result<std::vector<NodeId>> nodes =
      co_await nodes_[ToInteger(request.producer) - 1].leaders.CallShard(
          request, loop_.MakeDeadline(request.timeout));
  co_return nodes.ok() && !nodes->empty() ? std::optional(nodes->front()) : std::nullopt;
}

Task<> SubscriptionFixture::RunPut(std::string name, uint64_t size, size_t producer_index) {
  const uint64_t predecessor_count = started_put_counts_[name]++;
  const auto is_next = [&] {
    return GetShard(name).source.GetLatestVersion(name) >= predecessor_count;
  };
  while (puts_wait_for_predecessor_ && !is_next()) co_await Sleep(loop_, 5ms);
  const NodeId producer = GetNodeId(producer_index);
  const FindConsumersRequest request{.name = name,
                                     .size = size,
                                     .producer = producer,
                                     .object = {1, ++object_count_},
                                     .timeout = 400ms};
  const auto is_near = [&](NodeId node) {
    return map_.nodes.at(node).domain == map_.nodes.at(producer).domain;
  };
  bool has_new_consumer = false;
  const std::shared_ptr<void> listener = nodes_[producer_index].consumer_changes.AddListener(
      request.object, [&] { has_new_consumer = true; });
  const std::optional<NodeId> first_node = co_await QueryConsumer(request);
  if (first_node) planned_nodes_.push_back(*first_node);
  if (first_node && link_rates_.contains(*first_node)) {
    const bool needs_standby =
        is_near(*first_node) || (declines_delivery_ && declines_delivery_(*first_node));
    standby_count_ += needs_standby ? 1 : 0;
    const NodeId standby_node = GetNodeId(nodes_.size());  // It has no link of its own.
    Transfer* transfer =
        &StartTransfer(producer, needs_standby ? standby_node : *first_node, request.object, size);
    if (get_path_time_) {
      transfer->path_rate = static_cast<double>(size) / ToSeconds(get_path_time_(name));
      transfer->flow.link_rates.push_back(&transfer->path_rate);
    }
    while (!transfer->flow.IsComplete()) {
      co_await links_.WaitForProgress();
      if (!std::exchange(has_new_consumer, false)) continue;
      const std::optional<NodeId> node = co_await QueryConsumer(request);
      if (!node || is_near(*node) || transfer->flow.sent_bytes >= transfer->flow.size / 2) continue;
      transfer->flow.is_paused = true;
      transfer = &StartTransfer(producer, *node, request.object, size);
      if (!get_path_time_) continue;
      transfer->path_rate = static_cast<double>(size) / ToSeconds(get_path_time_(name));
      transfer->flow.link_rates.push_back(&transfer->path_rate);
    }
  }
  while (!is_next()) co_await Sleep(loop_, 1ms);
  CommitVersion(name, size, producer_index, request.object);
}

SubscriptionFixture::Transfer& SubscriptionFixture::StartTransfer(NodeId producer, NodeId node,
                                                                  ObjectId object, uint64_t size) {
  const auto [entry, is_new] = transfers_.try_emplace({node, object});
  FluidNetwork::Flow& flow = entry->second.flow;
  if (is_new) {
    flow.size = static_cast<double>(size);
    std::mt19937_64 random(loop_.GenerateRandom());
    flow.weight = std::exp(flow_unfairness_ * std::normal_distribution()(random));
    if (link_rates_.contains(node)) flow.link_rates.push_back(&link_rates_[node]);
    if (send_rates_.contains(producer)) flow.link_rates.push_back(&send_rates_[producer]);
    const double* const rate = find_shared_link_ ? find_shared_link_(producer, node) : nullptr;
    if (rate != nullptr) flow.link_rates.push_back(rate);
  }
  if (!flow.IsComplete()) links_.StartFlow(flow);
  return entry->second;
}

Task<> SubscriptionFixture::FetchObject(NodeId node, ObjectDescriptor object) {
  if (!link_rates_.contains(node) || object.IsInline()) co_return;
  FluidNetwork::Flow& flow =
      StartTransfer(producers_.at(object.id), node, object.id, object.size).flow;
  const ScopeExit pause_flow([&] { flow.is_paused = true; });
  while (!flow.IsComplete()) {
    co_await links_.WaitForProgress();
    if (flow.is_paused) links_.StartFlow(flow);  // Another reader has left.
  }
}

std::optional<uint64_t> SubscriptionFixture::GetReceivedBytes(NodeId node, ObjectId object) const {
  const auto entry = transfers_.find({node, object});
  if (entry == transfers_.end()) return std::nullopt;
  const FluidNetwork::Flow& flow = entry->second.flow;
  const auto byte_count = static_cast<uint64_t>(flow.sent_bytes);
  const uint32_t chunk_size = ChooseChunkSize(static_cast<uint64_t>(flow.size));
  return flow.IsComplete() ? byte_count : byte_count / chunk_size * chunk_size;
}

double SubscriptionFixture::CountTransferredBytes() const {
  double byte_count = 0;
  for (const auto& [key, transfer] : transfers_) {
    if (link_rates_.contains(key.first)) byte_count += transfer.flow.sent_bytes;
  }
  return byte_count;
}

std::vector<std::string> SubscriptionFixture::ListProblems() {
  std::vector<std::string> problems;
  for (const Shard& shard : shards_) {
    std::ranges::move(shard.subscriptions->ListProblems(), std::back_inserter(problems));
  }
  return problems;
}

void SubscriptionFixture::CommitBurst(const std::string& stream, size_t name_count, uint64_t size) {
  for (size_t index = 0; index < name_count; ++index) {
    CommitVersion(fmt::format("{}/{}", stream, index), size, index % nodes_.size());
  }
}

FakeEventSource::StoredVersion& SubscriptionFixture::GetVersion(const std::string& name,
                                                                Version version) {
  return GetShard(name).source.names().at(name).at(version - 1);
}

void SubscriptionFixture::Acknowledge(const ReceivedEvent& event) {
  for (Version version = event.version; version <= event.last_version; ++version) {
    GetVersion(event.name, version).is_acknowledged = true;
    GetVersion(event.name, version).is_returned = false;
  }
  GetShard(event.name)
      .subscriptions->OnAcknowledged(event.name, "g", {event.version, event.last_version});
}

void SubscriptionFixture::ReturnVersion(const std::string& name, Version version) {
  FakeEventSource::StoredVersion& stored = GetVersion(name, version);
  stored.kind = EventKind::kData;
  stored.is_acknowledged = false;
  stored.is_returned = true;
  GetShard(name).subscriptions->OnVersionReturned(name);
}

void SubscriptionFixture::LoseAcknowledgement(const std::string& name, Version version,
                                              size_t leader_index) {
  GetVersion(name, version).is_acknowledged = false;
  GetShard(name).source.AdvanceGeneration();
  ChangeLeader(ToInteger(map_.GetShard(name)), leader_index);
}

void SubscriptionFixture::RetryParkedVersions() {
  for (Shard& shard : shards_) shard.subscriptions->OnParkedVersionsRetried({.group = "g"});
}

std::vector<NodeId> SubscriptionFixture::FindConsumers(const std::string& name) {
  return GetShard(name).subscriptions->FindConsumers(name, 100, GetNodeId(0));
}

uint64_t SubscriptionFixture::GetLookupCount() const {
  uint64_t lookup_count = 0;
  for (const Shard& shard : shards_) lookup_count += shard.source.lookup_count();
  return lookup_count;
}

Task<> SubscriptionFixture::PrefetchObject(NodeId node, VersionRecord record) {
  prefetched_bytes_ += record.object.size;
  std::ignore = co_await OpenObject(node, record);
}

Task<Result<OpenedObject>> SubscriptionFixture::OpenObject(NodeId node, VersionRecord record) {
  co_await FetchObject(node, record.object);
  co_await Sleep(loop_, 100us);
  while (stalled_names_.contains(record.object.name)) co_await Sleep(loop_, 100ms);
  const auto error = open_errors_.find(record.object.name);
  if (error != open_errors_.end()) co_return Status(error->second, "injected error");
  co_return OpenedObject{std::move(record)};
}

TestConsumer& SubscriptionFixture::Subscribe(size_t node_index, std::vector<std::string> patterns,
                                             std::string group, StartPosition start) {
  TestConsumer& consumer = consumers_.emplace_back();
  consumer.request = {.subscription = SubscriptionId{loop_.GenerateRandom()},
                      .patterns = std::move(patterns),
                      .group = std::move(group),
                      .start = start,
                      .timeout = 60s,
                      .max_in_flight = request_defaults_.max_in_flight,
                      .max_deliveries = request_defaults_.max_deliveries,
                      .ack_timeout = request_defaults_.ack_timeout};
  consumer.may_repeat_versions = consumer.request.ack_timeout > 0s;
  consumer.table.emplace(/*is_group_member=*/!consumer.request.group.empty());
  ResumeOnNode(consumer, node_index);
  return consumer;
}

void SubscriptionFixture::ResumeOnNode(TestConsumer& consumer, size_t node_index) {
  Unsubscribe(consumer);
  Node& node = nodes_[node_index];
  ObjectAccess access{
      std::bind_front(&SubscriptionFixture::OpenObject, this, GetNodeId(node_index)),
      std::bind_front(&SubscriptionFixture::PrefetchObject, this, GetNodeId(node_index)),
      prefetch_budget_bytes_};
  access.get_received_bytes =
      std::bind_front(&SubscriptionFixture::GetReceivedBytes, this, GetNodeId(node_index));
  consumer.node_index = node_index;
  consumer.feed = std::make_unique<SubscriptionFeed>(node.rpc, node.view, node.leaders,
                                                     std::move(access), tunables_);
  session::SubscribeRequest request = consumer.request;
  request.report = consumer.table->BeginResumption();
  request.has_more_positions = request.attempt > 0;
  const auto reply = loop_.RunTask(consumer.feed->Subscribe(request));
  ASSERT_TRUE(reply.ok()) << reply.status().message();
  client::HeldEventTable::PageCursor cursor;
  for (bool has_more = request.has_more_positions; has_more;) {
    const session::AddPositionsRequest page = consumer.table->ReadPage(cursor, loop_.GetTime());
    has_more = page.has_more_positions;
    consumer.feed->AddPositions(page);
  }
  consumer.request.has_started_at_latest |= consumer.request.start == StartPosition::kLatest;
  consumer.request.start = StartPosition::kEarliest;
  for (session::SubscriptionPositions page = reply->positions; !page.empty();
       page = consumer.feed->TakeStartPositions()) {
    consumer.table->SetStartPositions(page);
  }
  consumer.request.start_epoch = reply->start_epoch;
  ++consumer.request.attempt;
}

Task<Result<SubscriptionFeed::PollResult>> SubscriptionFixture::SendPoll(TestConsumer& consumer,
                                                                         Duration timeout) {
  consumer.feed->ApplyReport(consumer.table->TakeReport());
  auto result = co_await consumer.feed->Poll(loop_.MakeDeadline(timeout));
  ROSTRUM_CO_RETURN_IF_ERROR(result);
  consumer.request.start_epoch = result->reply.start_epoch;
  consumer.request.deleted_streams = result->reply.deleted_streams;
  co_return result;
}

bool SubscriptionFixture::Nack(TestConsumer& consumer, const ReceivedEvent& event) {
  const std::optional<DeliveryId> id = consumer.table->FindReturnedEvent(
      {.name = event.name, .version = event.version, .delivery_count = event.delivery_count});
  if (!id) return false;
  const DeliveryReport report = consumer.table->RecordNack(*id);
  if (consumer.feed && consumer.feed->ApplyReport(report)) consumer.table->ConfirmNack(*id);
  return true;
}

Task<bool> SubscriptionFixture::ConsumeBatch(TestConsumer& consumer) {
  const auto result = co_await SendPoll(consumer, 1s);
  EXPECT_TRUE(result.ok()) << result.status().message();
  const session::PollReply& reply = result->reply;
  std::map<std::string, Version> positions;
  for (const session::EventReply& event : reply.events) {
    positions[event.name] = consumer.table->positions().GetPosition(event.name);
  }
  const DeliveryId first_id = consumer.table->ApplyReply(reply);
  std::vector<ReceivedEvent> events;
  for (const session::EventReply& event : reply.events) {
    EXPECT_TRUE(consumer.table->MarkReturned(first_id + events.size(), loop_.GetTime()));
    EXPECT_EQ(result->objects[events.size()].has_value(), event.kind == EventKind::kData);
    Version& position = positions[event.name];
    if (event.delivery_count == 1 || !consumer.may_repeat_versions) {
      EXPECT_GT(event.version, position) << event.name;
    }
    for (Version skipped = position + 1; skipped < event.version; ++skipped) {
      EXPECT_TRUE(!consumer.request.group.empty() &&
                  GetVersion(event.name, skipped).is_acknowledged)
          << event.name << " skipped version " << skipped;
    }
    position = event.last_version;
    events.push_back(
        {event.name, event.version, event.last_version, event.kind, event.delivery_count});
  }
  consumer.events.insert(consumer.events.end(), events.begin(), events.end());
  if (!events.empty()) consumer.batch_sizes.push_back(events.size());
  for (const ReceivedEvent& event : events) {
    if (consumer.thread_count > 0) {
      consumer.thread_end_times.resize(consumer.thread_count);
      TimePoint& end_time = *std::ranges::min_element(consumer.thread_end_times);
      consumer.start_times.push_back(std::max(end_time, loop_.GetTime()));
      end_time = consumer.start_times.back() + DrawProcessingTime(consumer);
      consumer.tasks.Spawn(AcknowledgeAt(end_time, event));
      continue;
    }
    consumer.start_times.push_back(loop_.GetTime());
    if (consumer.processing_time > 0s) co_await Sleep(loop_, DrawProcessingTime(consumer));
    if (consumer.acknowledges && !consumer.request.group.empty()) Acknowledge(event);
  }
  co_return reply.has_ended;
}

Duration SubscriptionFixture::DrawProcessingTime(const TestConsumer& consumer) {
  const double noise = consumer.processing_noise;
  if (noise == 0) return consumer.processing_time;
  std::mt19937_64 random(loop_.GenerateRandom());
  return FromSeconds(ToSeconds(consumer.processing_time) *
                     std::lognormal_distribution(-noise * noise / 2, noise)(random));
}

Task<> SubscriptionFixture::AcknowledgeAt(TimePoint time, ReceivedEvent event) {
  co_await Sleep(loop_, loop_.GetTimeUntil(time));
  Acknowledge(event);
}

Task<> SubscriptionFixture::ConsumeEvents(TestConsumer& consumer) {
  while (!consumer.has_ended) {
    while (consumer.is_stalled) co_await Sleep(loop_, 100ms);
    consumer.has_ended = co_await ConsumeBatch(consumer);
  }
}

void SubscriptionFixture::StartPolling(TestConsumer& consumer) {
  consumer.tasks.Spawn(ConsumeEvents(consumer));
}

void SubscriptionFixture::PollOnce(TestConsumer& consumer) {
  consumer.has_ended = loop_.RunTask(ConsumeBatch(consumer));
}

void SubscriptionFixture::Unsubscribe(TestConsumer& consumer) {
  consumer.tasks.CancelAll();
  consumer.feed.reset();
}

void SubscriptionFixture::StartMembers(size_t member_count, const std::string& pattern) {
  for (size_t index = 0; index < member_count; ++index)
    StartPolling(Subscribe(index, {pattern}, "g"));
}

void SubscriptionFixture::ClearEvents() {
  for (TestConsumer& consumer : consumers_) {
    consumer.events.clear();
    consumer.start_times.clear();
  }
}

}  // namespace rostrum
