#include <gtest/gtest.h>

#include "support/shard_state_driver.h"

namespace rostrum {
namespace {

// Node 2 is alone in its rack.
class RackSurplusTest : public testing::Test, public ShardStateDriver {
 protected:
  RackSurplusTest() {
    for (auto& [node, entry] : map.nodes) entry.contact.rack = node == NodeId{2} ? "b" : "a";
    PublishMap();
  }
};

TEST_F(RackSurplusTest, OfferFromAnotherRackReplacesAReplicaThatSharesItsRack) {
  const CommitRequest put = PutVersion("a");
  EXPECT_EQ(OfferReplica(put, MakeClaim(2)), 1);
  EXPECT_EQ(ListHolders("a"), (std::vector<uint64_t>{0, 2}));
  EXPECT_EQ(OfferReplica(put, MakeClaim(3)), std::nullopt);
  EXPECT_EQ(ListHolders("a"), (std::vector<uint64_t>{0, 2}));
}

TEST_F(RackSurplusTest, MoveReplacesTheReplicaThatItNames) {
  const CommitRequest put = MakeCommit("a", {0, 2});
  ASSERT_TRUE(Apply(put).ok());
  EXPECT_EQ(OfferReplica(put, MakeClaim(3), put.claims[1].id), 1);
  EXPECT_EQ(ListHolders("a"), (std::vector<uint64_t>{0, 3}));
}

TEST_F(RackSurplusTest, EntryOfRelease4DropsTheNewestReplica) {
  rules = ShardRules::kRelease4;
  EXPECT_EQ(OfferReplica(PutVersion("a"), MakeClaim(2)), std::nullopt);
  EXPECT_EQ(ListHolders("a"), (std::vector<uint64_t>{0, 1}));
}

}  // namespace
}  // namespace rostrum
