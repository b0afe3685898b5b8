#include "replica_fixture.h"

namespace rostrum {
namespace {

using std::chrono::seconds;

// The first node's filesystem is full, and its RAM holds one replica more than
// Watermark::kOverflow.
class ReplicaOverflowTest : public ReplicaFixture {
 protected:
  static constexpr Version kVersionCount = 6;

  ReplicaOverflowTest() {
    GetDisk(kFirst).conditions.filesystem_bytes = 0;
    for (Version version = 1; version <= kVersionCount; ++version) {
      CommitVersion(kFirst, MakeTestObject(version, kMiB));
      records_[version].replicas.push_back({.node = kSecond});
    }
  }
};

TEST_F(ReplicaOverflowTest, MovesToAnUncoveredDomainAndKeepsItsCopyUntilTheDrop) {
  loop_.RunFor(seconds(2));
  ASSERT_EQ(offers_.size(), 1);
  const VersionRecord& record = records_.at(offers_[0].object.counter);
  EXPECT_EQ(offers_[0].claim.id.node, kThird);
  EXPECT_EQ(offers_[0].replaces, record.replicas[0]);
  EXPECT_NE(FindCopy(kFirst, record.object), nullptr);

  ASSERT_TRUE(Call(kFirst, DropReplicasRequest{{{record.object.id, record.replicas[0]}}}).ok());
  loop_.RunFor(seconds(60));
  EXPECT_EQ(offers_.size(), 1);
}

TEST_F(ReplicaOverflowTest, MovesARetiredInputThatLineagePins) {
  are_versions_detached_ = true;
  loop_.RunFor(seconds(2));
  EXPECT_EQ(offers_.size(), 1);
}

TEST_F(ReplicaOverflowTest, AsksOnceAboutARetiredVersionWhoseDropIsDelayed) {
  records_.clear();
  loop_.RunFor(seconds(10));
  EXPECT_LT(network_.GetMessageCount(), 4 * kVersionCount);
}

TEST_F(ReplicaOverflowTest, BacksOffWhileTheOnlyTargetIsAsFull) {
  GetDisk(kThird).conditions.filesystem_bytes = 0;
  const ObjectDescriptor filler = MakeTestObject(kVersionCount + 1, 5 * kMiB);
  const ReplicaId filler_replica = CommitVersion(kThird, filler).replicas[0];
  loop_.RunFor(seconds(60));
  EXPECT_TRUE(offers_.empty());
  constexpr int kMessagesPerAttempt = 8;  // Calls to the shard and to three nodes.
  EXPECT_LT(network_.GetMessageCount(), 40 * kMessagesPerAttempt);

  ASSERT_TRUE(Call(kThird, DropReplicasRequest{{{filler.id, filler_replica}}}).ok());
  loop_.RunFor(seconds(3));
  EXPECT_EQ(offers_.size(), 1);
}

}  // namespace
}  // namespace rostrum
