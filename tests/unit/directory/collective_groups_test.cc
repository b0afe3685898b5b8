#include "directory/state/collective_groups.h"

#include <gmock/gmock.h>

#include "support/shard_state_driver.h"

namespace rostrum {
namespace {

class CollectiveGroupsTest : public testing::Test, public ShardStateDriver {
 protected:
  // Returns the request for the reader's reports.
  ReportReaderRequest StartReader(uint32_t rank, uint32_t size, std::string group = "g") {
    ReportReaderRequest request{.epoch = state.map().epoch,
                                .member = {"s", std::move(group), ++member_count_},
                                .rank = rank,
                                .size = size};
    request.start_time = Apply(request)->start_time;
    request.kind = ReaderReportKind::kRead;
    return request;
  }

  // Returns whether the report completes `step`.
  bool ReadStep(ReportReaderRequest report, int64_t step) {
    report.step = {step};
    return Apply(report)->lost_names.has_value();
  }

  // At the test's end, that replica applies the later entries, and must equal `state`.
  void StartReplicaFromSnapshot() {
    ShardSnapshotSource source(state);
    while (const std::optional<Bytes> part = source.ReadNextPart()) {
      ASSERT_TRUE(ShardRestorer::RestorePart(*part, replica_).ok());
    }
    replica_index_ = log.size();
  }

  void TearDown() override {
    for (; replica_index_ < log.size(); ++replica_index_) {
      const auto entry = Decode<ShardLogEntry>(Encode(log[replica_index_]));
      ASSERT_EQ(replica_.ApplyEntry(*entry), replies[replica_index_]);
    }
    EXPECT_TRUE(Encode(replica_.collective_groups().table()) ==
                Encode(state.collective_groups().table()));
  }

 private:
  uint64_t member_count_ = 0;
  ShardState replica_;
  size_t replica_index_ = 0;
};

TEST_F(CollectiveGroupsTest, LastOfManyRanksCompletesAStepAlsoAfterASnapshot) {
  constexpr uint32_t kSize = 21;
  for (uint32_t rank = 1; rank < kSize; ++rank) {
    ReportReaderRequest report = StartReader(rank, kSize);
    if (rank == 9) report.lost_names = {"s/9"};
    EXPECT_FALSE(ReadStep(report, 0));
    EXPECT_FALSE(ReadStep(report, 0));
  }
  StartReplicaFromSnapshot();
  ReportReaderRequest report = StartReader(0, kSize);
  EXPECT_EQ(Apply(report)->lost_names, LostNames{"s/9"});
  EXPECT_TRUE(ReadStep(report, 0)) << "a retry must complete the step too";
  report.kind = ReaderReportKind::kConsumed;
  ASSERT_TRUE(Apply(report).ok());
  EXPECT_THAT(state.collective_groups().table().at({"s", "g"}).pending_steps, testing::IsEmpty());
}

TEST_F(CollectiveGroupsTest, StartFencesThePredecessorAndDiscardsItsReports) {
  const ReportReaderRequest predecessor = StartReader(0, 2);
  const ReportReaderRequest other = StartReader(1, 2);
  EXPECT_FALSE(ReadStep(predecessor, 1));
  ReportReaderRequest successor = StartReader(0, 2);
  EXPECT_EQ(Apply(predecessor).code(), ErrorCode::kFenced);
  EXPECT_FALSE(ReadStep(other, 1));
  EXPECT_FALSE(ReadStep(successor, 2));

  ReportReaderRequest repeated_start = successor;
  repeated_start.kind = ReaderReportKind::kStart;
  EXPECT_EQ(Apply(repeated_start)->start_time, successor.start_time);
  EXPECT_TRUE(ReadStep(other, 2));

  StartReader(2, 3);
  EXPECT_EQ(Apply(successor).code(), ErrorCode::kFenced);
}

TEST_F(CollectiveGroupsTest, DeletionRemovesTheGroups) {
  const ReportReaderRequest report = StartReader(0, 2);
  EXPECT_FALSE(ReadStep(report, 1));
  DeleteStream("s");
  EXPECT_THAT(state.collective_groups().table(), testing::IsEmpty());
  EXPECT_EQ(Apply(report).code(), ErrorCode::kNotFound);
  EXPECT_FALSE(ReadStep(StartReader(1, 2), 1));
}

TEST_F(CollectiveGroupsTest, LimitsSpareThePartialAcknowledgementOfAQuietGroup) {
  EXPECT_FALSE(ReadStep(StartReader(0, 2, "quiet"), 1));
  const ReportReaderRequest evicted_reader = StartReader(0, 1, "evicted");
  for (int index = 0; index < 4100; ++index) StartReader(0, 1, std::to_string(index));
  EXPECT_FALSE(state.collective_groups().table().contains({"s", "evicted"}));
  EXPECT_TRUE(ReadStep(evicted_reader, 1));

  const ReportReaderRequest fast_reader = StartReader(0, ReportReaderRequest::kMaxSize);
  for (int64_t step = 0; step < 1000; ++step) {
    if (step == 300) StartReplicaFromSnapshot();
    ReadStep(fast_reader, step);
  }
  EXPECT_EQ(state.collective_groups().table().at({"s", "g"}).pending_steps.size(),
            CollectiveGroups::kMaxStepCost / 129);
  EXPECT_TRUE(ReadStep(StartReader(1, 2, "quiet"), 1));
}

}  // namespace
}  // namespace rostrum
