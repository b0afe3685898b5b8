// Paths, detours and priorities, with the real ChunkFetcher in simulated time.
#include "transfer/chunk_fetcher.h"

#include <gtest/gtest.h>

#include <deque>

#include "support/simulated_disk.h"
#include "support/simulated_transfer.h"
#include "support/test_objects.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

// An object of 40 chunks needs 0.2 s of a link.
constexpr uint64_t kFetchedBytes = 40 * kMinChunkBytes;
constexpr uint64_t kFullRate = 5 * kFetchedBytes;
constexpr uint32_t kFetcherCount = 12;
constexpr uint32_t kReader = 0;

struct ObservedTransfer : SimulatedTransfer {
  using SimulatedTransfer::SimulatedTransfer;

  uint32_t CountInboundConnections() { return resources().downlink->GetLoad().connection_count; }
};

struct FetcherNode {
  FetcherNode(SimulatedBulkPlane& plane, NodeId node)
      : rpc(plane.network.GetRpc(node, Plane::kData)),
        store(*Store::Open(rpc.loop(), {.ram_bytes = 48 * kMiB}, disk.Open(rpc.loop()))),
        transfer(plane, rpc, *store) {
    transfer.SetLinkRate(kFullRate);
    transfer.SetRelayLister([node] {
      std::vector<NodeId> relays;
      for (uint32_t i = 0; i < kFetcherCount; ++i) {
        if (NodeId{i} != node) relays.push_back(NodeId{i});
      }
      return relays;
    });
  }

  Rpc& rpc;
  SimulatedDisk disk;
  std::unique_ptr<Store> store;
  ObservedTransfer transfer;
};

class ChunkFetcherTest : public testing::TestWithParam<int> {
 protected:
  struct Outcome {
    Status status;
    double seconds = 0;
  };

  void SetUp() override {
    for (uint32_t i = 0; i < kFetcherCount; ++i) nodes_.emplace_back(plane_, NodeId{i});
  }

  ObjectDescriptor StoreObject(const std::vector<uint32_t>& holders,
                               uint64_t size = kFetchedBytes) {
    ObjectDescriptor object = MakeTestObject(++object_count_, size);
    object.chunk_size = chunk_size_;
    for (const uint32_t holder : holders) {
      EXPECT_TRUE(
          loop_.RunTask(StoreTestObject(loop_, *nodes_[holder].store, object, CopyPurpose::kPut))
              .ok());
    }
    return object;
  }

  Task<Outcome> FetchObject(uint32_t reader, ObjectDescriptor object, FetchOptions options) {
    const TimePoint start_time = loop_.GetTime();
    Store& store = *nodes_[reader].store;
    if (!store.FindCopy(object.id))
      std::ignore = co_await store.CreateCopy(object, CopyPurpose::kRead, kNoDeadline);
    const std::shared_ptr<Copy> copy = store.FindCopy(object.id);
    const Status status = co_await nodes_[reader].transfer.Fetch(copy, options);
    const double seconds = ToSeconds(loop_.GetTime() - start_time);
    if (status.ok()) {
      const Result<Bytes> contents = co_await ReadAllChunks(loop_, copy);
      EXPECT_TRUE(*contents == MakeTestContents(object));
    }
    co_return Outcome{status, seconds};
  }

  Future<Outcome> StartFetch(uint32_t reader, const ObjectDescriptor& object,
                             FetchOptions options) {
    const Future<Outcome> outcome(loop_);
    tasks_.Spawn(ResolveFuture(FetchObject(reader, object, std::move(options)), outcome));
    return outcome;
  }

  double WaitForSuccess(const Future<Outcome>& outcome) {
    if (!loop_.RunUntil([&] { return outcome.IsReady(); }, 600s)) return 600;
    EXPECT_TRUE(outcome.GetValue().status.ok()) << outcome.GetValue().status.message();
    return outcome.GetValue().seconds;
  }

  // Moves one object over each pair of source and reader, and returns the seconds of the last.
  double RunBurst(const std::vector<std::pair<uint32_t, uint32_t>>& pairs) {
    std::vector<ObjectDescriptor> objects;
    objects.reserve(pairs.size());
    for (const auto& [source, reader] : pairs) objects.push_back(StoreObject({source}));
    const TimePoint next_burst_time = loop_.MakeDeadline(1s);
    std::vector<Future<Outcome>> outcomes;
    outcomes.reserve(pairs.size());
    for (size_t i = 0; i < pairs.size(); ++i)
      outcomes.push_back(
          StartFetch(pairs[i].second, objects[i], {.sources = {NodeId{pairs[i].first}}}));
    double seconds = 0;
    for (const Future<Outcome>& outcome : outcomes)
      seconds = std::max(seconds, WaitForSuccess(outcome));
    for (const ObjectDescriptor& object : objects) {
      for (const FetcherNode& node : nodes_) node.store->RemoveCopy(object.id);
    }
    loop_.RunFor(loop_.GetTimeUntil(next_burst_time));
    return seconds;
  }

  void SetLongSlowPaths(uint32_t source) {
    for (uint32_t peer = 0; peer < kFetcherCount; ++peer) {
      if (peer == source) continue;
      network_.SetPathRate(NodeId{source}, NodeId{peer}, kFullRate / 8);
      network_.SetLinkDelay(NodeId{source}, NodeId{peer}, 50ms);
      network_.SetLinkDelay(NodeId{peer}, NodeId{source}, 50ms);
    }
  }

  uint64_t SumCounter(uint64_t TransferCounters::*counter) const {
    uint64_t sum = 0;
    for (const FetcherNode& node : nodes_) sum += node.transfer.GetCounters().*counter;
    return sum;
  }

  // The reader's link is 80% busy.
  const std::vector<std::pair<uint32_t, uint32_t>> burst_ = {
      {1, kReader}, {2, kReader}, {3, kReader}, {4, kReader}};
  static constexpr double kMaxBurstSeconds = 1.25 * 0.8 + 0.2;

  SimulatedLoop loop_{static_cast<uint64_t>(GetParam())};
  SimulatedNetwork network_{loop_};
  SimulatedBulkPlane plane_{network_};
  std::deque<FetcherNode> nodes_;
  uint32_t chunk_size_ = kMinChunkBytes;
  uint64_t object_count_ = 0;
  TaskGroup tasks_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, ChunkFetcherTest, testing::Range(0, 3));

TEST_P(ChunkFetcherTest, OnlyAPathAtTheRateOfItsThreadsExceedsTheConnectionLimit) {
  for (const auto& [rate, expected_count] : {std::pair(1e9, 8U), std::pair(1e11, 12U)}) {
    for (FetcherNode& node : nodes_) node.transfer.SetLinkRate(static_cast<uint64_t>(rate));
    const ObjectDescriptor object = StoreObject({1}, 40 * kMiB);
    const Future<Outcome> outcome = StartFetch(kReader, object, {.sources = {NodeId{1}}});
    uint32_t max_count = 0;
    ASSERT_TRUE(loop_.RunUntil(
        [&] {
          max_count = std::max(max_count, nodes_[kReader].transfer.CountInboundConnections());
          return outcome.IsReady();
        },
        600s));
    EXPECT_EQ(max_count, expected_count);
    for (const FetcherNode& node : nodes_) node.store->RemoveCopy(object.id);
  }
}

TEST_P(ChunkFetcherTest, BurstsStayLevelOverSlowPaths) {
  network_.SetPathRate(NodeId{1}, NodeId{kReader}, kFullRate / 20);
  network_.SetPathRate(NodeId{2}, NodeId{kReader}, kFullRate / 5);
  for (int burst = 0; burst < 6; ++burst) EXPECT_LT(RunBurst(burst_), kMaxBurstSeconds) << burst;
  const std::vector<SlowPath> paths = nodes_[kReader].transfer.ListSlowPaths();
  ASSERT_FALSE(paths.empty());
  EXPECT_EQ(paths.front().source, NodeId{1});
}

// For its first 100 ms, the slow path looks three times as fast as it is.
TEST_P(ChunkFetcherTest, BurstsStayLevelOverASlowPathWithATokenBucket) {
  chunk_size_ = 4 * kMinChunkBytes;
  network_.SetPathRate(NodeId{1}, NodeId{kReader}, kFullRate / 20, 2 * kMinChunkBytes);
  for (int burst = 0; burst < 3; ++burst) EXPECT_LT(RunBurst(burst_), kMaxBurstSeconds) << burst;
  // A detour that is dropped in every burst takes the evidence for `status` with it.
  for (int burst = 0; burst < 5; ++burst) {
    EXPECT_LT(RunBurst(burst_), 0.85) << burst;
    EXPECT_EQ(nodes_[kReader].transfer.ListSlowPaths().size(), 1) << burst;
  }
}

TEST_P(ChunkFetcherTest, BurstsStayLevelIfEveryPathOfAReaderIsSlow) {
  for (const auto& [source, reader] : burst_)
    network_.SetPathRate(NodeId{source}, NodeId{reader}, kFullRate / 20);
  EXPECT_LT(RunBurst(burst_), 2);
  for (int burst = 0; burst < 5; ++burst) EXPECT_LT(RunBurst(burst_), kMaxBurstSeconds) << burst;
}

TEST_P(ChunkFetcherTest, BurstsStayLevelOverACutPath) {
  network_.PartitionNodes({NodeId{1}}, {NodeId{kReader}, NodeId{5}, NodeId{6}});
  for (int burst = 0; burst < 6; ++burst) EXPECT_LT(RunBurst(burst_), kMaxBurstSeconds) << burst;
}

TEST_P(ChunkFetcherTest, AFetchReturnsToADirectPathThatWasCutForAWhile) {
  const ObjectDescriptor object = StoreObject({1}, 15 * kFetchedBytes);
  for (uint32_t relay = 2; relay < kFetcherCount; ++relay)
    nodes_[relay].transfer.SetLinkRate(kFullRate / 20);
  network_.BlockLink(NodeId{1}, NodeId{kReader});
  const Future<Outcome> outcome = StartFetch(kReader, object, {.sources = {NodeId{1}}});
  loop_.RunFor(1s);
  network_.HealPartitions();
  // The direct path needs 3 s, and two detours 30 s.
  EXPECT_LT(WaitForSuccess(outcome), 5);
}

TEST_P(ChunkFetcherTest, BackgroundFillsAnIdleLinkWithARoundTripOf10Milliseconds) {
  network_.SetLinkDelay(NodeId{1}, NodeId{kReader}, 5ms);
  network_.SetLinkDelay(NodeId{kReader}, NodeId{1}, 5ms);
  const ObjectDescriptor object = StoreObject({1}, 10 * kFetchedBytes);
  const FetchOptions options{.traffic_class = TrafficClass::kBackground, .holders = {NodeId{1}}};
  EXPECT_LT(WaitForSuccess(StartFetch(kReader, object, options)), 1.2 * 2);
}

TEST_P(ChunkFetcherTest, ARememberedDetourStartsAtOnceAndEndsWhenThePathRecovers) {
  network_.SetPathRate(NodeId{1}, NodeId{kReader}, kFullRate / 20);
  EXPECT_LT(RunBurst({{1, kReader}}), 0.6);
  EXPECT_LT(RunBurst({{1, kReader}}), 0.25);
  network_.ClearPathRate(NodeId{1}, NodeId{kReader});
  for (int burst = 0; burst < 3; ++burst) RunBurst({{1, kReader}});
  const uint64_t relayed_bytes = SumCounter(&TransferCounters::relayed_bytes);
  RunBurst({{1, kReader}});
  EXPECT_EQ(SumCounter(&TransferCounters::relayed_bytes), relayed_bytes);
  EXPECT_TRUE(nodes_[kReader].transfer.ListSlowPaths().empty());
}

TEST_P(ChunkFetcherTest, TheFailureOfEveryRememberedRelayCostsLittle) {
  network_.SetPathRate(NodeId{1}, NodeId{kReader}, kFullRate / 20);
  RunBurst({{1, kReader}});
  for (uint32_t i = 0; i < kFetcherCount; ++i) {
    if (nodes_[i].transfer.GetCounters().relayed_bytes > 0) network_.PauseNode(NodeId{i});
  }
  EXPECT_LT(RunBurst({{1, kReader}}), 1.2);
}

TEST_P(ChunkFetcherTest, FullLinksCarryFewExtraBytes) {
  std::vector<std::pair<uint32_t, uint32_t>> all_links;
  for (uint32_t i = 0; i < 4 * kFetcherCount; ++i)
    all_links.emplace_back(i % kFetcherCount, (i + 1 + i / kFetcherCount) % kFetcherCount);
  const std::vector<std::pair<uint32_t, uint32_t>> one_source = {{5, 1}, {5, 2}, {5, 3}, {5, 4}};
  for (const auto& pairs : {burst_, one_source, all_links}) {
    const uint64_t previous_bytes = SumCounter(&TransferCounters::sent_bytes);
    for (int burst = 0; burst < 5; ++burst) EXPECT_LT(RunBurst(pairs), 0.95);
    EXPECT_LE(SumCounter(&TransferCounters::sent_bytes) - previous_bytes,
              5 * pairs.size() * kFetchedBytes * 105 / 100);
  }
  for (const FetcherNode& node : nodes_) EXPECT_TRUE(node.transfer.ListSlowPaths().empty());
}

TEST_P(ChunkFetcherTest, LossesOnAContendedLinkStartNoDetour) {
  plane_.loss_probability = 0.05;
  std::vector<Future<Outcome>> outcomes;
  for (uint32_t source = 1; source < kFetcherCount; ++source)
    outcomes.push_back(StartFetch(kReader, StoreObject({source}), {.sources = {NodeId{source}}}));
  ASSERT_TRUE(loop_.RunUntil(
      [&] { return std::ranges::any_of(outcomes, &Future<Outcome>::IsReady); }, 60s));
  EXPECT_EQ(SumCounter(&TransferCounters::relayed_bytes), 0);
}

TEST_P(ChunkFetcherTest, BurstsDoNotOverflowTheQueueOfTheirReader) {
  plane_.queue_bytes = kFullRate / 50;
  RunBurst(burst_);
  const uint64_t previous_bytes = SumCounter(&TransferCounters::sent_bytes);
  for (int burst = 0; burst < 10; ++burst) EXPECT_LT(RunBurst(burst_), 0.85) << burst;
  EXPECT_LE(SumCounter(&TransferCounters::sent_bytes) - previous_bytes,
            10 * burst_.size() * kFetchedBytes * 103 / 100);
}

TEST_P(ChunkFetcherTest, TheWindowGrowsIfAcknowledgementsQueueElsewhere) {
  plane_.queue_bytes = kFullRate / 50;
  RunBurst(burst_);
  plane_.queue_bytes.reset();
  plane_.acknowledgement_delay = 100ms;
  // The link needs 0.8 s, and the initial windows 8 s.
  EXPECT_LT(RunBurst(burst_), 1.3);
}

TEST_P(ChunkFetcherTest, AFastLinkThatLosesPacketsGetsNoWindow) {
  for (FetcherNode& node : nodes_) node.transfer.SetLinkRate(8 * kFullRate);  // 105 MB/s.
  for (int burst = 0; burst < 2; ++burst) RunBurst(burst_);
  plane_.loss_probability = 0.05;
  RunBurst(burst_);
  plane_.loss_probability = 0;
  plane_.acknowledgement_delay = 50ms;
  EXPECT_LT(RunBurst(burst_), 0.11);
}

TEST_P(ChunkFetcherTest, ASlowPathGetsADetourWhileOtherTransfersFillTheLink) {
  network_.SetPathRate(NodeId{1}, NodeId{kReader}, kFullRate / 20);
  // An earlier probe has failed.
  for (int burst = 0; burst < 8; ++burst) RunBurst({{2, kReader}, {3, kReader}, {4, kReader}});
  const Future<Outcome> long_fetch =
      StartFetch(kReader, StoreObject({2}, 15 * kFetchedBytes), {.sources = {NodeId{2}}});
  // The direct path needs 4 s.
  EXPECT_LT(RunBurst({{1, kReader}}), 1);
  WaitForSuccess(long_fetch);
}

TEST_P(ChunkFetcherTest, ALongFetchAddsUpTheSlowPathsOfASourceBehindLongQueues) {
  RunBurst({{2, kReader}});
  SetLongSlowPaths(1);
  const ObjectDescriptor object = StoreObject({1}, 15 * kFetchedBytes);
  // The direct path needs 24 s, and five paths 4.8 s.
  EXPECT_LT(WaitForSuccess(StartFetch(kReader, object, {.sources = {NodeId{1}}})), 7);
}

TEST_P(ChunkFetcherTest, TheDetoursOfALateFetchOutlastAFullLinkAndEndAfterARecovery) {
  RunBurst({{2, kReader}});
  SetLongSlowPaths(1);
  const auto fetch_large_object = [&] {
    const ObjectDescriptor object = StoreObject({1}, 10 * kFetchedBytes);
    const double seconds = WaitForSuccess(StartFetch(kReader, object, {.sources = {NodeId{1}}}));
    for (const FetcherNode& node : nodes_) node.store->RemoveCopy(object.id);
    return seconds;
  };
  fetch_large_object();
  // For the first second, the reader's link gives every connection the same rate.
  nodes_[kReader].transfer.SetLinkRate(kFullRate / 8);
  loop_.StartTimer(loop_.MakeDeadline(1s),
                   [&] { nodes_[kReader].transfer.SetLinkRate(kFullRate); });
  // Five paths need 3 s for the rest.
  EXPECT_LT(fetch_large_object(), 4.3);

  network_.ClearPathRate(NodeId{1}, NodeId{kReader});
  network_.SetLinkDelay(NodeId{1}, NodeId{kReader}, {});
  network_.SetLinkDelay(NodeId{kReader}, NodeId{1}, {});
  fetch_large_object();
  const uint64_t relayed_bytes = SumCounter(&TransferCounters::relayed_bytes);
  RunBurst({{1, kReader}});
  EXPECT_EQ(SumCounter(&TransferCounters::relayed_bytes), relayed_bytes);
}

TEST_P(ChunkFetcherTest, TheSourceOfALateFetchIsTheLastChoiceAsARelay) {
  constexpr uint32_t kSecondReader = 3;
  RunBurst({{2, kReader}, {4, kSecondReader}});
  SetLongSlowPaths(1);
  const ObjectDescriptor object = StoreObject({1}, 5 * kFetchedBytes);
  WaitForSuccess(StartFetch(kReader, object, {.sources = {NodeId{1}}}));
  // The late source is idle now, and the only other relay is busy.
  nodes_[kSecondReader].transfer.SetRelayLister([] { return std::vector{NodeId{1}, NodeId{5}}; });
  StartFetch(6, StoreObject({5}, 5 * kFetchedBytes), {.sources = {NodeId{5}}});
  network_.SetPathRate(NodeId{4}, NodeId{kSecondReader}, kFullRate / 20);
  network_.SetLinkDelay(NodeId{1}, NodeId{kSecondReader}, {});
  network_.SetLinkDelay(NodeId{kSecondReader}, NodeId{1}, {});
  StartFetch(kSecondReader, StoreObject({4}), {.sources = {NodeId{4}}});
  const auto get_relayed_bytes = [&](uint32_t node) {
    return nodes_[node].transfer.GetCounters().relayed_bytes;
  };
  const uint64_t previous_bytes = get_relayed_bytes(5);
  ASSERT_TRUE(loop_.RunUntil(
      [&] { return get_relayed_bytes(1) + get_relayed_bytes(5) > previous_bytes; }, 10s));
  EXPECT_EQ(get_relayed_bytes(1), 0);
}

TEST_P(ChunkFetcherTest, ALongFetchRelaysLittleIfTheLinkOfEitherEndHasBecomeSlow) {
  for (const uint32_t slow_node : {1U, kReader}) {
    RunBurst({{2, kReader}});
    nodes_[slow_node].transfer.SetLinkRate(kFullRate / 8);
    const uint64_t previous_bytes = SumCounter(&TransferCounters::relayed_bytes);
    const ObjectDescriptor object = StoreObject({1}, 15 * kFetchedBytes);
    EXPECT_LT(WaitForSuccess(StartFetch(kReader, object, {.sources = {NodeId{1}}})), 1.05 * 24);
    EXPECT_LT(SumCounter(&TransferCounters::relayed_bytes) - previous_bytes, object.size / 20);
    for (const FetcherNode& node : nodes_) node.store->RemoveCopy(object.id);
    nodes_[slow_node].transfer.SetLinkRate(kFullRate);
    loop_.RunFor(60s);
  }
}

TEST_P(ChunkFetcherTest, FourAdaptersCarryOneObjectTogether) {
  plane_.adapter_count = 4;
  for (int burst = 0; burst < 3; ++burst) EXPECT_LT(RunBurst({{1, kReader}}), 0.2 / 3.5) << burst;
  const FetchOptions options{.traffic_class = TrafficClass::kBackground, .holders = {NodeId{1}}};
  EXPECT_LT(WaitForSuccess(StartFetch(kReader, StoreObject({1}, 10 * kFetchedBytes), options)),
            2 / 3.5);
  EXPECT_LE(SumCounter(&TransferCounters::sent_bytes), 13 * kFetchedBytes * 101 / 100);
}

TEST_P(ChunkFetcherTest, AFailedAdapterIsAvoidedUntilItRecovers) {
  plane_.adapter_count = 4;
  const Future<Outcome> outcome =
      StartFetch(kReader, StoreObject({1}, 10 * kFetchedBytes), {.sources = {NodeId{1}}});
  loop_.RunFor(100ms);
  plane_.failed_adapters.emplace(NodeId{1}, GetParam());
  // Three adapters need 0.63 s in all.
  EXPECT_LT(WaitForSuccess(outcome), 0.8);
  int delayed_count = 0;
  for (int burst = 0; burst < 30; ++burst) {
    const double seconds = RunBurst({{1, kReader}});
    EXPECT_LT(seconds, 0.2) << burst;
    delayed_count += seconds > 0.08 ? 1 : 0;
  }
  EXPECT_LE(delayed_count, 5);
  const std::vector<SlowPath> paths = nodes_[kReader].transfer.ListSlowPaths();
  ASSERT_EQ(paths.size(), 1);
  EXPECT_EQ(paths.front().silent_adapter_index, GetParam());
  plane_.failed_adapters.clear();
  loop_.RunFor(15s);
  EXPECT_LT(RunBurst({{1, kReader}}), 0.2 / 3.5);
  EXPECT_TRUE(nodes_[kReader].transfer.ListSlowPaths().empty());
}

TEST_P(ChunkFetcherTest, ASingleChunkArrivesOverTheLastWorkingAdapter) {
  plane_.adapter_count = 4;
  for (uint8_t index = 0; index < 3; ++index) plane_.failed_adapters.emplace(NodeId{1}, index);
  for (const TrafficClass traffic_class : {TrafficClass::kForeground, TrafficClass::kBackground}) {
    const FetchOptions options{.traffic_class = traffic_class, .holders = {NodeId{1}}};
    for (int count = 0; count < 8; ++count)
      EXPECT_LT(WaitForSuccess(StartFetch(kReader, StoreObject({1}, kMinChunkBytes), options)), 1);
    loop_.RunFor(60s);
  }
}

TEST_P(ChunkFetcherTest, ASourceWhoseAdaptersAreAllCutGetsTheNextHolderOrADetour) {
  plane_.adapter_count = 4;
  const ObjectDescriptor object = StoreObject({1, 2}, kMinChunkBytes);
  network_.PartitionNodes({NodeId{1}}, {NodeId{kReader}});
  EXPECT_LT(WaitForSuccess(StartFetch(kReader, object, {.holders = {NodeId{1}, NodeId{2}}})), 0.25);
  // The silence lasts 0.2 s, the trial another chunk, and the object 0.2 s on a relay's adapter.
  EXPECT_LT(RunBurst({{1, kReader}}), 0.7);
}

TEST_P(ChunkFetcherTest, ASourceThatWaitsForItsProducerGetsNoDetour) {
  const ObjectDescriptor object = StoreObject({2});
  nodes_[2].transfer.SetLinkRate(kFullRate / 20);
  nodes_[1].transfer.SetRelayLister({});
  StartFetch(1, object, {.sources = {NodeId{2}}});
  WaitForSuccess(StartFetch(kReader, object, {.sources = {NodeId{1}}}));
  EXPECT_EQ(SumCounter(&TransferCounters::relayed_bytes), 0);
}

TEST_P(ChunkFetcherTest, ASecondCallAddsItsSourceToTheRunningFetch) {
  const ObjectDescriptor object = StoreObject({1, 2});
  for (const uint32_t source : {1, 2}) nodes_[source].transfer.SetLinkRate(kFullRate / 2);
  const Future<Outcome> first = StartFetch(kReader, object, {.sources = {NodeId{1}}});
  loop_.RunFor(20ms);
  WaitForSuccess(StartFetch(kReader, object, {.holders = {NodeId{2}}}));
  EXPECT_LT(WaitForSuccess(first), 0.25);
  EXPECT_LE(SumCounter(&TransferCounters::sent_bytes), kFetchedBytes * 105 / 100);
}

TEST_P(ChunkFetcherTest, ACallFailsWithItsOwnSourcesAndTheOtherContinues) {
  const ObjectDescriptor object = StoreObject({1});
  const Future<Outcome> failing = StartFetch(kReader, object, {.holders = {NodeId{2}}});
  WaitForSuccess(StartFetch(kReader, object, {.holders = {NodeId{1}}}));
  EXPECT_EQ(failing.GetValue().status.code(), ErrorCode::kNotFound);
}

TEST_P(ChunkFetcherTest, OnlyDamagedChunksAreFetchedAgain) {
  plane_.corruption_probability = 0.25;
  for (const TrafficClass traffic_class : {TrafficClass::kForeground, TrafficClass::kBackground}) {
    const ObjectDescriptor object = StoreObject({1}, 10 * kFetchedBytes);
    const uint64_t previous_bytes = nodes_[1].transfer.GetCounters().sent_bytes;
    WaitForSuccess(
        StartFetch(kReader, object, {.sources = {NodeId{1}}, .traffic_class = traffic_class}));
    // A chunk needs 4/3 attempts on average.
    EXPECT_LT(nodes_[1].transfer.GetCounters().sent_bytes - previous_bytes, object.size * 3 / 2);
    for (const FetcherNode& node : nodes_) node.store->RemoveCopy(object.id);
  }
}

TEST_P(ChunkFetcherTest, AFetchFailsEarlyIfEveryChunkIsDamaged) {
  plane_.corruption_probability = 1;
  const ObjectDescriptor object = StoreObject({1}, 10 * kFetchedBytes);
  const Future<Outcome> outcome = StartFetch(kReader, object, {.sources = {NodeId{1}}});
  ASSERT_TRUE(loop_.RunUntil([&] { return outcome.IsReady(); }, 600s));
  EXPECT_EQ(outcome.GetValue().status.code(), ErrorCode::kCorruption);
  EXPECT_LT(nodes_[1].transfer.GetCounters().sent_bytes, object.size / 5);
}

TEST_P(ChunkFetcherTest, TheReadsThatWaitForASilentHolderFailTogether) {
  std::vector<ObjectDescriptor> objects(100);
  for (ObjectDescriptor& object : objects) object = StoreObject({1}, 2 * kMinChunkBytes);
  network_.PauseNode(NodeId{1});
  std::vector<Future<Outcome>> outcomes;
  outcomes.reserve(objects.size());
  for (const ObjectDescriptor& object : objects)
    outcomes.push_back(StartFetch(kReader, object, {.holders = {NodeId{1}}}));
  loop_.RunFor(3 * plane_.silence_timeout);
  for (const Future<Outcome>& outcome : outcomes) {
    ASSERT_TRUE(outcome.IsReady());
    EXPECT_EQ(outcome.GetValue().status.code(), ErrorCode::kUnavailable);
  }
}

TEST_P(ChunkFetcherTest, ALongRoundTripDoesNotLimitTheRate) {
  network_.SetLinkDelay(NodeId{1}, NodeId{kReader}, 40ms);
  network_.SetLinkDelay(NodeId{kReader}, NodeId{1}, 40ms);
  const ObjectDescriptor object = StoreObject({1}, 10 * kFetchedBytes);
  EXPECT_LT(WaitForSuccess(StartFetch(kReader, object, {.sources = {NodeId{1}}})), 1.2 * 2);
}

TEST_P(ChunkFetcherTest, ConcurrentBackgroundFetchesFillALinkWithALongRoundTrip) {
  network_.SetLinkDelay(NodeId{1}, NodeId{kReader}, 5ms);
  network_.SetLinkDelay(NodeId{kReader}, NodeId{1}, 5ms);
  std::vector<ObjectDescriptor> objects(5);
  for (ObjectDescriptor& object : objects) object = StoreObject({1}, 2 * kFetchedBytes);
  const FetchOptions options{.traffic_class = TrafficClass::kBackground, .holders = {NodeId{1}}};
  std::vector<Future<Outcome>> outcomes;
  outcomes.reserve(objects.size());
  for (const ObjectDescriptor& object : objects)
    outcomes.push_back(StartFetch(kReader, object, options));
  for (const Future<Outcome>& outcome : outcomes) EXPECT_LT(WaitForSuccess(outcome), 1.2 * 2);
}

TEST_P(ChunkFetcherTest, BackgroundQueuesLittleAtASlowLink) {
  constexpr uint64_t kRate = 25'000'000;
  network_.SetLinkRate(NodeId{kReader}, kRate);
  for (uint32_t holder = 1; holder <= 8; ++holder) {
    network_.SetLinkRate(NodeId{holder}, kRate);
    StartFetch(kReader, StoreObject({holder}),
               {.traffic_class = TrafficClass::kBackground, .holders = {NodeId{holder}}});
  }
  Duration max_delay{};
  while (tasks_.GetTaskCount() > 0) {
    loop_.RunFor(1ms);
    max_delay = std::max(
        max_delay, loop_.GetTimeUntil(network_.ReserveTransmission(NodeId{9}, NodeId{kReader}, 0)));
  }
  EXPECT_LT(ToSeconds(max_delay), 0.016);
}

TEST_P(ChunkFetcherTest, BackgroundTakesWhatTheForegroundLeavesAndYieldsOnAFullLink) {
  const FetchOptions background{.traffic_class = TrafficClass::kBackground, .holders = {NodeId{1}}};
  const uint64_t size = 5 * kFetchedBytes;
  for (const double foreground_share : {0.2, 1.0}) {
    nodes_[kReader].transfer.SetLinkRate(static_cast<uint64_t>(foreground_share * kFullRate));
    const ObjectDescriptor object = StoreObject({1}, size);
    const Future<Outcome> foreground = StartFetch(kReader, object, {.sources = {NodeId{1}}});
    const double background_seconds = WaitForSuccess(StartFetch(2, object, background));
    EXPECT_LT(WaitForSuccess(foreground), 1.15 / foreground_share);
    EXPECT_LT(background_seconds, foreground_share < 1 ? 1.2 / (1 - foreground_share) : 2.1);
  }
}

TEST_P(ChunkFetcherTest, APutThatQueuesAtItsConsumerHoldsNoShareOfItsSource) {
  // Each background reader is as slow as the put, so their rates do not show that there is room.
  const FetchOptions background{.traffic_class = TrafficClass::kBackground, .holders = {NodeId{1}}};
  const ObjectDescriptor model = StoreObject({1});
  const std::vector<uint32_t> readers = {5, 6, 7};
  std::vector<Future<Outcome>> outcomes;
  outcomes.reserve(readers.size());
  for (const uint32_t reader : readers) {
    nodes_[reader].transfer.SetLinkRate(kFullRate / 4);
    outcomes.push_back(StartFetch(reader, model, background));
  }
  EXPECT_LT(RunBurst(burst_), 0.85);
  for (const Future<Outcome>& outcome : outcomes) EXPECT_LT(WaitForSuccess(outcome), 1.5 * 0.8);
}

class RandomChunkFetcherTest : public ChunkFetcherTest {
 protected:
  RandomChunkFetcherTest() { plane_.tunables = DrawTransferTunables(loop_); }

  uint32_t DrawIndex(uint32_t count = kFetcherCount) { return loop_.GenerateRandom() % count; }
};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomChunkFetcherTest, testing::Range(0, 20));

// Paths fail and heal in quick succession, which leaves the detours in any state. Then one direct
// path works, and every other path stays silent or as good as silent.
TEST_P(RandomChunkFetcherTest, FetchProgressesOnceOnePathWorks) {
  constexpr double kMaxSeconds = 8;
  const FetchOptions options{.holders = {NodeId{1}, NodeId{2}}};
  for (int round = 0; round < 30; ++round) {
    const ObjectDescriptor object = StoreObject({1, 2}, (4 + DrawIndex(20)) * kMinChunkBytes);
    for (uint32_t peer = 1; peer < kFetcherCount; ++peer)
      network_.SetPathRate(NodeId{peer}, NodeId{kReader},
                           kFullRate >> (peer < 3 ? 2 : DrawIndex(12)));
    const bool are_relays_silent = DrawIndex(2) == 0;
    Future<Outcome> outcome = StartFetch(kReader, object, options);
    for (uint32_t count = 1 + DrawIndex(6); count > 0; --count) {
      plane_.failed_paths.clear();
      for (uint32_t peer = 1; peer < kFetcherCount; ++peer) {
        if (DrawIndex(3) > 0 || (peer > 2 && are_relays_silent))
          plane_.failed_paths.emplace(NodeId{peer}, NodeId{kReader});
      }
      loop_.RunFor(DrawIndex(500) * 1ms);
    }
    plane_.failed_paths.erase({NodeId{1}, NodeId{kReader}});
    const TimePoint heal_time = loop_.GetTime();
    ASSERT_TRUE(loop_.RunUntil([&] { return outcome.IsReady(); }, 600s)) << round;
    // A fetch may fail with its paths, and its caller then repeats it.
    if (!outcome.GetValue().status.ok()) WaitForSuccess(StartFetch(kReader, object, options));
    EXPECT_LT(ToSeconds(loop_.GetTime() - heal_time), kMaxSeconds) << round;
    for (const FetcherNode& node : nodes_) node.store->RemoveCopy(object.id);
    loop_.RunFor(60s);
  }
}

TEST_P(RandomChunkFetcherTest, EveryFetchEndsAndTheSuccessfulOnesAreIntact) {
  plane_.corruption_probability = 0.005;
  plane_.loss_probability = 0.01;
  std::vector<Future<Outcome>> outcomes;
  for (int i = 0; i < 40; ++i) {
    const uint32_t reader = DrawIndex();
    const uint32_t first = (reader + 1 + DrawIndex(5)) % kFetcherCount;
    const uint32_t second = (first + 1 + DrawIndex(5)) % kFetcherCount;
    const ObjectDescriptor object =
        StoreObject({first, second}, kMinChunkBytes + DrawIndex(kFetchedBytes));
    network_.SetPathRate(NodeId{first}, NodeId{reader}, kFullRate >> DrawIndex(8));
    network_.SetPathRate(NodeId{second}, NodeId{reader}, kFullRate >> DrawIndex(8));
    if (DrawIndex(4) == 0) network_.BlockLink(NodeId{second}, NodeId{reader});
    if (DrawIndex(8) == 0) network_.HealPartitions();
    FetchOptions options{.traffic_class = static_cast<TrafficClass>(DrawIndex(6) % 4 % 3)};
    (DrawIndex(2) == 0 ? options.sources : options.holders) = {NodeId{first}, NodeId{second}};
    outcomes.push_back(StartFetch(reader, object, options));
    const NodeId paused_node{DrawIndex()};
    network_.PauseNode(paused_node);
    {
      TaskGroup cancelled_fetch;
      cancelled_fetch.Spawn(ResolveFuture(
          FetchObject(reader, object, {.holders = {NodeId{second}}}), Future<Outcome>(loop_)));
      loop_.RunFor(DrawIndex(600) * 1ms);
    }
    network_.ResumeNode(paused_node);
  }
  loop_.RunFor(300s);
  size_t success_count = 0;
  for (const Future<Outcome>& outcome : outcomes) {
    ASSERT_TRUE(outcome.IsReady());
    success_count += outcome.GetValue().status.ok() ? 1 : 0;
  }
  EXPECT_GT(success_count, outcomes.size() / 2);
}

}  // namespace
}  // namespace rostrum
