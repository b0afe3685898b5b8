#include "node/put/put_plan.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/bytes.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using enum PutAction::Kind;

class PutPlanTest : public testing::Test {
 protected:
  TargetState& AddTarget(TargetPhase phase, uint64_t received_bytes = 0) {
    const auto index = static_cast<uint32_t>(state_.targets.size() + 2);
    return state_.targets.emplace_back(TargetState{.node = NodeId{index},
                                                   .domain = DomainId{index},
                                                   .phase = phase,
                                                   .received_bytes = received_bytes});
  }

  auto ListActions() const { return PlanTargets(state_, rates_, now_).actions; }

  const TimePoint now_ = TimePoint() + 100s;
  PutRates rates_{.measurement_interval = 800ms};
  PutState state_{.size = 100 * kMiB,
                  .chunk_size = kMiB,
                  .replica_count = 2,
                  .has_local_copy = true,
                  .local_domain = DomainId{1},
                  .entry_node = NodeId{1}};
};

TEST_F(PutPlanTest, AddsTargetsOneAfterAnother) {
  state_.replica_count = 3;
  EXPECT_THAT(ListActions(), ElementsAre(PutAction{kAddTarget}));
  TargetState& first = AddTarget(TargetPhase::kReserving);
  EXPECT_THAT(ListActions(), IsEmpty());
  first.phase = TargetPhase::kReceiving;
  EXPECT_THAT(ListActions(), ElementsAre(PutAction{kAddTarget}));
}

TEST_F(PutPlanTest, HedgesAStalledTarget) {
  TargetState& target = AddTarget(TargetPhase::kReceiving);
  target.stall_time = now_ + 1ms;
  EXPECT_EQ(PlanTargets(state_, rates_, now_).expiry_time, target.stall_time);
  target.stall_time = now_;
  EXPECT_THAT(ListActions(), ElementsAre(PutAction{kAddTarget}));
}

TEST_F(PutPlanTest, CancelsTheLessAdvancedOfTwoTargets) {
  AddTarget(TargetPhase::kReceiving, 20 * kMiB);
  AddTarget(TargetPhase::kReceiving, 10 * kMiB);
  EXPECT_THAT(ListActions(), ElementsAre(PutAction{kCancelTarget, NodeId{3}}));
}

TEST_F(PutPlanTest, RacesASlowTargetAtTheEndOfAnInterval) {
  AddTarget(TargetPhase::kReceiving, kMiB).interval_bytes = kMiB;
  state_.could_receive = true;
  state_.interval_end_time = now_;
  EXPECT_THAT(ListActions(),
              ElementsAre(PutAction{kRaceTarget, NodeId{2}}, PutAction{kStartInterval}));
  rates_.next_race_time = now_ + 1s;
  EXPECT_THAT(ListActions(), ElementsAre(PutAction{kStartInterval}));
}

}  // namespace
}  // namespace rostrum
