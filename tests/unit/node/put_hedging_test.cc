// Bursts of puts on rate-limited links, with whole nodes in simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/simulated_session.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

// The parameters are the seed, and whether a transfer may use several connections and detours.
class PutHedgingTest : public testing::TestWithParam<std::tuple<uint64_t, bool>> {
 protected:
  static constexpr uint32_t kNodeCount = 20;
  static constexpr uint64_t kObjectBytes = 4 * kMiB;
  static constexpr uint64_t kLinkRate = 16 * kMiB;
  static constexpr Duration kTransferTime = 250ms;

  struct Flow {
    size_t producer_index = 0;
    size_t consumer_index = 0;
  };

  struct Burst {
    Duration max_put_time{};
    Duration last_put_time{};  // Of the flow that was added last.
    Duration max_delivery_time{};
    uint32_t failure_count = 0;
    uint32_t consumer_replica_count = 0;
    double sent_ratio = 0;  // The bytes that all nodes sent, per byte put.
  };

  explicit PutHedgingTest(uint32_t tolerated_failures = 1)
      : space_(loop_, {.node_count = kNodeCount,
                       .rack_count = kNodeCount,
                       .settings = {.tolerated_failures = tolerated_failures, .shard_count = 2},
                       .store = {.ram_bytes = 256 * kMiB, .disk_bytes = kGiB},
                       .transfer_tunables = HasSeveralPaths()
                                                ? TransferTunables()
                                                : TransferTunables{.max_connection_count = 1,
                                                                   .max_detour_count = 0}}) {}

  static bool HasSeveralPaths() { return std::get<bool>(GetParam()); }
  // The reader's trial of a detour, and the chunk that a commit interrupts on a second connection.
  static uint64_t GetPathBytes(uint64_t put_count) {
    return HasSeveralPaths() ? (1 + put_count) * 256 * kKiB : 0;
  }
  static double GetPathRatio(uint64_t put_count) {
    return static_cast<double>(GetPathBytes(1)) / static_cast<double>(put_count * kObjectBytes);
  }

  void SetUp() override {
    ASSERT_TRUE(space_.Initialize().ok());
    for (SimulatedHost& host : space_.hosts()) {
      space_.network().SetLinkRate(host.id, kLinkRate);
      ASSERT_TRUE(loop_.RunTask(sessions_.emplace_back(loop_, host).SendHello()).ok());
    }
  }

  NodeId GetNode(size_t index) { return space_.hosts()[index].id; }
  void SetLinkRate(size_t index, uint64_t rate) {
    space_.network().SetLinkRate(GetNode(index), rate);
  }
  uint64_t GetReceivedBytes(size_t index) {
    return space_.hosts()[index].process->transfer->GetCounters().received_bytes;
  }

  void AddFlow(size_t producer_index, size_t consumer_index) {
    const session::SubscribeRequest request{.subscription = SubscriptionId{flows_.size() + 1},
                                            .patterns = {GetName(flows_.size())},
                                            .timeout = timeout_};
    ASSERT_TRUE(loop_.RunTask(sessions_[consumer_index].Call(request, timeout_)).ok());
    flows_.push_back({producer_index, consumer_index});
  }

  // The nodes from index 1 put, and n0 consumes.
  void AddProducers(size_t count) {
    for (size_t index = 1; index <= count; ++index) AddFlow(index, 0);
  }

  Burst RunBurst() {
    const uint64_t start_bytes = CountSentBytes();
    Burst burst;
    TaskGroup tasks;
    for (size_t index = 0; index < flows_.size(); ++index) tasks.Spawn(PutAndGet(index, burst));
    EXPECT_TRUE(loop_.RunUntil([&] { return tasks.GetTaskCount() == 0; }, 10min));
    burst.sent_ratio = static_cast<double>(CountSentBytes() - start_bytes) /
                       static_cast<double>(flows_.size() * kObjectBytes);
    EXPECT_EQ(burst.failure_count, 0U);
    return burst;
  }

  // Runs `action` during the next burst.
  void ScheduleAction(Duration delay, std::function<void()> action) {
    loop_.StartTimer(loop_.MakeDeadline(delay), std::move(action));
  }

  SimulatedLoop loop_{std::get<uint64_t>(GetParam())};
  SimulatedSpace space_;
  Duration timeout_ = 60s;

 private:
  static std::string GetName(size_t flow_index) { return fmt::format("snapshot/{}", flow_index); }

  uint64_t CountSentBytes() {
    uint64_t byte_count = 0;
    for (const SimulatedHost& host : space_.hosts()) {
      if (host.process) byte_count += host.process->transfer->GetCounters().sent_bytes;
    }
    return byte_count;
  }

  Task<> PutAndGet(size_t flow_index, Burst& burst) {
    const TimePoint start_time = loop_.GetTime();
    SimulatedSession& producer = sessions_[flows_[flow_index].producer_index];
    SimulatedSession& consumer = sessions_[flows_[flow_index].consumer_index];
    const session::BeginPutRequest begin{
        {{ClientId{flow_index + 1}, ++put_count_}, GetName(flow_index), kObjectBytes}, timeout_};
    const session::CommitPutRequest commit = co_await producer.WriteObject(begin);
    const Result<session::PutReply> put = co_await producer.Call(commit, timeout_);
    burst.max_put_time = std::max(burst.max_put_time, loop_.GetTime() - start_time);
    if (flow_index + 1 == flows_.size()) burst.last_put_time = loop_.GetTime() - start_time;
    if (!put.ok() || !put->info) {
      ++burst.failure_count;
      co_return;
    }
    burst.consumer_replica_count +=
        std::ranges::count(put->info->replicas, consumer.host().contact.name, &ReplicaInfo::node);
    if (!consumer.IsOpen()) co_return;
    const session::GetRequest get{.name = GetName(flow_index), .timeout = 5min};
    const auto object = co_await consumer.Call(get, get.timeout);
    if (!object.ok()) ++burst.failure_count;
    burst.max_delivery_time = std::max(burst.max_delivery_time, loop_.GetTime() - start_time);
  }

  std::deque<SimulatedSession> sessions_;
  std::vector<Flow> flows_;
  uint64_t put_count_ = 0;
};

TEST_P(PutHedgingTest, FirstBurstTakesOneTransferPerObject) {
  for (size_t index = 0; index < 12; ++index) AddFlow(4 + index, index % 4);
  const Burst burst = RunBurst();
  EXPECT_EQ(burst.consumer_replica_count, 12U);
  EXPECT_LT(burst.sent_ratio, 1.02);
}

TEST_P(PutHedgingTest, FirstPutWaitsForALateAnswerOfTheShard) {
  AddFlow(1, 0);
  for (size_t index = 2; index < kNodeCount; ++index)
    space_.network().SetLinkDelay(GetNode(1), GetNode(index), 90ms);
  const Burst burst = RunBurst();
  EXPECT_EQ(burst.consumer_replica_count, 1U);
  EXPECT_LT(burst.sent_ratio, 1.02);
}

TEST_P(PutHedgingTest, DelayedProbesOfAReceivingNodeCauseNoSuspicion) {
  AddProducers(4);
  ScheduleAction(10ms, [&] {
    for (size_t index = 1; index < kNodeCount; ++index)
      space_.network().SetLinkDelay(GetNode(index), GetNode(0), 150ms);
  });
  const Burst burst = RunBurst();
  EXPECT_EQ(burst.consumer_replica_count, 4U);
  EXPECT_LT(burst.sent_ratio, 1.02);
}

TEST_P(PutHedgingTest, QueueAtTheConsumerIsNotHedged) {
  AddProducers(16);
  const Burst burst = RunBurst();
  EXPECT_EQ(burst.consumer_replica_count, 16U);
  EXPECT_LT(burst.sent_ratio, 1.01);
  EXPECT_LT(burst.max_delivery_time, 16 * kTransferTime * 1.05);
}

TEST_P(PutHedgingTest, QueueAtTheProducerIsNotHedged) {
  for (size_t index = 1; index <= 12; ++index) AddFlow(0, index);
  for (int burst_index = 0; burst_index < 2; ++burst_index) {
    const Burst burst = RunBurst();
    EXPECT_EQ(burst.consumer_replica_count, 12U);
    EXPECT_LT(burst.sent_ratio, 1.03);
  }
}

TEST_P(PutHedgingTest, SaturationOfEveryLinkCausesFewExtraBytes) {
  for (size_t index = 0; index < 3 * kNodeCount; ++index)
    AddFlow(index % kNodeCount, (index + 1 + index / kNodeCount) % kNodeCount);
  RunBurst();
  for (size_t index = 0; index < kNodeCount; ++index) SetLinkRate(index, kLinkRate / 8);
  for (int burst_index = 0; burst_index < 2; ++burst_index) EXPECT_LT(RunBurst().sent_ratio, 1.05);
}

TEST_P(PutHedgingTest, SlowLinkOfTheProducerCostsOneTrial) {
  AddFlow(1, 0);
  RunBurst();
  SetLinkRate(1, kLinkRate / 16);
  EXPECT_LT(RunBurst().sent_ratio, 1.07 + GetPathRatio(1));
  EXPECT_LT(RunBurst().sent_ratio, 1.01);
}

TEST_P(PutHedgingTest, PutDoesNotWaitForASlowConsumerWhichKeepsItsChunks) {
  AddProducers(4);
  RunBurst();
  SetLinkRate(0, kLinkRate / 10);
  const uint64_t start_bytes = GetReceivedBytes(0);
  const Burst burst = RunBurst();
  EXPECT_LT(burst.max_put_time, 1s + 2 * kTransferTime);
  // Each commit may interrupt one chunk.
  EXPECT_LE(GetReceivedBytes(0) - start_bytes, 4 * (kObjectBytes + 256 * kKiB) + GetPathBytes(4));
}

TEST_P(PutHedgingTest, PutDoesNotWaitForAConsumerThatWasAlwaysSlow) {
  AddFlow(1, 0);
  SetLinkRate(0, kLinkRate / 16);
  for (int burst_index = 0; burst_index < 2; ++burst_index) {
    const uint64_t start_bytes = GetReceivedBytes(0);
    EXPECT_LT(RunBurst().max_put_time, 1s + kTransferTime);
    EXPECT_LE(GetReceivedBytes(0) - start_bytes, kObjectBytes + 256 * kKiB + GetPathBytes(1));
  }
}

// The producer's link also serves a fast consumer, and nothing has measured the slow one.
TEST_P(PutHedgingTest, BurstDoesNotWaitForAnUnmeasuredConsumer) {
  for (size_t index = 0; index < 32; ++index) AddFlow(1, index % 3 == 0 ? 2 : 0);
  SetLinkRate(1, 64 * kLinkRate);
  for (size_t index = 2; index < kNodeCount; ++index) SetLinkRate(index, 16 * kLinkRate);
  SetLinkRate(0, kLinkRate / 4);
  EXPECT_LT(RunBurst().max_put_time, 2s);  // The slow link needs 21 s.
}

// One object takes too little time on the slow link to justify a trial.
TEST_P(PutHedgingTest, BurstDoesNotWaitForTheOnlyConsumerOfItsNode) {
  for (size_t index = 0; index < 32; ++index) AddFlow(1, 0);
  for (size_t index = 1; index < kNodeCount; ++index) SetLinkRate(index, 64 * kLinkRate);
  EXPECT_LT(RunBurst().max_put_time, 2s);  // The slow link needs 8 s.
}

TEST_P(PutHedgingTest, StandbyReplicasAvoidTheLinksOfConsumers) {
  constexpr size_t kConsumerCount = 4;
  for (size_t index = 0; index < 2 * kConsumerCount; ++index)
    AddFlow(kConsumerCount + index, index % kConsumerCount);
  RunBurst();
  // A consumer on the producer's node leaves the replica to a standby.
  for (size_t index = 3 * kConsumerCount; index < kNodeCount; ++index) AddFlow(index, index);
  for (int burst_index = 0; burst_index < 4; ++burst_index) {
    const uint64_t start_bytes = GetReceivedBytes(0) + GetReceivedBytes(1);
    RunBurst();
    EXPECT_LT(GetReceivedBytes(0) + GetReceivedBytes(1) - start_bytes, 5 * kObjectBytes);
  }
}

TEST_P(PutHedgingTest, StandbyReplicaAcceptsABusyLinkIfEveryNodeConsumes) {
  for (size_t index = 0; index < kNodeCount; ++index) AddFlow(index, (index + 1) % kNodeCount);
  RunBurst();
  AddFlow(0, 0);
  EXPECT_LT(RunBurst().max_put_time, 3 * kTransferTime);
}

TEST_P(PutHedgingTest, ConsumerThatSlowsDownDuringTheTransferIsHedged) {
  AddProducers(4);
  RunBurst();
  ScheduleAction(2 * kTransferTime, [&] { SetLinkRate(0, kLinkRate / 20); });
  const uint64_t start_bytes = GetReceivedBytes(0);
  EXPECT_LT(RunBurst().max_put_time, 4 * kTransferTime + 1s + kTransferTime);
  EXPECT_LE(GetReceivedBytes(0) - start_bytes, 4 * (kObjectBytes + 256 * kKiB) + GetPathBytes(4));
}

TEST_P(PutHedgingTest, QueueThatOutlastsTheTimeoutIsHedged) {
  AddProducers(16);
  RunBurst();
  timeout_ = 12 * kTransferTime;
  const Burst burst = RunBurst();
  EXPECT_LT(burst.max_delivery_time, 16 * kTransferTime / 0.9);
}

// The other puts keep the consumer's link full for 6 s, so it takes no detour.
TEST_P(PutHedgingTest, FetchThatStallsBesideOtherTrafficIsHedged) {
  for (size_t index = 0; index < 24; ++index) AddFlow(1 + index % 12, 0);
  AddFlow(13, 0);
  const Duration steady_time = RunBurst().max_put_time;
  for (const int percent : {0, 50, 75}) {
    ScheduleAction(steady_time * percent / 100, [&] {
      space_.bulk_plane().failed_paths = {{GetNode(13), GetNode(0)}};
    });
    const Burst burst = RunBurst();
    EXPECT_LT(burst.last_put_time, steady_time * percent / 100 + 3500ms) << percent;
    space_.bulk_plane().failed_paths.clear();
  }
}

TEST_P(PutHedgingTest, PausedConsumerKeepsItsChunks) {
  AddProducers(4);
  ScheduleAction(2 * kTransferTime, [&] { space_.network().PauseNode(GetNode(0)); });
  ScheduleAction(2 * kTransferTime + 150ms, [&] { space_.network().ResumeNode(GetNode(0)); });
  const Burst burst = RunBurst();
  EXPECT_LE(GetReceivedBytes(0), 4 * (kObjectBytes + 256 * kKiB));
  EXPECT_LT(burst.max_delivery_time, 4 * kTransferTime + 300ms);
}

TEST_P(PutHedgingTest, SilentDeathCostsTheProbeTimeoutAndOneResend) {
  size_t consumer_index = 1;
  const ClusterView& view = space_.hosts()[0].process->node->view();
  loop_.RunFor(1s);
  while (view.FindLeader(view.map().GetShard("snapshot/0")) == GetNode(consumer_index))
    ++consumer_index;
  AddFlow(0, consumer_index);
  ScheduleAction(kTransferTime / 2, [&] {
    space_.CrashNode(space_.hosts()[consumer_index], SimulatedNetwork::FailureMode::kSilent);
  });
  EXPECT_LT(RunBurst().max_put_time, kTransferTime / 2 + 100ms + kTransferTime);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PutHedgingTest,
                         testing::Combine(testing::Values(1, 2, 3), testing::Bool()));

class PipelineHedgingTest : public PutHedgingTest {
 protected:
  PipelineHedgingTest() : PutHedgingTest(/*tolerated_failures=*/2) {}
};

TEST_P(PipelineHedgingTest, ReplicaBehindAQueuedConsumerIsNotHedged) {
  AddProducers(6);
  RunBurst();
  EXPECT_LT(RunBurst().sent_ratio, 2.05 + GetPathRatio(6));
}

TEST_P(PipelineHedgingTest, ReplicaBehindASlowConsumerChangesItsSource) {
  AddFlow(1, 0);
  RunBurst();
  SetLinkRate(0, kLinkRate / 16);
  const Burst burst = RunBurst();
  EXPECT_LT(burst.max_put_time, 1s + 2 * kTransferTime);
  EXPECT_LT(burst.sent_ratio, 3.2 + GetPathRatio(1));
}

INSTANTIATE_TEST_SUITE_P(Seeds, PipelineHedgingTest,
                         testing::Combine(testing::Values(1, 2, 3), testing::Bool()));

}  // namespace
}  // namespace rostrum
