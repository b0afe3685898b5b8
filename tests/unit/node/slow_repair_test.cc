// Repair over links of unequal rates, with whole nodes in simulated time.
#include <gtest/gtest.h>

#include "support/simulated_session.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kRepairedObjectBytes = 2 * kMiB;
constexpr uint64_t kLinkBytesPerSecond = kRepairedObjectBytes;
constexpr Duration kRepairTimeout = 60s;

// The parameter is the seed. Each node is in its own rack.
class SlowRepairTest : public testing::TestWithParam<int> {
 protected:
  static constexpr size_t kNodeCount = 12;
  static constexpr size_t kSource = 0;
  static constexpr size_t kVictim = 1;
  static constexpr uint64_t kVersionCount = 8;

  // Every version has its replicas on kSource and kVictim.
  void SetUp() override {
    ASSERT_TRUE(space_.Initialize().ok());
    SimulatedSession consumer(loop_, space_.hosts()[kVictim]);
    session_.emplace(loop_, space_.hosts()[kSource]);
    ASSERT_TRUE(loop_.RunTask(consumer.SendHello()).ok());
    ASSERT_TRUE(loop_.RunTask(session_->SendHello()).ok());
    const session::SubscribeRequest request{
        .subscription = SubscriptionId{1}, .patterns = {"snapshot/*"}, .timeout = kRepairTimeout};
    ASSERT_TRUE(loop_.RunTask(consumer.Call(request, kRepairTimeout)).ok());
    for (uint64_t number = 1; number <= kVersionCount; ++number) {
      const session::BeginPutRequest begin{
          {PutId{ClientId{1}, number}, "snapshot/0", kRepairedObjectBytes}, kRepairTimeout};
      const session::CommitPutRequest commit = loop_.RunTask(session_->WriteObject(begin));
      ASSERT_EQ(
          loop_.RunTask(session_->Call(commit, kRepairTimeout))->info.value().replicas.back().node,
          "n1");
    }
    for (size_t index = 0; index < kNodeCount; ++index)
      GetTransfer(index).SetLinkRate(kLinkBytesPerSecond);
  }

  SimulatedTransfer& GetTransfer(size_t index) { return *space_.hosts()[index].process->transfer; }

  uint64_t CountUnderProtected() {
    const session::StatusRequest request{.timeout = 1s};
    return loop_.RunTask(session_->Call(request, kRepairTimeout))
        ->streams.at("snapshot")
        .under_protected_count;
  }

  void StartRepair() {
    space_.CrashNode(space_.hosts()[kVictim]);
    const ClusterView& view = space_.hosts()[kSource].process->node->view();
    const NodeId victim = space_.hosts()[kVictim].id;
    ASSERT_TRUE(loop_.RunUntil(
        [&] { return view.map().FindNode(victim)->state == NodeState::kDead; }, kRepairTimeout));
    start_time_ = loop_.GetTime();
    loop_.RunFor(500ms);
  }

  // Returns the simulated seconds since the repair started.
  double WaitUntilUnderProtected(uint64_t max_count) {
    while (CountUnderProtected() > max_count && !loop_.HasPassed(start_time_ + 300s))
      loop_.RunFor(100ms);
    return ToSeconds(loop_.GetTime() - start_time_);
  }

  uint64_t CountStoredBytes() {
    uint64_t byte_count = 0;
    for (const SimulatedHost& host : space_.hosts()) {
      if (host.process) byte_count += host.process->store->GetUsage().ram_used_bytes;
    }
    return byte_count;
  }

  SimulatedLoop loop_{static_cast<uint64_t>(GetParam())};
  SimulatedSpace space_{loop_,
                        {.node_count = kNodeCount,
                         .rack_count = kNodeCount,
                         .store = {.ram_bytes = 128 * kMiB, .disk_bytes = 256 * kMiB}}};
  std::optional<SimulatedSession> session_;
  TimePoint start_time_;
};

TEST_P(SlowRepairTest, SlowTargetsAreReplacedAndKeepNoCopy) {
  for (const size_t index : {2, 3}) GetTransfer(index).SetLinkRate(kLinkBytesPerSecond / 20);
  StartRepair();
  // The source's link needs 8 s, and one transfer to a slow target 20 s.
  EXPECT_LT(WaitUntilUnderProtected(0), 20);
  loop_.RunFor(100ms);
  EXPECT_EQ(CountStoredBytes(), 2 * kVersionCount * kRepairedObjectBytes);
}

TEST_P(SlowRepairTest, HedgesCostLittleIfTheSourceIsSlow) {
  StartRepair();
  const double fast_seconds = WaitUntilUnderProtected(kVersionCount - 1);
  const uint64_t remaining_bytes =
      2 * kVersionCount * kRepairedObjectBytes - GetTransfer(kSource).GetCounters().sent_bytes;
  constexpr uint64_t kSlowBytesPerSecond = kLinkBytesPerSecond / 4;
  GetTransfer(kSource).SetLinkRate(kSlowBytesPerSecond);
  const double min_seconds = static_cast<double>(remaining_bytes) / kSlowBytesPerSecond;
  EXPECT_LT(WaitUntilUnderProtected(0) - fast_seconds, 1.15 * min_seconds);
}

TEST_P(SlowRepairTest, StatusThatShowsADeathCountsItsVersions) {
  space_.CrashNode(space_.hosts()[kVictim]);
  while (true) {
    const Result<SpaceStatus> status =
        loop_.RunTask(session_->Call(session::StatusRequest{kRepairTimeout}, kRepairTimeout));
    ASSERT_TRUE(status.ok());
    if (status->nodes[kVictim].entry.state != NodeState::kDead) continue;
    EXPECT_EQ(status->survivable_failures, 0);
    EXPECT_GT(status->streams.at("snapshot").under_protected_count, 0);
    break;
  }
}

// Seed 8 started two hedges at once.
INSTANTIATE_TEST_SUITE_P(Seeds, SlowRepairTest, testing::Values(0, 1, 2, 8));

}  // namespace
}  // namespace rostrum
