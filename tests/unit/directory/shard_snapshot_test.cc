// A replica that restores a snapshot and replays the log must equal one that applied every entry.
#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "support/shard_state_driver.h"

namespace rostrum {
namespace {

// Encodes the state without the row ids, which may differ between replicas.
Bytes EncodeLogicalState(const ShardState& state) {
  Bytes output;
  Encoder encoder(output);
  const Catalog& catalog = state.catalog();
  for (const NameId name : catalog.ListNames("*")) {
    encoder.Write(catalog.GetName(name));
    for (const VersionId id : catalog.GetVersions(name)) {
      encoder.Write(std::tuple(catalog.MakeRecord(id), state.replicas().GetHealth(id)));
    }
    for (const VersionId id : catalog.GetVersionsByStep(name, INT64_MAX)) {
      encoder.Write(catalog.GetVersion(id).version);
    }
  }
  std::set<ReplicaId> drops;
  for (const DroppedReplica& drop : state.claims().ListDrops()) drops.insert(drop.replica);
  auto totals = state.counters().GetTotals();
  for (auto& [stream, status] : totals) {
    std::erase_if(status.unacknowledged,
                  [](const auto& entry) { return entry.second.version_count == 0; });
  }
  encoder.Write(std::tuple(drops, totals, state.claims().fences(), catalog.memory_bytes()));
  uint64_t checksum = 0;
  for (ShardSnapshotSource source(state, &checksum); source.ReadNextPart();) {
  }
  encoder.Write(checksum);
  return output;
}

class ShardSnapshotTest : public testing::TestWithParam<int>, public ShardStateDriver {
 protected:
  uint64_t DrawBelow(uint64_t limit) { return random_() % limit; }

  void ChangeMapRandomly() {
    const std::string stream = DrawBelow(2) == 0 ? "s" : "t";
    const uint64_t node = DrawBelow(kNodeCount);
    const uint64_t choice = DrawBelow(20);
    if (choice < 10) {
      RestartNode(node);
    } else if (choice < 12) {
      SetNodeState(node, NodeState::kDead);
    } else if (choice < 19) {
      StreamOptions options{.tolerated_failures = DrawBelow(2)};
      if (DrawBelow(2) == 0) options.until_consumed = {"g"};
      if (DrawBelow(2) == 0) options.keep_last = DrawBelow(50);
      if (DrawBelow(2) == 0) options.min_age = std::chrono::seconds(DrawBelow(500));
      DeclareStream(stream, options);
    } else {
      DeleteStream(stream);
    }
  }

  void ApplyRandomCommand() {
    time += std::chrono::seconds(1);
    const std::string name = (DrawBelow(2) == 0 ? "s/" : "t/") + std::to_string(DrawBelow(4));
    const Version version = 1 + DrawBelow(reader.GetLatestVersion(name) + 1);
    const uint64_t choice = DrawBelow(100);
    if (choice < 60 || puts_.empty()) {
      CommitRequest put = MakeCommit(name, {DrawBelow(kNodeCount), DrawBelow(kNodeCount)});
      put.metadata = {.step = DrawBelow(40), .attributes = std::string(DrawBelow(4000), 'x')};
      puts_.push_back(put);
      EXPECT_TRUE(Apply(put).ok());
    } else if (choice < 65) {
      EXPECT_TRUE(Apply(puts_[DrawBelow(puts_.size())]).ok());
    } else if (choice < 80) {
      const CommitRequest& put = puts_[DrawBelow(puts_.size())];
      OfferReplica(put, MakeClaim(ToInteger(map.ListLiveNodes().at(0))), put.claims[0].id);
    } else if (choice < 88) {
      AckVersions(name, "g", version, version + DrawBelow(3));
    } else if (choice < 93) {
      RetireVersion(name, version);
    } else if (choice < 95) {
      AdvanceTime({});
    } else if (choice < 98) {
      EXPECT_TRUE(
          Apply(MarkLostCommand{{puts_[DrawBelow(puts_.size())].object.id}, map.epoch}).ok());
    } else {
      ChangeMapRandomly();
    }
  }

  void ApplyRandomCommands(int count) {
    for (int index = 0; index < count; ++index) ApplyRandomCommand();
  }

  // Takes a snapshot, and runs `apply_commands` after each of its parts.
  void ExpectEqualReplicaAfterRestore(const std::function<void()>& apply_commands) {
    const size_t snapshot_index = log.size();
    const Bytes state_at_snapshot = EncodeLogicalState(state);
    ShardSnapshotSource source(state);
    ShardState restored_state;
    while (const std::optional<Bytes> part = source.ReadNextPart()) {
      ASSERT_TRUE(ShardRestorer::RestorePart(*part, restored_state).ok());
      apply_commands();
    }
    ASSERT_TRUE(EncodeLogicalState(restored_state) == state_at_snapshot);
    for (size_t index = snapshot_index; index < log.size(); ++index) {
      ASSERT_EQ(restored_state.ApplyEntry(*Decode<ShardLogEntry>(Encode(log[index]))),
                replies[index]);
    }
    RefreshAllHealth(restored_state);
    EXPECT_TRUE(EncodeLogicalState(restored_state) == EncodeLogicalState(state));
  }

 private:
  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  std::vector<CommitRequest> puts_;
};

TEST_P(ShardSnapshotTest, SnapshotIsUnaffectedByConcurrentCommands) {
  ApplyRandomCommands(1000);
  RestartNode(0);
  RestartNode(1);
  // The snapshot begins while one stream's deletion and another's update are in progress.
  for (size_t index = 0; index < 2 * kScanStepSize; ++index) {
    PutVersion("deleted/" + std::to_string(index % 3));
    PutVersion("updated/" + std::to_string(index % 3));
  }
  map.streams["updated"].options = {.keep_last = 9, .min_age = std::chrono::seconds(20)};
  DeleteStream("deleted");
  ASSERT_TRUE(state.IsSweeping());
  ExpectEqualReplicaAfterRestore([this] { ApplyRandomCommands(80); });
}

TEST_P(ShardSnapshotTest, SnapshotSeparatesUnfinishedDeletionsOfOneStream) {
  for (int round = 0; round < 3; ++round) {
    DeleteStream("s");
    for (size_t index = 0; index < 4 * kScanStepSize; ++index) {
      PutVersion("s/" + std::to_string(DrawBelow(2000)));
    }
  }
  // These options must not apply to the deleted versions.
  DeclareStream("s", {.min_age = std::chrono::seconds(1)});
  ASSERT_EQ(state.catalog().ListDeletions().size(), 2);
  ExpectEqualReplicaAfterRestore([this] {
    PutVersion("s/" + std::to_string(DrawBelow(2000)));
    AdvanceTime(std::chrono::seconds(1));
  });
}

TEST_P(ShardSnapshotTest, SnapshotKeepsReclaimedNames) {
  const auto reclaim_random_names = [this] {
    for (int count = 0; count < 400; ++count) {
      const std::string name = "s/" + std::to_string(DrawBelow(2000));
      PutVersion(name);
      RetireVersion(name, reader.GetLatestVersion(name));
      ASSERT_TRUE(Apply(TickCommand{.idle_names = {name}}).ok());
    }
  };
  reclaim_random_names();
  ASSERT_GT(state.catalog().reclaimed_names().rows().blocks().GetRowCount(), 1);
  ExpectEqualReplicaAfterRestore(reclaim_random_names);
}

TEST_P(ShardSnapshotTest, SnapshotKeepsTheAgeChecksThatASweepPostponed) {
  DeclareStream("s", {.min_age = std::chrono::seconds(1)});
  PutVersion("s/a");
  for (size_t index = 0; index < 3 * kScanStepSize; ++index) PutVersion("t/a");
  DeclareStream("t", {.keep_last = 1 + DrawBelow(100)});
  AdvanceTime(std::chrono::seconds(2));
  ASSERT_TRUE(LookUp("s/a").ok());
  ExpectEqualReplicaAfterRestore([this] { AdvanceTime({}); });
  EXPECT_EQ(LookUp("s/a").code(), ErrorCode::kRetired);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ShardSnapshotTest, testing::Range(0, 8));

// The restored replica counts the deleted versions of "s" under "*", and the original does not.
TEST(ShardRestorerTest, RestoredReplicaAdmitsTheSamePutsNearItsBudget) {
  ShardStateDriver driver;
  driver.PutVersion("s/a");
  driver.RetireVersion("s/a", 1);
  for (size_t index = 0; index < StreamCounters::kMaxStreamCount; ++index) {
    driver.PutVersion("undeclared" + std::to_string(index));
  }
  for (size_t index = 0; index < 8 * kScanStepSize; ++index) driver.PutVersion("s/a");
  driver.DeleteStream("s");
  driver.map.streams.erase("s");
  driver.PublishMap();

  ShardState restored_state;
  ShardSnapshotSource source(driver.state);
  while (const std::optional<Bytes> part = source.ReadNextPart()) {
    ASSERT_TRUE(ShardRestorer::RestorePart(*part, restored_state).ok());
  }
  const size_t snapshot_index = driver.log.size();
  driver.memory_budget_bytes = driver.state.catalog().memory_bytes();
  driver.DeclareStream("s", {});
  while (driver.Apply(driver.MakeCommit("s/b")).ok()) {
  }
  for (size_t index = snapshot_index; index < driver.log.size(); ++index) {
    ASSERT_EQ(restored_state.ApplyEntry(driver.log[index]), driver.replies[index]);
  }
}

TEST(ShardRestorerTest, RejectsTruncatedPartsAndUnknownFormats) {
  ShardStateDriver driver;
  driver.PutVersion("s/a");
  ShardSnapshotSource source(driver.state);
  Bytes header = source.ReadNextPart().value();
  ShardState state;
  EXPECT_EQ(ShardRestorer::RestorePart(ByteView(header).first(header.size() - 1), state).code(),
            ErrorCode::kCorruption);
  header[1] = std::byte{99};
  EXPECT_NE(ShardRestorer::RestorePart(header, state).message().find("format version 99"),
            std::string::npos);
}

}  // namespace
}  // namespace rostrum
