#include "node/put/put_plan.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/bytes.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

// The object takes one second at the reference rate. The targets are on the nodes from 2.
class PutPlanTest : public testing::Test {
 protected:
  using enum PutAction::Kind;

  static constexpr double kLinkRate = 128 * kMiB;
  static constexpr NodeId kFirstNode{2};
  static constexpr NodeId kSecondNode{3};

  PutPlanTest() { rates_.ConfirmRate(kLinkRate, now_); }

  TargetState& AddTarget(uint64_t received_bytes = 0) {
    const auto index = static_cast<uint32_t>(state_.targets.size() + 2);
    return state_.targets.emplace_back(TargetState{.node = NodeId{index},
                                                   .domain = DomainId{index},
                                                   .phase = TargetPhase::kReceiving,
                                                   .source = state_.entry_node,
                                                   .received_bytes = received_bytes});
  }

  // Adds a target that gets a tenth of kLinkRate, while its node receives `receiver_rate` in all.
  TargetState& AddLaggingTarget(double receiver_rate) {
    TargetState& target = AddTarget();
    target.estimate = {.elapsed_time = 200ms,
                       .mean_rate = kLinkRate / 10,
                       .max_rate = kLinkRate / 10,
                       .max_receiver_rate = receiver_rate,
                       .max_sender_rate = 0,
                       .max_queue_length = 10};
    return target;
  }

  TargetState& AddFinishedTrial(double rate) {
    TargetState& trial = AddTarget(2 * kMiB);
    trial.mode = TargetMode::kTrial;
    trial.slow_node = kFirstNode;
    trial.trial_time = FromSeconds(2 * kMiB / rate);
    return trial;
  }

  PutPlan MakePlan() const { return PlanTargets(state_, rates_, now_); }
  void ExpectAction(const PutAction& action) const {
    EXPECT_THAT(MakePlan().actions, ElementsAre(action));
  }
  void ExpectNoAction() const { EXPECT_THAT(MakePlan().actions, IsEmpty()); }

  const TimePoint now_ = TimePoint() + 100s;
  PutRates rates_;
  PutState state_{.size = 128 * kMiB,
                  .chunk_size = kMiB,
                  .replica_count = 2,
                  .local_domain = DomainId{1},
                  .entry_node = NodeId{1}};
};

TEST_F(PutPlanTest, DefaultTunablesAreValid) {
  EXPECT_TRUE(PutTunables().IsValid());
  EXPECT_FALSE(PutTunables{.min_speedup = 1}.IsValid());
}

TEST_F(PutPlanTest, AddsEachTargetOnceItsSourceHasReserved) {
  state_.replica_count = 3;
  ExpectAction({kAddTarget});
  TargetState& first = AddTarget();
  first.phase = TargetPhase::kReserving;
  ExpectNoAction();
  first.phase = TargetPhase::kReceiving;
  ExpectAction({kAddTarget});
}

TEST_F(PutPlanTest, WaitsForTheConsumersUntilTheWaitEnds) {
  state_.consumer_wait_end_time = now_ + 1ms;
  ExpectNoAction();
  EXPECT_EQ(MakePlan().expiry_time, now_ + 1ms);
  state_.consumer_wait_end_time = now_;
  ExpectAction({kAddTarget});
}

TEST_F(PutPlanTest, HedgesASilentTargetWithoutATrial) {
  TargetState& target = AddTarget();
  target.due_time = now_ + 1ms;
  ExpectNoAction();
  EXPECT_EQ(MakePlan().expiry_time, target.due_time);
  target.due_time = now_;
  ExpectAction({kAddTarget});
}

TEST_F(PutPlanTest, HasAtMostTwoHedges) {
  AddTarget().due_time = now_;
  AddTarget().due_time = now_;
  ExpectAction({kAddTarget});
  AddTarget().due_time = now_;
  ExpectNoAction();
}

TEST_F(PutPlanTest, SuspectTargetKeepsItsChunksUntilTheSuspicionEnds) {
  TargetState& target = AddTarget(kMiB);
  target.suspicion_end_time = now_ + 1ms;
  ExpectAction({kAddTarget});
  target.suspicion_end_time = now_;
  ExpectAction({kRemoveTarget, kFirstNode});
}

TEST_F(PutPlanTest, SuspectEntryNodeIsRemovedAtOnce) {
  state_.entry_node = kFirstNode;
  AddTarget(kMiB).suspicion_end_time = now_ + 1s;
  ExpectAction({kRemoveTarget, kFirstNode});
}

TEST_F(PutPlanTest, SlowLinkStartsATrial) {
  AddLaggingTarget(kLinkRate / 5);
  ExpectAction({kStartTrial, kFirstNode});
}

TEST_F(PutPlanTest, FullLinkAtEitherEndStartsNoTrial) {
  TargetState& target = AddLaggingTarget(kLinkRate);
  ExpectNoAction();
  std::swap(target.estimate.max_receiver_rate, target.estimate.max_sender_rate);
  ExpectNoAction();
}

TEST_F(PutPlanTest, FullLinkExplainsOnlyTheWaitOfItsQueue) {
  AddLaggingTarget(kLinkRate).estimate.elapsed_time = 42s;
  ExpectAction({kStartTrial, kFirstNode});
}

TEST_F(PutPlanTest, QueueThatMayOutlastTheDeadlineStartsATrialWithoutABudget) {
  AddLaggingTarget(kLinkRate).estimate.elapsed_time = 10s;
  rates_.excess_trial_bytes = kGiB;
  state_.deadline = now_ + 11s;
  ExpectNoAction();
  state_.deadline = now_ + 9s;
  ExpectAction({kStartTrial, kFirstNode});
}

TEST_F(PutPlanTest, SlowTargetThatFinishesSoonStartsNoTrial) {
  AddLaggingTarget(kLinkRate / 5).received_bytes = 110 * kMiB;
  ExpectNoAction();
}

TEST_F(PutPlanTest, StallOfTheLastChunkStartsATrial) {
  TargetState& target = AddLaggingTarget(kLinkRate / 5);
  target.received_bytes = 127 * kMiB;
  target.estimate.stall_time = 2s;
  ExpectNoAction();
  target.estimate.stall_time = 3s;
  ExpectAction({kStartTrial, kFirstNode});
}

TEST_F(PutPlanTest, UnconfirmedReferenceRateStartsATrial) {
  AddLaggingTarget(kLinkRate);
  rates_.confirmation_end_time = now_;
  ExpectAction({kStartTrial, kFirstNode});
}

TEST_F(PutPlanTest, TrialsRunOneAtATimeAndWithinTheirBudget) {
  AddLaggingTarget(kLinkRate / 5);
  rates_.trial_count = 1;
  ExpectNoAction();
  rates_.trial_count = 0;
  rates_.excess_trial_bytes = 4 * kMiB;
  ExpectNoAction();
  rates_.RefillTrialBudget(state_.size);
  ExpectAction({kStartTrial, kFirstNode});
}

TEST_F(PutPlanTest, SlowUploadRestartsUntilAnEighthIsSent) {
  state_.entry_node = kFirstNode;
  TargetState& entry = AddLaggingTarget(kLinkRate / 5);
  entry.received_bytes = 16 * kMiB;
  ExpectAction({kRestartUpload, kFirstNode});
  entry.received_bytes = 17 * kMiB;
  ExpectNoAction();
}

TEST_F(PutPlanTest, UploadInTheQueueOfAFullLinkDoesNotRestart) {
  state_.entry_node = kFirstNode;
  AddLaggingTarget(kLinkRate);
  ExpectNoAction();
}

TEST_F(PutPlanTest, AfterARestartOnlyEarlierUploadsToThatNodeRestart) {
  state_.entry_node = kFirstNode;
  AddLaggingTarget(kLinkRate / 5);
  rates_.RecordSlowEntryNode(kSecondNode, now_);
  ExpectNoAction();
  rates_.RecordSlowEntryNode(kFirstNode, now_);
  ExpectAction({kRestartUpload, kFirstNode});
  state_.may_restart_upload = false;
  ExpectNoAction();
}

TEST_F(PutPlanTest, FastTrialIsAccepted) {
  AddLaggingTarget(kLinkRate / 5);
  AddFinishedTrial(kLinkRate / 2);
  ExpectAction({kAcceptHedge, kSecondNode, kLinkRate});
}

TEST_F(PutPlanTest, SlowTrialIsRejectedAndLowersTheReferenceRate) {
  AddLaggingTarget(kLinkRate / 10);
  TargetState& trial = AddFinishedTrial(kLinkRate / 16);
  ExpectAction({kRejectHedge, kSecondNode, kLinkRate / 16 + kLinkRate / 10});
  trial.estimate.is_receiver_shared = true;
  ExpectAction({kRejectHedge, kSecondNode});
}

TEST_F(PutPlanTest, ShortTrialAtMostHalvesTheReferenceRate) {
  AddLaggingTarget(kLinkRate / 10);
  AddFinishedTrial(kLinkRate / 8);
  ExpectAction({kRejectHedge, kSecondNode, kLinkRate / 2});
}

TEST_F(PutPlanTest, AcceptedHedgeIsRejectedOnlyAfterASecondOfSlowProgress) {
  AddLaggingTarget(kLinkRate / 10).is_slow = true;
  TargetState& hedge = AddTarget();
  hedge.slow_node = kFirstNode;
  hedge.estimate = {.elapsed_time = 300ms, .mean_rate = kLinkRate / 20};
  ExpectNoAction();
  hedge.estimate.elapsed_time = 2s;
  ExpectAction({kRejectHedge, kSecondNode});
}

TEST_F(PutPlanTest, FastTrialBesideAFullLinkIsRejected) {
  AddLaggingTarget(kLinkRate);
  AddFinishedTrial(kLinkRate / 2);
  ExpectAction({kRejectHedge, kSecondNode, kLinkRate});
}

TEST_F(PutPlanTest, FastTrialBesideOtherPutsOfTheNodeIsAccepted) {
  AddLaggingTarget(kLinkRate / 5).estimate.max_sender_rate = kLinkRate / 4;
  AddFinishedTrial(kLinkRate / 2);
  ExpectAction({kAcceptHedge, kSecondNode, kLinkRate});
}

TEST_F(PutPlanTest, TrialContinuesIfItsSlowTargetBecomesSilent) {
  AddLaggingTarget(kLinkRate).due_time = now_;
  AddFinishedTrial(kLinkRate / 100);
  ExpectAction({kResumeTarget, kSecondNode});
}

TEST_F(PutPlanTest, RedundantTargetIsPausedAndResumed) {
  AddTarget(10 * kMiB).is_for_consumer = true;
  AddTarget(20 * kMiB);
  ExpectAction({kPauseTarget, kSecondNode});
  state_.targets[1].mode = TargetMode::kPaused;
  ExpectNoAction();
  state_.targets[0].due_time = now_;
  ExpectAction({kResumeTarget, kSecondNode});
}

TEST_F(PutPlanTest, RedundantTargetThatIsAlmostCompleteContinues) {
  AddTarget(10 * kMiB).is_for_consumer = true;
  AddTarget(120 * kMiB);
  ExpectNoAction();
}

TEST_F(PutPlanTest, TargetBypassesAnInactiveSource) {
  AddTarget().is_slow = true;
  AddTarget().source = kFirstNode;
  ExpectAction({kFetchFromEntry, kSecondNode});
}

TEST_F(PutPlanTest, FollowsTheConsumersUntilHalfOfTheObjectIsSent) {
  TargetState& target = AddTarget(63 * kMiB);
  state_.consumer_query_time = now_;
  ExpectAction({kQueryConsumers});
  state_.has_new_consumers = true;
  ExpectAction({kAddConsumerTarget});
  target.received_bytes = 64 * kMiB;
  ExpectNoAction();
}

class TransferMeterTest : public testing::Test {
 protected:
  TransferMeterTest() { rates_.RecordRate(100 * kMiB); }

  // Adds a sample after 100 ms in which the receiver got `chunk_count` chunks, half for this copy.
  double Advance(uint64_t chunk_count) {
    sample_.time += 100ms;
    sample_.copy_bytes += chunk_count * kMiB / 2;
    sample_.receiver_bytes += chunk_count * kMiB;
    return meter_.RecordSample(sample_, rates_);
  }
  TransferEstimate GetEstimate() const { return meter_.GetEstimate(rates_.tunables, sample_.time); }

  PutRates rates_;
  TransferMeter::Sample sample_{.receiver_transfer_count = 2};
  TransferMeter meter_{kMiB};
};

TEST_F(TransferMeterTest, BoundsAllowForTheChunksInTransit) {
  Advance(0);
  EXPECT_EQ(Advance(1), 0);
  EXPECT_EQ(GetEstimate().max_rate, TransferEstimate::kUnknownRate);
  EXPECT_DOUBLE_EQ(Advance(3), (4 - 2) * kMiB / 0.2);
  EXPECT_DOUBLE_EQ(GetEstimate().max_receiver_rate, (4 + 2) * kMiB / 0.2);
  EXPECT_DOUBLE_EQ(GetEstimate().max_rate, (2 + 1) * kMiB / 0.2);
  EXPECT_DOUBLE_EQ(GetEstimate().mean_rate, 2 * kMiB / 0.2);
}

TEST_F(TransferMeterTest, StallTimeCountsFromTheLastChunk) {
  for (const int chunk_count : {0, 2, 0, 0}) Advance(chunk_count);
  EXPECT_EQ(GetEstimate().stall_time, 200ms);
}

TEST_F(TransferMeterTest, LongFastPeriodDoesNotHideASlowdown) {
  for (int index = 0; index < 101; ++index) Advance(10);
  for (int index = 0; index < 2; ++index) Advance(0);
  EXPECT_LT(GetEstimate().max_receiver_rate, rates_.GetFullLinkRate());
}

}  // namespace
}  // namespace rostrum
