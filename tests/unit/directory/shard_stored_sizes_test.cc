// A shard can read back what it writes, however large its tables grow, and replays an earlier
// release's log as that release applied it.
#include <gtest/gtest.h>

#include <random>

#include "directory/state/name_state.h"
#include "support/shard_state_driver.h"

namespace rostrum {
namespace {

class ShardStoredSizesTest : public testing::Test, public ShardStateDriver {
 protected:
  static uint64_t ComputeStateChecksum(const ShardState& shard_state) {
    uint64_t checksum = 0;
    for (ShardSnapshotSource source(shard_state, &checksum); source.ReadNextPart();) {
    }
    return checksum;
  }

  static void CopyState(const ShardState& source_state, ShardState& copy) {
    ShardSnapshotSource source(source_state);
    while (const std::optional<Bytes> part = source.ReadNextPart())
      ASSERT_TRUE(ShardRestorer::RestorePart(*part, copy).ok());
  }

  void PutOutput(const std::string& name, uint64_t source_id, uint64_t number) {
    CommitRequest put = MakeCommit(name);
    put.sequence = number;
    put.sequence_source.id = source_id;
    ASSERT_TRUE(Apply(put).ok());
  }

  void ApplyNextRun(const std::string& stream) {
    RunRecord record = state.runs().GetStream(stream).record;
    ++record.revision;
    record.run = {.id = record.run.id + 1, .revision = record.revision, .name_count = 1};
    ASSERT_TRUE(Apply(ApplyRunRecordCommand{stream, map.epoch, record}).ok());
  }

  void ChangeRandomStream() {
    const std::string suffix = std::string(200, 'x') + std::to_string(random_() % 3000);
    if (const uint64_t choice = random_() % 40; choice < 20) {
      ApplyNextRun("run" + suffix);
    } else if (choice < 38) {
      PutOutput("output" + suffix, /*source_id=*/1, /*number=*/log.size());
    } else {
      DeleteStream((choice == 38 ? "run" : "output") + suffix);
      map.streams.clear();
    }
  }

  // The last puts exceed the budget.
  void FillShardAsRelease2() {
    rules = ShardRules::kRelease2;
    memory_budget_bytes = 128 * kKiB;
    PublishMap();
    for (int index = 0; index < 10; ++index) ApplyNextRun("field" + std::to_string(index));
    for (int index = 0; index < 600; ++index) std::ignore = Apply(MakeCommit("sample/0"));
  }

 private:
  std::mt19937_64 random_{1};
};

TEST_F(ShardStoredSizesTest, NoSnapshotPartGrowsWithTheNumberOfStreams) {
  for (int index = 0; index < 8000; ++index) ChangeRandomStream();
  FinishSweep();
  const uint64_t checksum = ComputeStateChecksum(state);
  const size_t snapshot_index = log.size();
  ShardSnapshotSource source(state);
  ShardState copy;
  while (const std::optional<Bytes> part = source.ReadNextPart()) {
    EXPECT_LT(part->size(), 80 * kKiB);
    ASSERT_TRUE(ShardRestorer::RestorePart(*part, copy).ok());
    for (int index = 0; index < 50; ++index) ChangeRandomStream();
  }
  EXPECT_EQ(ComputeStateChecksum(copy), checksum);
  for (size_t index = snapshot_index; index < log.size(); ++index)
    ASSERT_EQ(copy.ApplyEntry(log[index]), replies[index]);
  EXPECT_EQ(ComputeStateChecksum(copy), ComputeStateChecksum(state));
  EXPECT_EQ(copy.GetMemoryBytes(), state.GetMemoryBytes());
}

TEST_F(ShardStoredSizesTest, OutputStreamTakesAFewBytesUntilItsDeletion) {
  for (int index = 0; index < 1000; ++index) PutOutput("result_" + std::to_string(index), 1, 1);
  EXPECT_LT(state.runs().memory_bytes(), 1000 * 16);
  EXPECT_TRUE(state.runs().IsStreamDerived("result_17"));
  EXPECT_FALSE(state.runs().IsStreamDerived("result_"));
  DeleteStream("result_17");
  EXPECT_FALSE(state.runs().IsStreamDerived("result_17"));
}

TEST_F(ShardStoredSizesTest, HistoryOfALongNameIsRestoredInPages) {
  constexpr uint64_t kVersionCount = 20'000;
  for (uint64_t index = 0; index < kVersionCount; ++index)
    PutOutput("output/0", MixBits(1 + index % 3), index + 1);
  const NameState exported =
      reader.Read(ListNameStatesRequest{.pattern = "*", .includes_history = true}).names.at(0);
  DeleteStream("output");
  FinishSweep();
  for (uint64_t index = 0; index < kVersionCount; ++index) PutVersion("output/0");

  const Result<std::vector<HistoryPage>> pages = SplitNameHistory(exported.history);
  ASSERT_TRUE(pages.ok());
  ASSERT_GT(pages->size(), 2);
  for (const HistoryPage& page : *pages) {
    EXPECT_LT(Encode(page).size(), exported.history.size() / 2);
    const RestoreNameRequest request{{}, "output/0", kVersionCount, kVersionCount,
                                     {}, map.epoch,  page};
    for (int attempt = 0; attempt < 2; ++attempt) ASSERT_TRUE(Apply(request).ok());
  }
  EXPECT_TRUE(reader.Read(ListNameStatesRequest{.pattern = "*", .includes_history = true})
                  .names.at(0)
                  .history == exported.history);
}

TEST_F(ShardStoredSizesTest, FragmentsOfAHistorySurviveRepeatsAndASnapshot) {
  for (uint64_t index = 1; index <= 10; ++index) PutOutput("output/0", MixBits(index), index);
  for (Version version = 1; version <= 10; ++version) RetireVersion("output/0", version);
  const NameState exported =
      reader.Read(ListNameStatesRequest{.pattern = "*", .includes_history = true}).names.at(0);
  DeleteStream("output");
  FinishSweep();

  const ByteView history = exported.history;
  const auto make_request = [&](size_t offset, size_t end_offset) {
    const Fragment fragment{CopyBytes(history.subspan(offset, end_offset - offset)),
                            end_offset < history.size()};
    return RestoreNameRequest{{}, "output/0", 0, 10, {}, map.epoch, {{{}, offset, fragment}}};
  };
  EXPECT_EQ(Apply(make_request(10, 20)).code(), ErrorCode::kInvalidArgument);
  for (const size_t offset : {0, 10, 0, 10})
    ASSERT_TRUE(Apply(make_request(offset, offset + 10)).ok());
  ShardState copy;
  CopyState(state, copy);
  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSERT_TRUE(Apply(make_request(20, history.size())).ok());
    EXPECT_EQ(copy.ApplyEntry(log.back()), replies.back());
  }
  EXPECT_EQ(ShardReader(copy)
                .Read(ListNameStatesRequest{.pattern = "*", .includes_history = true})
                .names.at(0)
                .history,
            exported.history);
}

// Release 0.2 charged 680 bytes for the runs of a stream, and release 0.4 charged 984.
constexpr Version kPutCountOfRelease2 = 457;
constexpr Version kPutCountOfRelease4 = 445;

TEST_F(ShardStoredSizesTest, FullShardOfRelease2AdmitsThePutsThatItAcknowledged) {
  FillShardAsRelease2();
  ShardState copy;
  CopyState(state, copy);
  state.ApplyDeferredEntries(kCurrentShardRules);  // As a leader does.
  EXPECT_EQ(reader.GetLatestVersion("sample/0"), kPutCountOfRelease2);
  rules = kCurrentShardRules;
  AdvanceTime({});
  copy.ApplyEntry(log.back());
  EXPECT_EQ(ComputeStateChecksum(copy), ComputeStateChecksum(state));
  EXPECT_EQ(copy.GetMemoryBytes(), state.GetMemoryBytes());
}

TEST_F(ShardStoredSizesTest, LogThatRelease4HasContinuedKeepsItsVersionNumbers) {
  FillShardAsRelease2();
  rules = ShardRules::kRelease4;
  AdvanceTime({});
  EXPECT_EQ(reader.GetLatestVersion("sample/0"), kPutCountOfRelease4);
}

TEST_F(ShardStoredSizesTest, ListingOfALongNameHasOnlyItsRanges) {
  VersionSet live_versions;
  for (Version version = 1; version <= 5000; ++version) {
    PutOutput("output/0", MixBits(1), version);
    if (version < 4 || MixBits(version) % 300 == 0) {
      RetireVersion("output/0", version);
    } else {
      live_versions.InsertRange({version, version});
    }
  }
  const NameStatePage page = reader.Read(ListNameStatesRequest{.pattern = "*"});
  EXPECT_LT(Encode(page).size(), kKiB);
  EXPECT_EQ(Encode(page.names.at(0).live_versions), Encode(live_versions));
}

TEST_F(ShardStoredSizesTest, OutputStreamOfRelease4IsCompacted) {
  rules = ShardRules::kRelease4;
  PutOutput("result", 1, 1);
  ApplyNextRun("field");
  rules = kCurrentShardRules;
  const uint64_t memory_bytes = state.GetMemoryBytes();
  ASSERT_TRUE(Apply(TickCommand{.derived_streams = {"field", "result"}}).ok());
  EXPECT_LT(state.GetMemoryBytes(), memory_bytes - 900);
  EXPECT_TRUE(state.runs().IsStreamDerived("result"));
  EXPECT_EQ(state.runs().GetStream("field").record.run.id, 1);
}

}  // namespace
}  // namespace rostrum
