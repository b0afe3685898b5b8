// Commands that affect any number of versions must do a bounded amount of work per log entry.
#include <gmock/gmock.h>

#include "support/shard_state_driver.h"

namespace rostrum {
namespace {

using testing::ElementsAre;

class ShardBoundedWorkTest : public testing::Test, public ShardStateDriver {
 protected:
  static std::string MakeName(size_t index) { return "s/" + std::to_string(index); }

  void PutNames(size_t name_count, std::optional<int64_t> step = std::nullopt) {
    for (size_t index = 0; index < name_count; ++index) PutVersion(MakeName(index), step);
  }

  size_t CountVersions() const { return state.catalog().versions().GetRowCount(); }

  std::vector<std::string> ListNames() const {
    std::vector<std::string> names;
    for (const VersionRecord& record : reader.Read(ListRequest{{}, "*", "", 100})) {
      names.push_back(record.object.name);
    }
    return names;
  }

  // Returns the number of log entries.
  size_t RetireAfterStep(int64_t step, const std::function<void()>& run_between_entries) {
    RetireAfterStepRequest request{{}, "s/*", step, state.time()};
    for (size_t entry_count = 1;; ++entry_count) {
      const size_t version_count = CountVersions();
      const RetireAfterStepRequest::Reply cursor = *Apply(request);
      EXPECT_LE(version_count - CountVersions(), Retention::kMaxRetirementCount);
      if (!cursor) return entry_count;
      request.cursor = *cursor;
      run_between_entries();
    }
  }
};

TEST_F(ShardBoundedWorkTest, DeletionHidesEveryNameButWritesOnlyOneStepOfRows) {
  constexpr size_t kNameCount = 4 * kScanStepSize;
  PutNames(kNameCount);
  for (const char* name : {"r/a", "s", "s-a", "s/", "s0"}) PutVersion(name);
  const Catalog& catalog = state.catalog();
  std::map<NameId, Bytes> old_rows;
  for (const NameId id : catalog.ListNames("*")) old_rows[id] = Encode(catalog.GetName(id));

  DeleteStream("s");
  const auto was_written = [&](const auto& entry) {
    return !catalog.names().Contains(entry.first) ||
           Encode(catalog.GetName(entry.first)) != entry.second;
  };
  EXPECT_LE(std::ranges::count_if(old_rows, was_written), kScanStepSize);
  EXPECT_THAT(ListNames(), ElementsAre("r/a", "s-a", "s0"));
  for (size_t index = 0; index < kNameCount; ++index) {
    ASSERT_EQ(LookUp(MakeName(index)).code(), ErrorCode::kNotFound);
  }
  FinishSweep();
  EXPECT_EQ(catalog.names().GetRowCount(), 3);
  EXPECT_EQ(CountVersions(), 3);
}

TEST_F(ShardBoundedWorkTest, UnfinishedDeletionsSpareTheNamesThatArePutAfterThem) {
  constexpr size_t kNameCount = 2 * kScanStepSize;
  for (int round = 0; round < 3; ++round) {
    DeleteStream("s");
    PutNames(kNameCount, round);
  }
  ASSERT_EQ(state.catalog().ListDeletions().size(), 2);
  FinishSweep();
  EXPECT_EQ(CountVersions(), kNameCount);
  for (size_t index = 0; index < kNameCount; ++index) {
    ASSERT_EQ(LookUp(MakeName(index), {.version = 1})->metadata.step, 2);
  }
  DeleteStream("s");
  EXPECT_EQ(LookUp(MakeName(0)).code(), ErrorCode::kNotFound);
}

TEST_F(ShardBoundedWorkTest, RetireAfterStepContinuesWithinANameAndSparesLaterPuts) {
  constexpr int64_t kVersionCount = 2 * Retention::kMaxRetirementCount + 10;
  for (int64_t step = 1; step <= kVersionCount; ++step) PutVersion("s/a", step);
  for (const int64_t step : {3, 2}) PutVersion("s/b", step);
  EXPECT_EQ(RetireAfterStep(2, [this] { PutVersion("s/b", 3); }), 3);
  EXPECT_THAT(ListLiveVersions("s/a"), ElementsAre(1, 2));
  EXPECT_THAT(ListLiveVersions("s/b"), ElementsAre(2, 3, 4));
}

TEST_F(ShardBoundedWorkTest, RetireAfterStepVisitsABoundedNumberOfNames) {
  PutNames(Retention::kMaxVisitCount, 1);
  EXPECT_GT(RetireAfterStep(1, [] {}), 1);
  EXPECT_EQ(CountVersions(), Retention::kMaxVisitCount);
  RetireAfterStep(0, [] {});
  EXPECT_EQ(CountVersions(), 0);
}

TEST_F(ShardBoundedWorkTest, ExpiredPutsAreEvictedInSteps) {
  PutNames(PutHistory::kMaxEvictionsPerRequest);
  const CommitRequest put = PutVersion("t/a");
  PutNames(PutHistory::kMinPutCount);
  time = state.time() + PutHistory::kMinAge;
  EXPECT_EQ(Apply(put)->outcome, CommitOutcome::kCommitted);
  AdvanceTime({});
  EXPECT_EQ(Apply(put)->outcome, CommitOutcome::kExpired);
}

TEST_F(ShardBoundedWorkTest, OverdueAgeChecksRunInSteps) {
  DeclareStream("s", {.min_age = std::chrono::seconds(1)});
  PutNames(Retention::kMaxRetirementCount + 10);
  AdvanceTime(std::chrono::seconds(2));
  EXPECT_EQ(CountVersions(), 10);
  EXPECT_LT(state.GetNextDeadline().value(), state.time());
  AdvanceTime({});
  EXPECT_EQ(CountVersions(), 0);
}

}  // namespace
}  // namespace rostrum
