// A version that relies on lineage is converted while it moves, as after a change of its shard's
// leader. Its holders must count two replicas afterwards, and none as missing.
#include <gtest/gtest.h>

#include "protocol/repair_messages.h"
#include "simulation/system/simulated_client.h"
#include "support/seeds.h"

namespace rostrum::simulation {
namespace {

using namespace std::chrono_literals;

// The parameter is true if the move's target is also that of the conversion.
class MissingReplicasTest : public testing::TestWithParam<bool> {
 protected:
  Result<VersionRecord> LookUpOutput() {
    const NodeId leader = source_.process->node->view().FindLeader(RaftGroupId{0}).value();
    const LookupRequest request{.shard = RaftGroupId{0}, .name = "memory/output"};
    Rpc& rpc = space_.network().GetRpc(source_.id, LookupRequest::kType.plane);
    return loop_.RunTask(rpc.Call(leader, request, loop_.MakeDeadline(1s)));
  }

  uint64_t CountChargedCopies() {
    uint64_t copy_count = 0;
    for (const SimulatedHost& host : space_.hosts())
      copy_count += host.process->store->GetCapacityUsage().used_copy_count;
    return copy_count;
  }

  SimulatedLoop loop_;
  SimulationLog log_{loop_};
  SimulatedSpace space_{loop_, {.node_count = 3, .settings = {.shard_count = 1}}};
  SimulatedHost& source_ = space_.hosts().front();
  PromiseChecker promises_{/*tolerated_failures=*/1};
  SimulatedClient client_{space_, promises_};
  std::deque<SimulatedClient> workers_;
  TaskGroup worker_tasks_;
};

TEST_P(MissingReplicasTest, ConversionDuringAMoveLeavesNoReplicaCountedAsMissing) {
  ASSERT_TRUE(space_.Initialize().ok());
  for (SimulatedHost& host : space_.hosts())
    worker_tasks_.Spawn(workers_.emplace_back(space_, promises_).ServeRecipe(host));
  loop_.RunFor(5s);
  client_.PinToHost(source_);
  ASSERT_TRUE(loop_.RunTask(client_.PutObject("input/0", 100)).ok());
  for (int index = 0; index < 5; ++index) {
    ASSERT_TRUE(loop_.RunTask(client_.PutObject("memory/output", 100, {{"input/0", 1}})).ok());
    loop_.RunFor(1s);  // The workers verify their recipe.
  }
  const Result<VersionRecord> record = LookUpOutput();
  ASSERT_TRUE(record.ok() && record->relies_on_lineage);
  const uint64_t copy_count = CountChargedCopies();

  worker_tasks_.CancelAll();
  workers_.clear();
  loop_.RunFor(5min);
  const Result<VersionRecord> converted_record = LookUpOutput();
  ASSERT_TRUE(converted_record.ok());
  ASSERT_EQ(converted_record->replicas.size(), 2);
  EXPECT_EQ(CountChargedCopies(), copy_count);

  const auto target = std::ranges::find_if(space_.hosts(), [&](const SimulatedHost& host) {
    const bool is_holder =
        std::ranges::count(converted_record->replicas, host.id, &ReplicaId::node);
    return &host != &source_ && is_holder == GetParam();
  });
  const ReplicateVersionRequest move{*record, Durability::kMemory, record->replicas.at(0),
                                     MoveReason::kRebalancing};
  Rpc& rpc = space_.network().GetRpc(source_.id, Plane::kData);
  ASSERT_TRUE(loop_.RunTask(rpc.Call(target->id, move, loop_.MakeDeadline(5s))).ok());
  loop_.RunFor(5s);
  EXPECT_EQ(CountChargedCopies(), copy_count);
}

INSTANTIATE_TEST_SUITE_P(Targets, MissingReplicasTest, testing::Bool());

}  // namespace
}  // namespace rostrum::simulation
