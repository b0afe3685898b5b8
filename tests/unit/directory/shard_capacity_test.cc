// Which names and streams may use the last capacity of a space or a shard.
#include <gtest/gtest.h>

#include "directory/state/name_lag.h"
#include "directory/state/name_reclamation.h"
#include "support/shard_state_driver.h"

namespace rostrum {
namespace {

class ShardCapacityTest : public testing::Test, protected ShardStateDriver {
 protected:
  void BeginRun() {
    const RunRecord record{.revision = 1, .run = {.id = 1, .revision = 1, .name_count = 2}};
    ASSERT_TRUE(Apply(ApplyRunRecordCommand{"s", map.epoch, record}).ok());
    CommitRequest request = MakeCommit("s/fast");
    request.metadata = {.step = 1, .run = 1};
    ASSERT_TRUE(Apply(request).ok());
  }
};

TEST_F(ShardCapacityTest, OnlyANameWithoutAPendingStepLagsInARun) {
  DeclareStream("s", {.keep_steps = 1});
  BeginRun();
  EXPECT_TRUE(IsNameLagging(state, "s/slow"));
  EXPECT_FALSE(IsNameLagging(state, "s/fast"));
  DeclareStream("s", {.until_consumed = {"analysis", "archive"}});
  AckVersions("s/fast", "archive", 1, 1);
  EXPECT_TRUE(IsNameLagging(state, "s/slow"));
  EXPECT_FALSE(IsNameLagging(state, "s/fast"));
}

TEST_F(ShardCapacityTest, UnacknowledgedRetiredVersionDoesNotPreventLagging) {
  DeclareStream("s", {.until_consumed = {"g"}});
  PutVersion("s/a");
  EXPECT_FALSE(IsNameLagging(state, "s/a"));
  RetireVersion("s/a", 1);
  EXPECT_TRUE(IsNameLagging(state, "s/a"));
}

TEST_F(ShardCapacityTest, FullShardAdmitsTheStreamWithFewerBytesAndALaggingName) {
  memory_budget_bytes = 4 * kMiB;
  DeclareStream("input", {.until_consumed = {"g"}});
  for (int index = 0; index < 500; ++index) PutVersion("output/a");
  const auto put_input = [this](const std::string& name) {
    CommitRequest request = MakeCommit(name);
    request.metadata.attributes.assign(10'000, 'x');
    return Apply(request).ok();
  };
  while (put_input("input/fast")) {
  }
  EXPECT_TRUE(put_input("input/slow"));
  EXPECT_TRUE(Apply(MakeCommit("output/a")).ok());
}

TEST_F(ShardCapacityTest, EventSequencesOfOutputsWithoutABacklogMayExceedTheBudget) {
  memory_budget_bytes = 256 * kKiB;
  DeclareStream("input", {.until_consumed = {"g"}});
  DeclareStream("output", {.keep_last = 1});
  DeclareStream("queue", {.until_consumed = {"g"}});
  for (int index = 0; Apply(MakeCommit("input/" + std::to_string(index))).ok(); ++index) {
  }
  const auto put_output = [this](const std::string& name, uint64_t source) {
    CommitRequest request = MakeCommit(name);
    request.sequence = 1;
    request.sequence_source = {source, source};
    return Apply(request).code();
  };
  ASSERT_EQ(put_output("queue/0", 1), ErrorCode::kOk);
  ASSERT_EQ(Apply(MakeCommit("output/progress")).code(), ErrorCode::kOk);
  for (uint64_t source = 1; source <= 500; ++source) {
    for (const char* name : {"output/0", "output/1", "output/2"})
      ASSERT_EQ(put_output(name, source), ErrorCode::kOk) << source;
  }
  EXPECT_EQ(put_output("queue/0", 2), ErrorCode::kBackpressure);
  EXPECT_EQ(Apply(MakeCommit("input/0")).code(), ErrorCode::kBackpressure);
  EXPECT_EQ(Apply(MakeCommit("output/progress")).code(), ErrorCode::kOk);
  rules = ShardRules::kRelease3;
  EXPECT_EQ(put_output("output/0", 501), ErrorCode::kBackpressure);
  EXPECT_EQ(Apply(MakeCommit("output/progress")).code(), ErrorCode::kBackpressure);
}

TEST_F(ShardCapacityTest, RetiredNamesWithManySourcesAreReclaimed) {
  memory_budget_bytes = 350'000;
  DeclareStream("s", {.min_age = Duration::zero()});
  const auto put_output = [this](int step, uint64_t source) {
    CommitRequest request = MakeCommit("s/" + std::to_string(step));
    request.sequence = step;
    request.sequence_source = {source, source};
    return Apply(request).code();
  };
  for (int step = 1; step <= 40; ++step) {
    for (uint64_t source = 1; source <= 600; ++source)
      ASSERT_EQ(put_output(step, source), ErrorCode::kOk);
    while (NeedsReclamation(state)) {
      TickCommand tick;
      PlanReclamation(state, tick);
      ASSERT_TRUE(Apply(tick).ok());
    }
  }
  EXPECT_EQ(put_output(1, 1), ErrorCode::kAlreadyExists);
}

}  // namespace
}  // namespace rostrum
