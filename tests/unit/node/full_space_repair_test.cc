// Repair in a space without spare capacity, with whole nodes in simulated time.
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "support/simulated_session.h"
#include "support/test_objects.h"

namespace rostrum {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kSmallBytes = 7 * kKiB;
constexpr uint64_t kLargeBytes = 63 * kKiB;
constexpr Duration kCallTimeout = 500ms;

// The parameter is the seed.
class FullSpaceRepairTest : public testing::TestWithParam<int> {
 protected:
  // Each node is in its own rack. The client uses the first.
  void StartSpace(uint32_t node_count, uint64_t ram_bytes = 256 * kKiB,
                  uint64_t disk_bytes = 160 * kKiB) {
    space_.emplace(
        loop_, SimulatedSpaceOptions{.node_count = node_count,
                                     .rack_count = node_count,
                                     .store = {.ram_bytes = ram_bytes, .disk_bytes = disk_bytes}});
    ASSERT_TRUE(space_->Initialize().ok());
    ConnectClient();
    loop_.RunFor(5s);
  }

  void ConnectClient() {
    session_.emplace(loop_, GetHost(0));
    while (!loop_.RunTask(session_->SendHello()).ok()) loop_.RunFor(10ms);
  }

  SimulatedHost& GetHost(size_t index) { return space_->hosts()[index]; }

  template <typename Request>
  Result<typename Request::Reply> Call(Request request) {
    request.timeout = kCallTimeout;
    return loop_.RunTask(session_->Call(request, kCallTimeout));
  }

  void ChangeStream(const std::string& stream, const session::StreamChange& change) {
    session::ChangeStreamRequest request{
        .id = {ClientId{1}, ++call_count_}, .stream = stream, .change = change};
    while (const auto change_count = Call(request)->retry_change_count) {
      request.known_change_count = *change_count;
    }
  }

  bool TryPut(const std::string& name, uint64_t size) {
    const Bytes data = MakeTestContents(MakeTestObject(call_count_, size));
    const session::PutInlineRequest request{
        {PutId{ClientId{1}, ++call_count_}, name, size}, data, ComputeChecksum(data)};
    return Call(request).ok();
  }

  // Returns the number of puts before the first refusal.
  Version PutUntilRefused(const std::string& name, uint64_t size) {
    Version put_count = 0;
    while (TryPut(name, size)) ++put_count;
    return put_count;
  }

  // With two replicas, puts would be refused while one node still has capacity.
  Version FillEveryNode() {
    ChangeStream("snapshot", StreamOptions{.tolerated_failures = 0});
    return PutUntilRefused("snapshot/0", kSmallBytes);
  }

  void ExpectReadable(const std::string& name, Version version_count) {
    for (Version version = 1; version <= version_count; ++version) {
      const auto reply = Call(session::GetRequest{.name = name, .selector = {.version = version}});
      ASSERT_TRUE(reply.ok()) << reply.status().message();
      EXPECT_EQ(ComputeChecksum(std::get<Bytes>(reply->location)), reply->info.checksum);
    }
  }

  void RestartWithoutCopies(SimulatedHost& host) {
    space_->CrashNode(host);
    host.object_disk.files.clear();
    space_->StartNode(host);
    ASSERT_TRUE(loop_.RunUntil([&] { return host.process->node->view().IsReady(); }, 60s));
  }

  void SetLogsHung(bool is_hung) {
    for (SimulatedHost& host : space_->hosts())
      host.process->raft_storage->SetConditions({.is_hung = is_hung});
  }

  // Returns the number of under-protected versions after repair has had a minute.
  uint64_t CountUnrepairedVersions() {
    loop_.RunFor(60s);
    const Result<SpaceStatus> status = Call(session::StatusRequest{});
    uint64_t version_count = 0;
    for (const auto& [name, stream] : status->streams)
      version_count += stream.under_protected_count;
    return version_count;
  }

  SimulatedLoop loop_{static_cast<uint64_t>(GetParam())};
  std::optional<SimulatedSpace> space_;
  std::optional<SimulatedSession> session_;
  uint64_t call_count_ = 0;
};

TEST_P(FullSpaceRepairTest, PutsDoNotTakeTheCapacityOfAReturnedNode) {
  StartSpace(4);
  ChangeStream("scratch", StreamOptions{.tolerated_failures = 0});
  PutUntilRefused("snapshot/0", kSmallBytes);
  for (size_t index = 1; index < 4; ++index) {
    GetHost(index).object_disk.conditions = {.min_delay = 500ms, .max_delay = 500ms};
  }
  RestartWithoutCopies(GetHost(0));
  ConnectClient();
  for (int round = 0; round < 20; ++round) PutUntilRefused("scratch/0", kSmallBytes);
  EXPECT_EQ(CountUnrepairedVersions(), 0);
  EXPECT_TRUE(TryPut("model", kSmallBytes));
}

// The stalled logs delay the shards' repairs beyond the time for which a joining node awaits them.
TEST_P(FullSpaceRepairTest, ReplacedNodeIsRestoredAfterTheLogsHaveStalled) {
  StartSpace(3);
  for (const char* name : {"a/0", "b/0", "c/0"}) PutUntilRefused(name, kSmallBytes);
  for (const Duration delay : {0ms, 2ms, 20ms, 100ms, 300ms}) {
    RestartWithoutCopies(GetHost(1));
    loop_.RunFor(delay);
    SetLogsHung(true);
    loop_.RunFor(3s);
    SetLogsHung(false);
    ASSERT_EQ(CountUnrepairedVersions(), 0) << "stall after " << ToSeconds(delay) << " s";
  }
}

TEST_P(FullSpaceRepairTest, DurableReplicaDisplacesSpilledOnesFromAFullDisk) {
  StartSpace(
      3, 640 * kKiB);  // As in any real arena, the readers' eighth holds a block of a pack file.
  ChangeStream("checkpoint", StreamOptions{});
  const Version version_count = FillEveryNode();
  ASSERT_TRUE(TryPut("checkpoint/0", 4 * kSmallBytes));
  ChangeStream("checkpoint", StreamUpdate{.durability = Durability::kDisk});
  EXPECT_EQ(CountUnrepairedVersions(), 0);
  ExpectReadable("snapshot/0", version_count);
}

// A block of two replicas stays allocated after one has retired, and puts refill what that frees.
TEST_P(FullSpaceRepairTest, PartlyRetiredBlocksAreMergedUntilTheRepairFits) {
  StartSpace(3, /*ram_bytes=*/kMiB, /*disk_bytes=*/8 * kMiB);
  for (Version round = 0, last_version = 0; round < 7; ++round) {
    const Version first_version = last_version + 1;
    last_version += PutUntilRefused("snapshot/0", 33 * kKiB);
    for (Version version = first_version + 1; version <= last_version; version += 2)
      ASSERT_TRUE(Call(session::RetireRequest{"snapshot/0", version}).ok());
  }
  PutUntilRefused("snapshot/0", 33 * kKiB);
  space_->CrashNode(GetHost(2));
  EXPECT_EQ(CountUnrepairedVersions(), 0);
}

// Each durable put takes whole sectors, and spill takes the rest of the disk.
TEST_P(FullSpaceRepairTest, AgedSpaceWithDurableAndSpilledReplicasIsRepaired) {
  const auto draw_below = [&](uint64_t limit) { return loop_.GenerateRandom() % limit; };
  StartSpace(3 + draw_below(2), /*ram_bytes=*/kMiB, /*disk_bytes=*/(2 + draw_below(3)) * kMiB);
  ChangeStream("checkpoint", StreamOptions{.durability = Durability::kDisk});
  struct Producer {
    std::string name;
    uint64_t size = 0;
    Version last_version = 0;
    std::vector<Version> live_versions;
  };
  std::array producers = {Producer{"checkpoint/0", 300 + draw_below(8 * kKiB)},
                          Producer{"snapshot/0", 4 * kKiB + draw_below(59 * kKiB)}};
  if (draw_below(2) == 0) std::swap(producers[0], producers[1]);
  for (int round = 0; round < 4; ++round) {
    for (Producer& producer : producers) {
      std::erase_if(producer.live_versions, [&](Version version) {
        return draw_below(3) == 0 && Call(session::RetireRequest{producer.name, version}).ok();
      });
      while (TryPut(producer.name, producer.size))
        producer.live_versions.push_back(++producer.last_version);
    }
  }
  space_->CrashNode(GetHost(2));
  EXPECT_EQ(CountUnrepairedVersions(), 0);
  EXPECT_TRUE(TryPut("reduced/0", kSmallBytes));
}

TEST_P(FullSpaceRepairTest, SmallReplicasMoveUntilALargeOneFits) {
  StartSpace(8);
  ChangeStream("model", StreamOptions{.tolerated_failures = 0});
  ASSERT_TRUE(TryPut("model", kLargeBytes));
  const Version version_count = FillEveryNode();
  ChangeStream("model", StreamUpdate{.tolerated_failures = 1});
  EXPECT_EQ(CountUnrepairedVersions(), 0);
  ExpectReadable("snapshot/0", version_count);
}

TEST_P(FullSpaceRepairTest, RepairThatCannotFitLetsTheSpaceDrain) {
  StartSpace(4, 256 * kKiB, /*disk_bytes=*/0);
  // As a space of an earlier release could be.
  for (SimulatedHost& host : space_->hosts()) host.process->store->SetUsableShares({});
  const Version version_count = PutUntilRefused("snapshot/0", kSmallBytes);
  space_->CrashNode(GetHost(3));
  EXPECT_GT(CountUnrepairedVersions(), 0);
  EXPECT_FALSE(TryPut("snapshot/0", kSmallBytes));
  for (Version version = 1; version <= version_count / 2; ++version) {
    ASSERT_TRUE(TryPut("reduced/0", kSmallBytes / 8));
    ASSERT_TRUE(Call(session::RetireRequest{"snapshot/0", version}).ok());
  }
  EXPECT_EQ(CountUnrepairedVersions(), 0);
}

TEST_P(FullSpaceRepairTest, RollingRestartLeavesTheReserveOfTheNextStage) {
  StartSpace(3);
  const Version version_count = PutUntilRefused("snapshot/0", kSmallBytes);
  for (SimulatedHost& host : space_->hosts()) {
    space_->TerminateNode(host);
    ASSERT_TRUE(loop_.RunUntil([&] { return host.process == nullptr; }, 60s));
    loop_.RunFor(20s);
    space_->StartNode(host);
    ASSERT_TRUE(loop_.RunUntil([&] { return host.process->node->view().IsReady(); }, 60s));
  }
  ConnectClient();
  EXPECT_EQ(CountUnrepairedVersions(), 0);
  for (SimulatedHost& host : space_->hosts()) {
    const ObjectDescriptor output = MakeTestObject(1, 2 * kSmallBytes, "reduced/0");
    EXPECT_TRUE(host.process->store->AdmitReplica(output, CopyPurpose::kPut).ok());
  }
  ExpectReadable("snapshot/0", version_count);
}

TEST_P(FullSpaceRepairTest, RestartedNodeRestoresTheReplicasOfADeadOne) {
  StartSpace(4);
  PutUntilRefused("snapshot/0", kSmallBytes);
  space_->TerminateNode(GetHost(1));
  ASSERT_TRUE(loop_.RunUntil([&] { return GetHost(1).process == nullptr; }, 60s));
  space_->StartNode(GetHost(1));
  ASSERT_TRUE(loop_.RunUntil([&] { return GetHost(1).process->node->view().IsReady(); }, 60s));
  space_->CrashNode(GetHost(3));
  EXPECT_EQ(CountUnrepairedVersions(), 0);
}

TEST_P(FullSpaceRepairTest, SpaceReachesItsUsableCapacityAfterANodeHasReturnedEmpty) {
  StartSpace(3, 256 * kKiB, /*disk_bytes=*/kMiB);
  const Version usable_count =
      3 * GetStreamLimit(GetHost(0).process->store->GetCapacityUsage().limit_bytes) / 2 /
      kSmallBytes;
  Version version_count = 0;
  for (; version_count < usable_count * 3 / 4; ++version_count)
    ASSERT_TRUE(TryPut("snapshot/0", kSmallBytes));
  space_->CrashNode(GetHost(2));
  ASSERT_EQ(CountUnrepairedVersions(), 0);
  ASSERT_FALSE(TryPut("snapshot/0", kSmallBytes));

  RestartWithoutCopies(GetHost(2));
  loop_.RunFor(60s);
  version_count += PutUntilRefused("snapshot/0", kSmallBytes);
  EXPECT_GE(version_count, usable_count * 9 / 10);
  EXPECT_LE(version_count, usable_count);
  ExpectReadable("snapshot/0", version_count);

  const auto count_received_bytes = [&] {
    uint64_t byte_count = 0;
    for (SimulatedHost& host : space_->hosts())
      byte_count += host.process->node->GetUsage().received_bytes;
    return byte_count;
  };
  loop_.RunFor(60s);
  const uint64_t received_bytes = count_received_bytes();
  loop_.RunFor(5min);
  EXPECT_EQ(count_received_bytes(), received_bytes) << "replicas keep moving";
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullSpaceRepairTest, testing::Range(1, 4));

}  // namespace
}  // namespace rostrum
