#include "store_fixture.h"

namespace rostrum {
namespace {

constexpr uint64_t kObjectSize = 256 * kKiB;

// The store is one of four equal nodes. Its limit is 128 objects, of which one stream may fill 113.
class UsageFloorTest : public StoreFixture {
 protected:
  // An average node would hold `mean_count` objects. Returns whether the store keeps the demand.
  bool SetDemand(uint64_t mean_count, uint64_t missing_count = 0, bool is_complete = true) {
    return store_->SetSpaceDemand(
        {.streams = {{"stream", {4 * mean_count, missing_count, kObjectSize}}},
         .byte_fraction = 0.25,
         .disk_fraction = 0.25,
         .copy_count_fraction = 0.25,
         .is_complete = is_complete,
         .request_update = [this] { ++request_count_; }});
  }

  bool Admits(CopyPurpose purpose, const std::string& name = "stream/0") {
    return store_->HasCapacityFor(MakeTestObject(0, kObjectSize, name), purpose);
  }

  size_t FillStore(CopyPurpose purpose) {
    size_t count = 0;
    while (PutObject(kObjectSize, "stream/0", purpose).ok()) ++count;
    return count;
  }

  size_t request_count_ = 0;
};

TEST_F(UsageFloorTest, EmptyNodeTakesOnlyItsPartOfWhatTheSpaceHasFree) {
  ASSERT_TRUE(SetDemand(100));
  EXPECT_EQ(FillStore(CopyPurpose::kPut), 13);
  EXPECT_GT(request_count_, 0);
  EXPECT_THAT(store_->GetUsage().limits, testing::Contains(testing::HasSubstr("has joined")));
  ASSERT_TRUE(SetDemand(90));
  EXPECT_EQ(FillStore(CopyPurpose::kPut), 23);
}

TEST_F(UsageFloorTest, EmptyNodeOfAFullSpaceTakesOnlyWhatRestoresOrDrainsIt) {
  ASSERT_TRUE(SetDemand(114));
  for (const CopyPurpose purpose : {CopyPurpose::kPut, CopyPurpose::kDelivery,
                                    CopyPurpose::kOverflow, CopyPurpose::kRebalancing}) {
    EXPECT_FALSE(Admits(purpose));
  }
  for (const CopyPurpose purpose :
       {CopyPurpose::kRepair, CopyPurpose::kExcess, CopyPurpose::kLaggingPut}) {
    EXPECT_TRUE(Admits(purpose));
  }
  EXPECT_TRUE(Admits(CopyPurpose::kPut, "output/0"));
}

TEST_F(UsageFloorTest, FewPutsPrecedeTheFirstDemand) {
  store_->ExpectSpaceDemand();
  EXPECT_EQ(FillStore(CopyPurpose::kPut), 9);
  EXPECT_TRUE(Admits(CopyPurpose::kRepair));
  EXPECT_FALSE(SetDemand(5));
  EXPECT_TRUE(Admits(CopyPurpose::kPut));
}

TEST_F(UsageFloorTest, RebalancingFillsANodeOfASpaceThatIsNotFull) {
  ASSERT_TRUE(SetDemand(105));
  EXPECT_EQ(FillStore(CopyPurpose::kRebalancing), 96);
}

TEST_F(UsageFloorTest, CommittedPutsRenewNothingWhileRepairsAreMissing) {
  ASSERT_TRUE(SetDemand(60, /*missing_count=*/60));
  EXPECT_EQ(FillStore(CopyPurpose::kPut), 53);
  ASSERT_TRUE(SetDemand(86, /*missing_count=*/60));
  EXPECT_FALSE(Admits(CopyPurpose::kPut));
  ASSERT_TRUE(SetDemand(86));
  EXPECT_TRUE(Admits(CopyPurpose::kPut));
}

TEST_F(UsageFloorTest, NewDiskDoesNotRenewTheReserveOfLaggingNames) {
  ASSERT_TRUE(SetDemand(121));
  EXPECT_FALSE(Admits(CopyPurpose::kLaggingPut));
  EXPECT_TRUE(Admits(CopyPurpose::kPut, "output/0"));
}

TEST_F(UsageFloorTest, FailureOfOtherNodesLeavesTheReserve) {
  ASSERT_TRUE(SetDemand(114));
  ASSERT_TRUE(SetDemand(152));
  EXPECT_FALSE(Admits(CopyPurpose::kPut));
  EXPECT_TRUE(Admits(CopyPurpose::kLaggingPut));
  EXPECT_TRUE(Admits(CopyPurpose::kPut, "output/0"));
}

TEST_F(UsageFloorTest, FloorEndsOnceTheSpaceIsProtectedAndAtMostHalfFull) {
  EXPECT_TRUE(SetDemand(65));
  EXPECT_TRUE(SetDemand(10, /*missing_count=*/1));
  EXPECT_TRUE(SetDemand(10, /*missing_count=*/0, /*is_complete=*/false));
  EXPECT_FALSE(SetDemand(64));
  EXPECT_EQ(FillStore(CopyPurpose::kPut), 113);
  EXPECT_EQ(request_count_, 0);
}

}  // namespace
}  // namespace rostrum
