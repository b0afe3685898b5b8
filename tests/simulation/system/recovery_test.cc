// Loses majorities whose logs are ahead of the survivors', recovers, and lets them return.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <utility>

#include "base/checksum.h"
#include "protocol/recovery_plan.h"
#include "protocol/run_messages.h"
#include "support/seeds.h"
#include "support/simulated_session.h"

namespace rostrum::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kNameCount = 8;

class RecoverySimulator {
 public:
  explicit RecoverySimulator(uint64_t seed) : loop_(seed), space_(loop_, DrawOptions()) {}

  void Run() {
    ASSERT_TRUE(space_.Initialize().ok());
    const StreamOptions options{.durability = Durability::kDisk};
    ASSERT_TRUE(Call(session::ChangeStreamRequest{MakeCallId(), "data", options, 5s}).ok());
    for (int round = 0; round < 2 && !testing::Test::HasFailure(); ++round) {
      LoseMajorities();
      ASSERT_NO_FATAL_FAILURE(Recover());
      CheckVersions();
      for (uint64_t index = 0; index < kNameCount; index += 2) ASSERT_TRUE(PutVersion(index, 30s));
      CheckVersions();

      for (SimulatedHost& host : space_.hosts()) space_.StartNode(host);
      ASSERT_TRUE(space_.Initialize().ok());
      loop_.RunFor(20s);
      CheckVersions();
      for (const auto& [key, version] : versions_) {
        EXPECT_TRUE(HasCopy(version.object)) << "the last copy of an acknowledged put was deleted";
      }
      EXPECT_EQ(Call(session::StatusRequest{5s})->survivable_failures, 1);
    }
  }

 private:
  struct AcknowledgedVersion {
    uint64_t value = 0;
    ObjectId object;
    bool may_be_lost = false;  // The surviving logs need not have its commit.
  };

  uint64_t DrawBelow(uint64_t limit) { return loop_.GenerateRandom() % limit; }

  SimulatedSpaceOptions DrawOptions() {
    return {.node_count = static_cast<uint32_t>(4 + DrawBelow(13)),
            .rack_count = 4,
            .settings = {.shard_count = 4},
            .min_compaction_bytes = DrawBelow(2) == 0 ? 2 * kKiB : kMiB};
  }

  PutId MakeCallId() {
    return {ClientId{loop_.GenerateRandom()}, static_cast<uint64_t>(loop_.GetWallTime().count())};
  }

  template <RequestMessage Request>
  Result<typename Request::Reply> Call(const Request& request) {
    SimulatedHost* host = &space_.DrawHost();
    while (!host->process) host = &space_.DrawHost();
    SimulatedSession session(loop_, *host);
    std::ignore = loop_.RunTask(session.SendHello());
    return loop_.RunTask(session.Call(request, request.timeout));
  }

  bool HasCopy(ObjectId object) {
    return std::ranges::any_of(space_.hosts(), [&](const SimulatedHost& host) {
      return host.process && host.process->store->FindCopy(object);
    });
  }

  bool PutVersion(uint64_t name_index, Duration timeout, bool may_be_lost = false) {
    const std::string name = fmt::format("data/{}", name_index);
    const uint64_t value = loop_.GenerateRandom();
    const Bytes data = Encode(value);
    const auto reply = Call(session::PutInlineRequest{
        {MakeCallId(), name, data.size()}, data, ComputeChecksum(data), timeout});
    if (!reply.ok() || !reply->info) return false;
    const Version version = reply->info->version;
    EXPECT_GT(version, std::exchange(latest_versions_[name], version)) << "a number was reused";
    const auto object =
        Call(session::GetRequest{.name = name, .selector = {version}, .timeout = 30s});
    if (object.ok()) versions_[{name, version}] = {value, object->object.id, may_be_lost};
    return object.ok();
  }

  void LoseMajorities() {
    for (int count = 0; count < 24; ++count) EXPECT_TRUE(PutVersion(DrawBelow(kNameCount), 30s));
    loop_.RunFor(1s);
    using enum SimulatedNetwork::FailureMode;
    const bool is_silent = DrawBelow(2) == 0;
    const bool crashes_all = DrawBelow(2) == 0;
    std::set<std::string> lost_racks;
    const size_t lost_rack_count = crashes_all ? 1 + DrawBelow(2) : 2;
    while (lost_racks.size() < lost_rack_count) lost_racks.insert(space_.DrawHost().contact.rack);
    for (SimulatedHost& host : space_.hosts()) {
      if (lost_racks.contains(host.contact.rack) || DrawBelow(4) == 0) continue;
      host.process->raft_storage->SetConditions({.is_hung = true});
    }
    for (int count = 0; count < 12; ++count) {
      PutVersion(DrawBelow(2 * kNameCount), 20ms, /*may_be_lost=*/true);
    }
    for (SimulatedHost& host : space_.hosts()) {
      if (crashes_all || lost_racks.contains(host.contact.rack)) {
        space_.CrashNode(host, is_silent ? kSilent : kReset);
      }
    }
    for (SimulatedHost& host : space_.hosts()) {
      if (lost_racks.contains(host.contact.rack)) continue;
      space_.StartNode(host);
      host.process->raft_storage->SetConditions({});
    }
    loop_.RunFor(std::array{0s, 1s, 60s}[DrawBelow(3)]);
  }

  Result<std::vector<LostRaftGroup>> AttemptRecovery(Duration timeout) {
    generation_ = GetSuccessor(generation_);
    return Call(session::RecoverRequest{generation_, timeout});
  }

  void Recover() {
    // The coordinator of the first attempt stops at a random step.
    if (DrawBelow(2) == 0)
      std::ignore = AttemptRecovery(std::chrono::milliseconds(DrawBelow(6000)));
    const Result<std::vector<LostRaftGroup>> groups = AttemptRecovery(120s);
    ASSERT_TRUE(groups.ok()) << groups.status().message();
    loop_.RunFor(5s);
  }

  void CheckVersions() {
    for (const auto& [key, version] : versions_) {
      const auto& [name, number] = key;
      const auto reply =
          Call(session::GetRequest{.name = name, .selector = {number}, .timeout = 200s});
      if (reply.ok()) {
        EXPECT_EQ(*Decode<uint64_t>(std::get<Bytes>(reply->location)), version.value);
        continue;
      }
      ASSERT_EQ(reply.code(), ErrorCode::kLost) << reply.status().message();
      ASSERT_TRUE(version.may_be_lost || !HasCopy(version.object)) << reply.status().message();
    }
    for (const auto& [name, latest_version] : latest_versions_) {
      const Result<VersionInfo> info = Call(session::StatRequest{.name = name, .timeout = 30s});
      ASSERT_TRUE(info.ok() ? info->version >= latest_version : info.code() == ErrorCode::kLost)
          << "the latest version of " << name << " is stale or absent";
    }
  }

  SimulatedLoop loop_;
  SimulationLog log_{loop_};
  SimulatedSpace space_;
  RecoveryGeneration generation_{};
  std::map<std::pair<std::string, Version>, AcknowledgedVersion> versions_;
  std::map<std::string, Version> latest_versions_;
};

TEST(RecoverySimulationTest, GivesNoWrongAnswerAndDeletesNoLastCopy) {
  ForEachSeed(8, [](uint64_t seed) { RecoverySimulator(seed).Run(); });
}

TEST(RecoverySimulationTest, RecoveredShardRefusesARunThatItsLostEntriesFenced) {
  SimulatedLoop loop;
  SimulatedSpace space(loop, {.node_count = 15, .rack_count = 15});
  ASSERT_TRUE(space.Initialize().ok());
  const ClusterMap map = space.hosts().front().process->node->view().map();
  const RaftGroupId other_shard{1 - ToInteger(map.GetShard("field"))};
  std::string name = "field/0";
  while (map.GetShard(name) != other_shard) name += "0";
  SimulatedSession session(loop, space.GetHost(map.controller.voters.front()));
  ASSERT_TRUE(loop.RunTask(session.SendHello()).ok());
  const auto call = [&](const auto& request) {
    return loop.RunTask(session.Call(request, request.timeout));
  };
  const auto begin_run = [&](RunId previous_run) {
    const BeginRunRequest request{{}, "field", 1, loop.GenerateRandom(), previous_run, map.epoch};
    ASSERT_TRUE(call(session::BeginRunRequest{request, 30s}).ok());
  };

  begin_run(0);
  loop.RunFor(1s);
  const std::vector<NodeId>& voters = map.GetPlacement(other_shard).voters;
  for (const NodeId node : {voters[3], voters[4]}) space.CrashNode(space.GetHost(node));
  begin_run(1);
  for (const NodeId node : voters) space.CrashNode(space.GetHost(node));
  for (const NodeId node : {voters[3], voters[4]}) space.StartNode(space.GetHost(node));
  ASSERT_EQ(call(session::RecoverRequest{RecoveryGeneration{1}, 60s})->size(), 1);

  for (const RunId run : {1, 2}) {
    const PutId id{ClientId{run}, static_cast<uint64_t>(loop.GetWallTime().count())};
    session::PutInlineRequest put{{id, name}, {}, ComputeChecksum({}), 30s};
    put.header.metadata.step = 1;
    put.header.metadata.run = run;
    EXPECT_EQ(call(put)->refusal.code(), run == 1 ? ErrorCode::kFenced : ErrorCode::kOk);
  }
}

TEST(RecoverySimulationTest, RecoveredShardAppliesEveryRollbackThatItMissed) {
  SimulatedLoop loop;
  SimulatedSpace space(loop, {.node_count = 15, .rack_count = 15});
  ASSERT_TRUE(space.Initialize().ok());
  const ClusterMap map = space.hosts().front().process->node->view().map();
  const RaftGroupId other_shard{1 - ToInteger(map.GetShard("field"))};
  std::string name = "field/0";
  while (map.GetShard(name) != other_shard) name += "0";
  SimulatedSession session(loop, space.GetHost(map.controller.voters.front()));
  ASSERT_TRUE(loop.RunTask(session.SendHello()).ok());
  const auto call = [&](const auto& request) {
    return loop.RunTask(session.Call(request, request.timeout));
  };
  const auto begin_run = [&](RunId previous_run) {
    const BeginRunRequest request{
        {}, "field", previous_run == 0 ? 2U : 1U, loop.GenerateRandom(), previous_run, map.epoch};
    ASSERT_TRUE(call(session::BeginRunRequest{request, 30s}).ok());
  };

  const auto put_step = [&](const std::string& put_name, RunId run) {
    const PutId id{ClientId{run}, static_cast<uint64_t>(loop.GetWallTime().count())};
    const session::PutInlineRequest put{
        {id, put_name, 0, {.step = 1, .run = run}}, {}, ComputeChecksum({}), 30s};
    ASSERT_TRUE(call(put)->refusal.ok());
  };

  begin_run(0);
  put_step(name, 1);
  loop.RunFor(1s);
  const std::vector<NodeId>& voters = map.GetPlacement(other_shard).voters;
  for (const NodeId node : {voters[3], voters[4]}) space.CrashNode(space.GetHost(node));
  begin_run(1);  // Rolls back step 1.
  put_step("field", 2);
  begin_run(2);  // Resumes from step 1.
  for (const NodeId node : voters) space.CrashNode(space.GetHost(node));
  for (const NodeId node : {voters[3], voters[4]}) space.StartNode(space.GetHost(node));
  ASSERT_EQ(call(session::RecoverRequest{RecoveryGeneration{1}, 60s})->size(), 1);

  const session::StatRequest stat{.name = name, .selector = {1}, .timeout = 30s};
  EXPECT_EQ(call(stat).code(), ErrorCode::kRetired);
}

}  // namespace
}  // namespace rostrum::simulation
