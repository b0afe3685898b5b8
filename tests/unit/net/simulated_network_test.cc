#include "support/simulated_network.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "unit/net/test_messages.h"

namespace rostrum {
namespace {

using std::chrono::seconds;

constexpr NodeId kClient{1};
constexpr NodeId kServer{2};

class SimulatedNetworkTest : public testing::Test {
 protected:
  SimulatedNetworkTest() { StartServer(); }

  void StartServer() {
    handlers_.emplace(network_.GetRpc(kServer, Plane::kData).dispatcher());
    handlers_->Register<EchoRequest>([this](const EchoRequest& request) {
      ++request_count_;
      return request.text;
    });
    handlers_->Register<SequenceNotice>(
        [this](SequenceNotice notice) { sequences_.push_back(notice.sequence); });
  }

  Result<std::string> CallServer() {
    const EchoRequest request{"text"};
    return loop_.RunTask(client_.Call(kServer, request, loop_.MakeDeadline(seconds(1))));
  }

  void SendNotices(uint32_t count) {
    for (uint32_t i = 0; i < count; ++i) client_.Send(kServer, SequenceNotice{i});
    loop_.RunFor(seconds(1));
  }

  SimulatedLoop loop_;
  SimulatedNetwork network_{loop_};
  Rpc& client_ = network_.GetRpc(kClient, Plane::kControl);
  int request_count_ = 0;
  std::vector<uint32_t> sequences_;
  std::optional<RpcHandlers> handlers_;
};

TEST_F(SimulatedNetworkTest, DeliversInOrderByDefault) {
  SendNotices(100);
  EXPECT_EQ(sequences_.size(), 100);
  EXPECT_TRUE(std::is_sorted(sequences_.begin(), sequences_.end()));
}

TEST_F(SimulatedNetworkTest, LosesAndReordersMessages) {
  network_.SetConditions({.loss_probability = 0.5, .reordering_probability = 0.5});
  SendNotices(1000);
  EXPECT_NEAR(sequences_.size(), 500, 100);
  EXPECT_FALSE(std::is_sorted(sequences_.begin(), sequences_.end()));
}

TEST_F(SimulatedNetworkTest, TheSlowestOfBothLinksAndThePathLimitsATransmission) {
  network_.SetLinkRate(kServer, 1000);
  network_.SetPathRate(kClient, kServer, 100);
  EXPECT_EQ(network_.ReserveTransmission(kClient, kServer, 1000), loop_.MakeDeadline(seconds(10)));
  EXPECT_EQ(network_.ReserveTransmission(NodeId{3}, kServer, 1000), loop_.MakeDeadline(seconds(2)));
  EXPECT_EQ(network_.ReserveTransmission(kServer, kClient, 1000), loop_.MakeDeadline(seconds(1)));
}

TEST_F(SimulatedNetworkTest, OneWayPartitionDropsOnlyTheReply) {
  network_.BlockLink(kServer, kClient);
  EXPECT_EQ(CallServer().code(), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(request_count_, 1);
  network_.HealPartitions();
  EXPECT_EQ(*CallServer(), "text");
}

TEST_F(SimulatedNetworkTest, RemovedNodeRefusesCallsUntilItRestarts) {
  network_.RemoveNode(kServer);
  EXPECT_EQ(CallServer().code(), ErrorCode::kUnavailable);
  StartServer();
  EXPECT_EQ(*CallServer(), "text");
}

TEST_F(SimulatedNetworkTest, PausedNodeHandlesItsMessagesAfterResuming) {
  network_.PauseNode(kServer);
  SendNotices(3);
  EXPECT_TRUE(sequences_.empty());
  network_.ResumeNode(kServer);
  loop_.RunFor(seconds(1));
  EXPECT_EQ(sequences_, (std::vector<uint32_t>{0, 1, 2}));
}

}  // namespace
}  // namespace rostrum
