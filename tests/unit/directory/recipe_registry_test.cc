// The assignment of jobs to a recipe's workers. The test plays the workers and the output's shard.
#include "protocol/lineage_messages.h"
#include "unit/directory/directory_cluster.h"

namespace rostrum {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class RecipeRegistryTest : public DirectoryClusterTest {
 protected:
  static constexpr NodeId kProducerNode{5};
  static constexpr NodeId kWorkerNode{6};

  // Has `executor_` verify the recipe.
  RecipeRegistryTest() {
    StartSample();
    executor_.result = {JobOutcome::kReproduced};
    EXPECT_FALSE(SendReport(executor_).job);
  }

  // Starts the job in the reply, if there is one.
  WorkerInstruction SendReport(WorkerReport& report) {
    WorkerInstruction instruction = *CallShard(ReportWorkerRequest{{}, report, kWorkerNode});
    if (instruction.job) {
      report.last_assignment = instruction.assignment;
      report.result = {};
    }
    return instruction;
  }

  void StartSample() {
    const SampleNotice notice{.job = {{"recipe"}, {.id = {1, 1}}}, .producer_node = kProducerNode};
    processes_.at(kNodeCount)->rpc.Send(NodeId{1}, notice);
    loop_.RunFor(milliseconds(5));
    EXPECT_TRUE(SendReport(executor_).assignment.is_sample);
  }

  JobOutcome PollRegeneration(uint64_t object_number = 2) {
    const RecipeJob job{{"recipe"}, {.id = {1, object_number}}, 0, InputPins()};
    return CallShard(RegenerateRequest{.job = job})->outcome;
  }

  // Returns once the next leader answers.
  void StartRegenerationAndKillLeader() {
    EXPECT_EQ(PollRegeneration(), JobOutcome::kPending);
    EXPECT_TRUE(SendReport(executor_).job);
    KillNode(1);
    GetShardStatus();
  }

  WorkerReport executor_{"recipe", WorkerId{1}};
  WorkerReport idle_worker_{"recipe", WorkerId{2}};
};

TEST_F(RecipeRegistryTest, NewLeaderDoesNotRepeatARunningRegeneration) {
  StartRegenerationAndKillLeader();
  // This is longer than the discovery of workers, and the job is not overdue yet.
  for (const TimePoint end_time = loop_.MakeDeadline(seconds(3)); !loop_.HasPassed(end_time);) {
    ASSERT_EQ(PollRegeneration(), JobOutcome::kPending);
    ASSERT_FALSE(SendReport(idle_worker_).job);
    ASSERT_FALSE(SendReport(executor_).should_abort_sample);
  }
  executor_.result = {JobOutcome::kReproduced};
  EXPECT_FALSE(SendReport(executor_).job);
  EXPECT_EQ(PollRegeneration(), JobOutcome::kReproduced);
}

TEST_F(RecipeRegistryTest, NewLeaderDoesNotRepeatARegenerationThatEndedDuringTheElection) {
  StartRegenerationAndKillLeader();
  executor_.result = {JobOutcome::kReproduced};
  EXPECT_FALSE(SendReport(executor_).job);
  EXPECT_EQ(PollRegeneration(), JobOutcome::kReproduced);
  EXPECT_FALSE(SendReport(idle_worker_).job);
}

TEST_F(RecipeRegistryTest, NewLeaderCountsACheckThatEndedDuringTheElection) {
  ASSERT_TRUE(SendReport(idle_worker_).assignment.is_sample);
  KillNode(1);
  idle_worker_.result = {JobOutcome::kReproduced};
  SendReport(idle_worker_);
  EXPECT_EQ(GetShardStatus().recipes.at("recipe").worker_domain_count, 1);
}

TEST_F(RecipeRegistryTest, WorkerThatLeavesItsNodeIsAwaitedForTheFailureTimeout) {
  const auto report_for = [&](Duration duration, std::optional<NodeId> node) {
    for (const TimePoint end_time = loop_.MakeDeadline(duration); !loop_.HasPassed(end_time);)
      EXPECT_TRUE(CallShard(ReportWorkerRequest{{}, executor_, node}).ok());
    return *CallShard(RecipeStatusRequest{.recipe = "recipe"});
  };
  EXPECT_FALSE(report_for(seconds(5), kWorkerNode).is_discovering_workers);
  EXPECT_TRUE(report_for(seconds(3), std::nullopt).is_discovering_workers);
  const RecipeStatus status = report_for(seconds(2), std::nullopt);
  EXPECT_FALSE(status.is_discovering_workers);
  EXPECT_EQ(status.worker_domain_count, 0);
}

TEST_F(RecipeRegistryTest, OneOutputCanBeRegeneratedTwice) {
  EXPECT_EQ(PollRegeneration(), JobOutcome::kPending);
  EXPECT_TRUE(SendReport(executor_).job);
  executor_.result = {JobOutcome::kReproduced};
  SendReport(executor_);
  EXPECT_EQ(PollRegeneration(), JobOutcome::kReproduced);
  SendReport(executor_);
  EXPECT_EQ(PollRegeneration(), JobOutcome::kPending);
  EXPECT_TRUE(SendReport(executor_).job);
}

TEST_F(RecipeRegistryTest, RequestsOfOneAttemptShareASuccess) {
  const RegenerateRequest request{.job = {{"recipe"}, {.id = {1, 2}}, 0, InputPins()},
                                  .attempt_id = 7};
  EXPECT_EQ(CallShard(request)->outcome, JobOutcome::kPending);
  EXPECT_TRUE(SendReport(executor_).job);
  executor_.result = {JobOutcome::kReproduced};
  SendReport(executor_);
  EXPECT_EQ(CallShard(request)->outcome, JobOutcome::kReproduced);
  EXPECT_EQ(CallShard(request)->outcome, JobOutcome::kReproduced);
  EXPECT_FALSE(SendReport(executor_).job);
}

TEST_F(RecipeRegistryTest, NewLeaderReassignsARegenerationThatFails) {
  StartRegenerationAndKillLeader();
  SendReport(executor_);
  EXPECT_EQ(PollRegeneration(), JobOutcome::kPending);
  executor_.result = {JobOutcome::kFailed};
  EXPECT_FALSE(SendReport(executor_).job);
  EXPECT_TRUE(SendReport(idle_worker_).job);
}

TEST_F(RecipeRegistryTest, NewLeaderReassignsTheRegenerationOfASilentWorker) {
  StartRegenerationAndKillLeader();
  EXPECT_EQ(PollRegeneration(), JobOutcome::kPending);
  loop_.RunFor(seconds(2));
  EXPECT_TRUE(SendReport(idle_worker_).job);
}

TEST_F(RecipeRegistryTest, NewLeaderAssignsAnotherRegenerationWithoutDelay) {
  StartRegenerationAndKillLeader();
  EXPECT_EQ(PollRegeneration(3), JobOutcome::kPending);
  EXPECT_EQ(SendReport(idle_worker_).assignment.output, (ObjectId{1, 3}));
}

TEST_F(RecipeRegistryTest, RegenerationAbortsTheSampleOfTheOnlyWorker) {
  loop_.RunFor(seconds(1));  // The pause between samples.
  StartSample();
  EXPECT_FALSE(SendReport(executor_).should_abort_sample);
  EXPECT_EQ(PollRegeneration(), JobOutcome::kPending);
  EXPECT_TRUE(SendReport(executor_).should_abort_sample);
  executor_.result = {JobOutcome::kAborted};
  const WorkerInstruction instruction = SendReport(executor_);
  EXPECT_EQ(instruction.assignment.output, (ObjectId{1, 2}));
  EXPECT_FALSE(instruction.should_abort_sample);
}

}  // namespace
}  // namespace rostrum
