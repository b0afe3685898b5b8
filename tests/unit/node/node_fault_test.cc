// Faults at one exact step of a put, a get or a move, with whole nodes in simulated time.
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "support/simulated_session.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kObjectBytes = 60 * kKiB;
constexpr Duration kTimeout = 30s;

// The client uses the last node, which is in a rack with another.
class NodeFaultTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(space_.Initialize().ok());
    ASSERT_TRUE(loop_.RunTask(session_.SendHello()).ok());
    loop_.RunFor(5s);
  }

  template <typename Request>
  Result<typename Request::Reply> Call(Request request) {
    request.timeout = kTimeout;
    return loop_.RunTask(session_.Call(request, kTimeout));
  }

  PutId GeneratePutId() { return {ClientId{++call_count_}, 1}; }

  void ChangeStream(const session::StreamChange& change) {
    session::ChangeStreamRequest request{.id = GeneratePutId(), .stream = "data", .change = change};
    while (const auto change_count = Call(request)->retry_change_count)
      request.known_change_count = *change_count;
  }

  Status PutObject() {
    const Bytes data(kObjectBytes);
    return Call(session::PutInlineRequest{
                    {GeneratePutId(), "data/0", kObjectBytes}, data, ComputeChecksum(data)})
        .status();
  }

  Status GetObject(Version version) {
    return Call(session::GetRequest{.name = "data/0", .selector = {.version = version}}).status();
  }

  SimulatedLoop loop_;
  SimulatedSpace space_{loop_, {.store = {.ram_bytes = 2 * kMiB, .disk_bytes = 16 * kMiB}}};
  SimulatedHost& local_host_ = space_.hosts().back();
  SimulatedSession session_{loop_, local_host_};
  uint64_t call_count_ = 0;
};

// The parameter is true if the target restarts at once.
class SoleReplicaMoveTest : public NodeFaultTest, public testing::WithParamInterface<bool> {
 protected:
  void CrashTargetBeforeCommit() {
    const auto find_target = [&] {
      for (SimulatedHost& host : space_.hosts()) {
        if (&host != &local_host_ && host.process->store->GetUsage().ram_used_bytes > 0)
          target_ = &host;
      }
      return target_ != nullptr;
    };
    ASSERT_FALSE(find_target());
    ASSERT_TRUE(loop_.RunUntil(find_target, kTimeout));
    loop_.RunFor(15ms);  // The offer has arrived, but has not committed.
    space_.CrashNode(*target_, SimulatedNetwork::FailureMode::kSilent);
    if (GetParam()) space_.StartNode(*target_);
  }

  SimulatedHost* target_ = nullptr;
};

TEST_P(SoleReplicaMoveTest, SurvivesATargetThatFailsBeforeTheCommit) {
  constexpr Version kVersionCount = 24;  // One more than Watermark::kOverflow.
  ChangeStream(StreamOptions{.tolerated_failures = 0});
  local_host_.object_disk.conditions.filesystem_bytes = 0;
  loop_.RunFor(1s);
  local_host_.process->store->SetUsableShares(
      {});  // Puts would leave the node before it overflows.
  for (Version version = 1; version <= kVersionCount; ++version) ASSERT_TRUE(PutObject().ok());
  space_.network().SetConditions({.min_delay = 10ms, .max_delay = 10ms});
  ASSERT_NO_FATAL_FAILURE(CrashTargetBeforeCommit());

  loop_.RunFor(kTimeout);
  for (Version version = 1; version <= kVersionCount; ++version)
    EXPECT_EQ(GetObject(version).message(), "");
}

TEST_P(SoleReplicaMoveTest, DrainOutlastsATargetThatFailsBeforeTheCommit) {
  ChangeStream(StreamOptions{.tolerated_failures = 0});
  ASSERT_TRUE(PutObject().ok());
  space_.network().SetConditions({.min_delay = 10ms, .max_delay = 10ms});
  const session::DrainRequest request{local_host_.contact.name, kTimeout};
  const Future<Result<EmptyReply>> drain(loop_);
  TaskGroup tasks;
  tasks.Spawn(ResolveFuture(session_.Call(request, kTimeout), drain));
  ASSERT_NO_FATAL_FAILURE(CrashTargetBeforeCommit());

  loop_.RunFor(kTimeout);
  EXPECT_FALSE(local_host_.process);
  SimulatedSession reader(loop_, space_.hosts()[target_ == &space_.hosts()[0] ? 1 : 0]);
  ASSERT_TRUE(loop_.RunTask(reader.SendHello()).ok());
  const session::GetRequest get{.name = "data/0", .timeout = kTimeout};
  EXPECT_EQ(loop_.RunTask(reader.Call(get, kTimeout)).status().message(), "");
}

INSTANTIATE_TEST_SUITE_P(DeadAndRestarted, SoleReplicaMoveTest, testing::Bool());

TEST_F(NodeFaultTest, PutSyncsItsReplicasOnceItsStreamBecomesDurable) {
  ChangeStream(StreamOptions{});
  const session::BeginPutRequest request{{GeneratePutId(), "data/0", 2 * kObjectBytes}, kTimeout};
  const session::CommitPutRequest commit = loop_.RunTask(session_.WriteObject(request));
  ChangeStream(StreamUpdate{.durability = Durability::kDisk});
  const TimePoint start_time = loop_.GetTime();
  ASSERT_TRUE(Call(commit).ok());
  EXPECT_LT(ToSeconds(loop_.GetTime() - start_time), 1);
}

// The get asks the holders in a random order, and the other one is 100 ms later if it is second.
TEST_F(NodeFaultTest, GetOfARetiredVersionDoesNotWaitForAHolderBehindACutPath) {
  ChangeStream(StreamOptions{.keep_last = 1});
  const auto holds_replica = [](const SimulatedHost& host) {
    return host.process->store->GetUsage().ram_used_bytes > 0;
  };
  int retired_count = 0;
  for (Version version = 1; version < 16; version += 2) {
    ASSERT_TRUE(PutObject().ok());
    loop_.RunFor(5s);
    SimulatedHost& reader_host = *std::ranges::find_if_not(space_.hosts(), holds_replica);
    SimulatedSession reader(loop_, reader_host);
    ASSERT_TRUE(loop_.RunTask(reader.SendHello()).ok());
    space_.network().BlockLink(reader_host.id, local_host_.id);
    const session::GetRequest request{
        .name = "data/0", .selector = {.version = version}, .timeout = kTimeout};
    const Future<Result<session::GetRequest::Reply>> reply(loop_);
    TaskGroup get;
    get.Spawn(ResolveFuture(reader.Call(request, kTimeout), reply));
    loop_.RunFor(10ms);
    ASSERT_TRUE(PutObject().ok());
    ASSERT_TRUE(loop_.RunUntil([&] { return reply.IsReady(); }, 500ms)) << version;
    retired_count += reply.GetValue().code() == ErrorCode::kRetired ? 1 : 0;
    space_.network().HealPartitions();
  }
  EXPECT_GT(retired_count, 0);
}

TEST_F(NodeFaultTest, GetLeavesAHungLocalDiskForAnotherReplica) {
  for (int count = 0; count < 60; ++count) {
    ASSERT_TRUE(PutObject().ok());
    loop_.RunFor(100ms);
  }
  local_host_.object_disk.conditions.is_hung = true;
  const TimePoint start_time = loop_.GetTime();
  for (Version version = 1; version <= 60; ++version) ASSERT_TRUE(GetObject(version).ok());
  EXPECT_LT(ToSeconds(loop_.GetTime() - start_time), 2);
}

TEST(RackSpreadTest, VersionLeavesItsRackOnceTheOtherIsNoLongerSuspect) {
  SimulatedLoop loop;
  SimulatedSpace space(loop, {.node_count = 6, .rack_count = 2, .settings = {.shard_count = 1}});
  ASSERT_TRUE(space.Initialize().ok());
  loop.RunFor(5s);
  const ClusterView& first_view = space.hosts().front().process->node->view();
  // This rack has a majority of the shard's voters.
  const auto voter_count = std::ranges::count_if(
      first_view.map().shards.front().voters,
      [&](NodeId voter) { return space.GetHost(voter).contact.rack == "r0"; });
  SimulatedHost& local_host = space.hosts()[voter_count >= 3 ? 0 : 1];
  SimulatedSession session(loop, local_host);
  ASSERT_TRUE(loop.RunTask(session.SendHello()).ok());
  const auto is_remote = [&](const SimulatedHost& host) {
    return host.contact.rack != local_host.contact.rack;
  };
  for (const SimulatedHost& host : space.hosts()) {
    if (is_remote(host)) space.network().PauseNode(host.id);
  }
  const Bytes data(kObjectBytes);
  const session::PutInlineRequest put{
      {{ClientId{1}, 1}, "data/0", kObjectBytes}, data, ComputeChecksum(data), kTimeout};
  ASSERT_TRUE(loop.RunTask(session.Call(put, kTimeout)).ok());
  for (const SimulatedHost& host : space.hosts()) {
    if (is_remote(host)) space.network().ResumeNode(host.id);
  }
  loop.RunFor(2min);

  const session::GetRequest get{.name = "data/0", .timeout = kTimeout};
  const ObjectId object = loop.RunTask(session.Call(get, kTimeout))->object.id;
  const bool has_remote_copy = std::ranges::any_of(space.hosts(), [&](const SimulatedHost& host) {
    return is_remote(host) && host.process->store->FindCopy(object);
  });
  EXPECT_TRUE(has_remote_copy);
}

}  // namespace
}  // namespace rostrum
