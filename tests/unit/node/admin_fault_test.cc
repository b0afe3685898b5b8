// Requests of the operator's tools under faults, with whole nodes in simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <set>

#include "base/checksum.h"
#include "protocol/supervision_messages.h"
#include "support/simulated_session.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAdminTimeout = 30s;

// Begins run 1 of "field", in which a client of each node puts one name.
void StartWriters(SimulatedSpace& space) {
  SimulatedLoop& loop = space.loop();
  std::deque<SimulatedHost>& hosts = space.hosts();
  const uint32_t name_count = space.options().node_count;
  SimulatedSession supervisor(loop, hosts[0]);
  ASSERT_TRUE(loop.RunTask(supervisor.SendHello()).ok());
  const session::BeginRunRequest begin{{.stream = "field", .name_count = name_count, .token = 1},
                                       kAdminTimeout};
  ASSERT_EQ(loop.RunTask(supervisor.Call(begin, kAdminTimeout)).status().message(), "");
  for (uint64_t index = 0; SimulatedHost & host : hosts) {
    SimulatedSession writer(loop, host);
    ASSERT_TRUE(loop.RunTask(writer.SendHello()).ok());
    const Bytes data(1);
    session::PutInlineRequest put{
        {{ClientId{++index}, 1}, "field/" + host.contact.name, 1}, data, ComputeChecksum(data)};
    put.header.metadata.step = 1;
    put.header.metadata.run = 1;
    put.timeout = kAdminTimeout;
    ASSERT_EQ(loop.RunTask(writer.Call(put, kAdminTimeout)).status().message(), "");
  }
}

Task<> ResumeNodeAfter(SimulatedSpace& space, NodeId node, Duration delay) {
  co_await Sleep(space.loop(), delay);
  space.network().ResumeNode(node);
}

class AdminFaultTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(space_.Initialize().ok());
    loop_.RunFor(5s);
  }

  template <typename Request>
  Result<typename Request::Reply> Call(SimulatedHost& host, const Request& request) {
    SimulatedSession session(loop_, host);
    return loop_.RunTask(session.Call(request, kAdminTimeout));
  }

  SimulatedLoop loop_;
  SimulatedSpace space_{loop_, {}};
  std::deque<SimulatedHost>& hosts_ = space_.hosts();
};

TEST_F(AdminFaultTest, WriterCountIncludesNodesBehindCutLinks) {
  ASSERT_NO_FATAL_FAILURE(StartWriters(space_));
  const session::CountLiveWritersRequest count{"field", 1, 4s};
  space_.network().PartitionNodes({hosts_[0].id}, {hosts_[1].id});
  space_.network().PartitionNodes({hosts_[1].id}, {hosts_[2].id});
  loop_.RunFor(10s);
  for (SimulatedHost& host : hosts_) EXPECT_EQ(*Call(host, count), 6) << host.contact.name;

  space_.CrashNode(hosts_[5], SimulatedNetwork::FailureMode::kSilent);
  EXPECT_EQ(*Call(hosts_[0], count), 5);
}

// The parameter is the number of nodes in each of three racks.
class DisconnectedRacksTest : public testing::TestWithParam<uint32_t> {};

TEST_P(DisconnectedRacksTest, WriterCountIncludesBothRacks) {
  const uint32_t node_count = 3 * GetParam();
  SimulatedLoop loop;
  SimulatedSpace space(loop, {.node_count = node_count, .store = {.ram_bytes = 4 * kMiB}});
  // The first candidates for relays, in id order, are all in one rack.
  std::set<NodeId> nodes;
  for (const SimulatedHost& host : space.hosts()) nodes.insert(host.id);
  std::array<std::vector<NodeId>, 3> racks;
  for (size_t index = 0; const NodeId node : nodes) {
    const size_t rack_index = index++ / GetParam();
    racks[rack_index].push_back(node);
    SimulatedHost& host = space.GetHost(node);
    space.CrashNode(host);
    host.contact.rack = "r" + std::to_string(rack_index);
    space.StartNode(host);
  }
  ASSERT_TRUE(space.Initialize().ok());
  loop.RunFor(5s);
  ASSERT_NO_FATAL_FAILURE(StartWriters(space));
  space.network().PartitionNodes(racks[0], racks[1]);
  loop.RunFor(10s);
  for (const std::vector<NodeId>& rack : racks) {
    SimulatedSession session(loop, space.GetHost(rack.back()));
    const session::CountLiveWritersRequest count{"field", 1, 4s};
    EXPECT_EQ(*loop.RunTask(session.Call(count, kAdminTimeout)), node_count);
  }
}

// Three relays for each of 22 nodes are more calls than kMaxBroadcastFanOut.
INSTANTIATE_TEST_SUITE_P(RackSizes, DisconnectedRacksTest, testing::Values(4, 22));

TEST_F(AdminFaultTest, DrainThroughANodeWithoutAMapIsUnavailable) {
  for (SimulatedHost& host : hosts_) space_.CrashNode(host);
  space_.StartNode(hosts_[0]);
  const session::DrainRequest drain{hosts_[1].contact.name, kAdminTimeout};
  EXPECT_EQ(Call(hosts_[0], drain).code(), ErrorCode::kUnavailable);
}

TEST_F(AdminFaultTest, OnlyTheControllerDeniesThatANodeExists) {
  const session::DrainRequest drain{"unknown", kAdminTimeout};
  EXPECT_EQ(Call(hosts_[0], drain).code(), ErrorCode::kNotFound);
  space_.network().IsolateNode(hosts_[0].id);
  EXPECT_EQ(Call(hosts_[0], drain).code(), ErrorCode::kUnavailable);
}

TEST_F(AdminFaultTest, DrainOutlastsAFalseSuspicion) {
  // n3 is the only other node in the rack of n0.
  space_.network().PauseNode(hosts_[3].id);
  loop_.RunFor(1500ms);
  TaskGroup tasks;
  tasks.Spawn(ResumeNodeAfter(space_, hosts_[3].id, 500ms));
  EXPECT_EQ(Call(hosts_[2], session::DrainRequest{"n0", 20s}).status().message(), "");
}

TEST_F(AdminFaultTest, DrainIsRefusedWhileASuspectStaysSilent) {
  space_.network().PauseNode(hosts_[3].id);
  loop_.RunFor(1500ms);
  EXPECT_EQ(Call(hosts_[2], session::DrainRequest{"n0", 20s}).code(), ErrorCode::kInvalidArgument);
}

// n0 and n3 are the nodes of one of the three racks.
class SuspendedDrainTest : public AdminFaultTest {
 protected:
  // Must directly follow the fault of n3: the drain is refused once that fault is detected.
  void ExpectSuspendedDrain() {
    const Status drain = Call(hosts_[2], session::DrainRequest{"n0", 1s}).status();
    ASSERT_THAT(drain.message(), testing::HasSubstr("still draining"));
    const SpaceStatus status = GetSettledStatus();
    EXPECT_EQ(status.survivable_failures, 0);
    EXPECT_THAT(status.problems, testing::Contains(testing::HasSubstr(R"(drain of ["n0"])")));
  }

  void ExpectRestoredProtection() {
    const SpaceStatus status = GetSettledStatus();
    EXPECT_EQ(status.survivable_failures, 1);
    EXPECT_THAT(status.problems, testing::IsEmpty());
  }

  SpaceStatus GetSettledStatus() {
    loop_.RunFor(kAdminTimeout);
    return *Call(hosts_[2], session::StatusRequest{kAdminTimeout});
  }
};

TEST_F(SuspendedDrainTest, StatusOmitsARackWithADrainingAndADeadNode) {
  space_.CrashNode(hosts_[3], SimulatedNetwork::FailureMode::kSilent);
  ExpectSuspendedDrain();
  space_.StartNode(hosts_[3]);
  ExpectRestoredProtection();
}

TEST_F(SuspendedDrainTest, StatusOmitsARackWithADrainingNodeAndAHungDisk) {
  const auto set_disk_hung = [&](bool is_hung) {
    hosts_[3].object_disk.conditions.is_hung = is_hung;
    hosts_[3].process->raft_storage->SetConditions({.is_hung = is_hung});
  };
  set_disk_hung(true);
  ExpectSuspendedDrain();
  set_disk_hung(false);
  ExpectRestoredProtection();
}

}  // namespace
}  // namespace rostrum
