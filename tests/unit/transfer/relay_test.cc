#include "transfer/relay/relay.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/checksum.h"
#include "support/simulated_disk.h"
#include "support/simulated_transfer.h"
#include "support/test_objects.h"
#include "transfer/relay/piece_layout.h"
#include "transfer/relay/reader_tracker.h"

namespace rostrum {
namespace {

constexpr uint64_t kObjectSize = 4 * kMiB;
constexpr Duration kTransferTime = std::chrono::seconds(4);
constexpr uint64_t kLinkRate = kMiB;
constexpr uint32_t kHolderCount = 2;
constexpr uint32_t kNodeCount = kHolderCount + 16;
constexpr NodeId kTracker{1000};

struct RelayNode {
  RelayNode(SimulatedBulkPlane& plane, NodeId node, bool is_striped)
      : rpc(plane.network.GetRpc(node, Plane::kData)),
        store(*Store::Open(rpc.loop(), {.ram_bytes = 16 * kMiB}, disk.Open(rpc.loop()))),
        transfer(plane, rpc, *store),
        relay(is_striped ? CreateStripedRelay(rpc, transfer, {})
                         : CreateSwarmRelay(rpc, *store, transfer, {})) {
    transfer.SetLinkRate(kLinkRate);
  }

  Rpc& rpc;
  SimulatedDisk disk;
  std::unique_ptr<Store> store;
  SimulatedTransfer transfer;
  std::unique_ptr<Relay> relay;
  std::optional<Status> outcome;
  TaskGroup task;
};

// Nodes 0 and 1 hold the object. All times are simulated.
class RelayFixture : public testing::Test {
 protected:
  explicit RelayFixture(bool is_striped = false) {
    object_.chunk_size = kMinChunkBytes;
    for (uint32_t i = 0; i < kNodeCount; ++i) nodes_.emplace_back(plane_, NodeId{i}, is_striped);
    for (uint32_t i = 0; i < kHolderCount; ++i) {
      EXPECT_TRUE(
          loop_.RunTask(StoreTestObject(loop_, *nodes_[i].store, object_, CopyPurpose::kPut)).ok());
    }
  }

  Task<> ReadObject(RelayNode& node) {
    const auto copy = co_await node.store->CreateCopy(object_, CopyPurpose::kRead, kNoDeadline);
    const auto register_reader = [this, &node](uint32_t sample_size) {
      const RegisterReaderRequest request{object_.id, node.rpc.local_node(), sample_size};
      return node.rpc.Call(kTracker, request, loop_.MakeDeadline(plane_.silence_timeout / 2));
    };
    const RelaySources sources{{NodeId{0}, NodeId{1}}, register_reader};
    node.outcome = co_await node.relay->Fetch(*copy, sources);
    EXPECT_EQ(node.outcome->ok(), (*copy)->GetChecksum() == checksum_);
    if (!node.outcome->ok()) node.store->RemoveCopy(object_.id);
  }

  void StartReaders(Duration interval = {}) {
    for (uint32_t i = kHolderCount; i < kNodeCount; ++i) {
      nodes_[i].task.Spawn(ReadObject(nodes_[i]));
      loop_.RunFor(interval);
    }
  }

  // Returns the number of readers whose fetch has not ended with `code` after `duration`.
  size_t RunAndCountOthers(Duration duration, ErrorCode code = ErrorCode::kOk) {
    loop_.RunFor(duration);
    return std::count_if(nodes_.begin() + kHolderCount, nodes_.end(), [&](const RelayNode& node) {
      return !node.outcome || node.outcome->code() != code;
    });
  }

  void ExpectHoldersSentAtMostTwoCopies() {
    for (uint32_t i = 0; i < kHolderCount; ++i) {
      EXPECT_LE(nodes_[i].transfer.GetCounters().sent_bytes, 2 * kObjectSize);
    }
  }

  SimulatedLoop loop_;
  SimulatedNetwork network_{loop_};
  SimulatedBulkPlane plane_{network_};
  ReaderTracker tracker_{network_.GetRpc(kTracker, Plane::kData), std::chrono::seconds(8)};
  ObjectDescriptor object_ = MakeTestObject(1, kObjectSize);
  const uint64_t checksum_ = ComputeChecksum(MakeTestContents(object_));
  std::deque<RelayNode> nodes_;
};

class RelayTest : public testing::WithParamInterface<bool>, public RelayFixture {
 protected:
  RelayTest() : RelayFixture(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(Designs, RelayTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Striped" : "Swarm"; });

TEST_P(RelayTest, ReadersSupplyEachOther) {
  StartReaders();
  EXPECT_EQ(RunAndCountOthers(kTransferTime * 3 / 2), 0);
  ExpectHoldersSentAtMostTwoCopies();
}

TEST_P(RelayTest, SurvivesAFrozenHolderAndFailedRelays) {
  StartReaders();
  loop_.RunFor(kTransferTime / 3);
  network_.PauseNode(NodeId{0});
  network_.PauseNode(NodeId{2});
  network_.RemoveNode(NodeId{3});
  EXPECT_EQ(RunAndCountOthers(4 * kTransferTime), 2);
  network_.ResumeNode(NodeId{2});
  EXPECT_EQ(RunAndCountOthers(2 * kTransferTime), 1);
}

TEST_P(RelayTest, FinishesWithoutATracker) {
  network_.PauseNode(kTracker);
  StartReaders();
  EXPECT_EQ(RunAndCountOthers(kNodeCount * kTransferTime), 0);
}

TEST_P(RelayTest, FailsWhenBothHoldersFailEarly) {
  StartReaders();
  loop_.RunFor(kTransferTime / 4);
  network_.PauseNode(NodeId{0});
  network_.RemoveNode(NodeId{1});
  EXPECT_EQ(RunAndCountOthers(2 * kTransferTime, ErrorCode::kUnavailable), 0);
}

using SwarmRelayTest = RelayFixture;

TEST_F(SwarmRelayTest, SlowReadersDoNotDelayTheOthers) {
  for (const uint32_t i : {2, 3}) nodes_[i].transfer.SetLinkRate(kLinkRate / 10);
  StartReaders();
  EXPECT_EQ(RunAndCountOthers(2 * kTransferTime), 2);
  EXPECT_EQ(RunAndCountOthers(11 * kTransferTime), 0);
  ExpectHoldersSentAtMostTwoCopies();
}

TEST_F(SwarmRelayTest, FinishesWhenTheHoldersBecomeMuchSlowerThanTheRelays) {
  StartReaders();
  loop_.RunFor(kTransferTime / 4);
  for (uint32_t i = 0; i < kHolderCount; ++i) nodes_[i].transfer.SetLinkRate(kLinkRate / 10);
  EXPECT_EQ(RunAndCountOthers(10 * kTransferTime), 0);
}

TEST_F(SwarmRelayTest, ReadersDoNotConvergeOnTheHoldersWithoutATracker) {
  network_.PauseNode(kTracker);
  StartReaders();
  EXPECT_EQ(RunAndCountOthers(2 * kTransferTime), 0);
  ExpectHoldersSentAtMostTwoCopies();
}

TEST_F(SwarmRelayTest, ReadersKeepTheirPiecesWhileBothHoldersStall) {
  StartReaders();
  loop_.RunFor(kTransferTime / 4);
  for (uint32_t i = 0; i < kHolderCount; ++i) network_.PauseNode(NodeId{i});
  loop_.RunFor(6 * plane_.silence_timeout);
  for (uint32_t i = 0; i < kHolderCount; ++i) network_.ResumeNode(NodeId{i});
  EXPECT_EQ(RunAndCountOthers(2 * kTransferTime), 0);
}

TEST_F(SwarmRelayTest, LateReadersUseTheEarlierOnes) {
  StartReaders(kTransferTime / 4);
  EXPECT_EQ(RunAndCountOthers(kTransferTime), 0);
  ExpectHoldersSentAtMostTwoCopies();
}

TEST_F(SwarmRelayTest, FinishesAfterTheHoldersDropTheVersion) {
  StartReaders();
  loop_.RunFor(kTransferTime / 8);
  const std::weak_ptr<Copy> replica = nodes_[0].store->FindCopy(object_.id);
  for (uint32_t i = 0; i < kHolderCount; ++i) nodes_[i].store->RemoveCopy(object_.id);
  EXPECT_EQ(RunAndCountOthers(3 * kTransferTime), 0);
  EXPECT_TRUE(replica.expired());
}

TEST_F(SwarmRelayTest, ToleratesLostMessagesAndCorruptChunks) {
  network_.SetConditions({.loss_probability = 0.03, .duplication_probability = 0.03});
  plane_.corruption_probability = 0.02;
  StartReaders();
  EXPECT_EQ(RunAndCountOthers(10 * kTransferTime), 0);
}

// One piece at a time from each holder would need 64 round trips. The bytes need 1 s.
class DistantReaderTest : public RelayFixture {
 protected:
  static constexpr Duration kRoundTripTime = std::chrono::milliseconds(200);

  DistantReaderTest() {
    for (uint32_t i = 0; i < kHolderCount; ++i)
      network_.SetLinkDelay(NodeId{i}, reader_.rpc.local_node(), kRoundTripTime);
    for (RelayNode& node : nodes_) node.transfer.SetLinkRate(4 * kLinkRate);
  }

  double MeasureReadSeconds() {
    const TimePoint start_time = loop_.GetTime();
    reader_.task.Spawn(ReadObject(reader_));
    EXPECT_TRUE(loop_.RunUntil([&] { return reader_.outcome.has_value(); }, 10 * kTransferTime));
    EXPECT_TRUE(reader_.outcome && reader_.outcome->ok());
    return ToSeconds(loop_.GetTime() - start_time);
  }

  RelayNode& reader_ = nodes_[kHolderCount];
};

TEST_F(DistantReaderTest, ReadsFromTheHoldersIfTheTrackerIsSilent) {
  network_.PauseNode(kTracker);
  EXPECT_LT(MeasureReadSeconds(), 1 + 7 * ToSeconds(kRoundTripTime));
}

TEST_F(DistantReaderTest, ReadsFromTheHoldersIfTheOtherReadersHaveLeft) {
  for (uint32_t i = kHolderCount + 1; i < kHolderCount + 3; ++i) {
    const RegisterReaderRequest request{object_.id, NodeId{i}};
    ASSERT_TRUE(loop_.RunTask(nodes_[i].rpc.Call(kTracker, request, kNoDeadline)).ok());
  }
  EXPECT_LT(MeasureReadSeconds(), 1 + 6 * ToSeconds(kRoundTripTime));
}

// The parameter is the index of the holder that the test impairs.
class SingleReaderTest : public testing::WithParamInterface<uint32_t>, public RelayFixture {
 protected:
  bool IsReadWithin(Duration duration) {
    RelayNode& reader = nodes_[kHolderCount];
    reader.task.Spawn(ReadObject(reader));
    loop_.RunFor(duration);
    return reader.outcome && reader.outcome->ok();
  }
};

INSTANTIATE_TEST_SUITE_P(Holders, SingleReaderTest, testing::Range(0U, kHolderCount));

TEST_P(SingleReaderTest, AddsTheRatesOfTheHolders) {
  nodes_[kHolderCount].transfer.SetLinkRate(10 * kLinkRate);
  nodes_[GetParam()].transfer.SetLinkRate(3 * kLinkRate);
  EXPECT_TRUE(IsReadWithin(kTransferTime / 4 * 11 / 10));
}

TEST_P(SingleReaderTest, DoesNotWaitForTheLastChunkOfASlowHolder) {
  nodes_[GetParam()].transfer.SetLinkRate(kLinkRate / 1000);
  EXPECT_TRUE(IsReadWithin(kTransferTime * 11 / 10));
}

TEST_P(SingleReaderTest, FetchesTheChunksOfAFrozenHolderFromTheOther) {
  network_.PauseNode(NodeId{GetParam()});
  EXPECT_TRUE(IsReadWithin(kTransferTime * 11 / 10));
}

TEST(PieceLayoutTest, PiecesPartitionTheChunksOfALargeObject) {
  const ObjectDescriptor object{.size = 2 * kGiB + 1, .chunk_size = kMiB};
  const PieceLayout layout(object);
  EXPECT_LE(layout.GetPieceCount(), PieceLayout::kMaxPieceCount);
  uint32_t expected_index = 0;
  for (PieceIndex piece = 0; piece < layout.GetPieceCount(); ++piece) {
    for (const uint32_t index : layout.ListChunks(piece)) ASSERT_EQ(index, expected_index++);
  }
  EXPECT_EQ(expected_index, object.GetChunkCount());
}

}  // namespace
}  // namespace rostrum
