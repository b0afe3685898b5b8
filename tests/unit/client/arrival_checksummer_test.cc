#include "unit/client/client_fixture.h"

namespace rostrum {
namespace {

// The node shows the subscriber zeros as the first chunks of the next version, so the verification
// of that version fails exactly if it uses the early checksums.
class ArrivalChecksummerTest : public ClientFixture {
 protected:
  // Returns the number of corruption reports. The fake node's deliveries have allocation 0.
  uint32_t DeliverAfterArrivalOfZeros(uint64_t arrival_allocation) {
    const Bytes data = MakeRandomBytes(session::kMinArrivalBytes);
    Subscription subscription = *client_.Subscribe({"name"}, {.copy = false});
    EXPECT_TRUE(client_.Put("name", data).ok());
    EXPECT_EQ(subscription.Poll()->value().version, 1);

    node_->Access([&](FakeNode::State& state) {
      const Extent unused_extent{48 * kMiB, data.size()};
      state.arrival = {state.versions.at(0).object,
                       session::SharedLocation{{}, {unused_extent}, arrival_allocation}, 5};
    });
    EXPECT_TRUE(WaitUntil([&] {
      EXPECT_EQ(*subscription.Poll({std::chrono::milliseconds(20)}), std::nullopt);
      return !node_->GetState().arrival && node_->GetPinCount() == 0;
    }));

    EXPECT_TRUE(client_.Put("name", data).ok());
    EXPECT_TRUE(std::ranges::equal(subscription.Poll()->value().object.value().bytes, data));
    return node_->GetState().corruption_report_count;
  }
};

TEST_F(ArrivalChecksummerTest, EarlyChecksumsAreComparedWithTheRecord) {
  EXPECT_EQ(DeliverAfterArrivalOfZeros(0), 1);
}

TEST_F(ArrivalChecksummerTest, ChecksumsOfAnotherAllocationAreDiscarded) {
  EXPECT_EQ(DeliverAfterArrivalOfZeros(7), 0);
}

}  // namespace
}  // namespace rostrum
