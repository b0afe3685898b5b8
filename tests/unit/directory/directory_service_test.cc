#include <gmock/gmock.h>

#include "directory/state/stream_sweeper.h"
#include "protocol/run_messages.h"
#include "unit/directory/directory_cluster.h"

namespace rostrum {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::IsEmpty;

using DirectoryServiceTest = DirectoryClusterTest;

TEST_F(DirectoryServiceTest, RejectsInvalidRequests) {
  EXPECT_EQ(CallShard(LookupRequest{.name = "s/a", .selector = {.version = 0}}).code(),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(CallShard(LookupRequest{.name = "s/a", .selector = {.version = 1, .step = 1}}).code(),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(CallShard(AckRequest{{}, "s/a", "g", 2, 1}).code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(CallShard(ListRequest{.pattern = "*", .limit = 0}).code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(CallShard(RollBackRequest{.pattern = "*"}).code(), ErrorCode::kInvalidArgument);
}

TEST_F(DirectoryServiceTest, WaitingLookupSurvivesALeaderFailure) {
  const Future<Result<VersionRecord>> record(loop_);
  TaskGroup tasks;
  const LookupRequest request{.name = "s/a", .selector = {.version = 2}, .wait_time = seconds(30)};
  tasks.Spawn(ResolveFuture(StartCall(request), record));
  PutVersion("s/a", {5, 6});
  KillNode(1);
  loop_.RunFor(seconds(3));
  EXPECT_FALSE(record.IsReady());
  PutVersion("s/a", {5, 6});
  loop_.RunFor(milliseconds(5));
  ASSERT_TRUE(record.IsReady());
  EXPECT_EQ(record.GetValue()->version, 2);
}

TEST_F(DirectoryServiceTest, WaitingLookupEndsWithNotFound) {
  const TimePoint start_time = loop_.GetTime();
  EXPECT_EQ(CallShard(LookupRequest{.name = "s/a", .wait_time = seconds(2)}).code(),
            ErrorCode::kNotFound);
  EXPECT_GE(loop_.GetTime() - start_time, seconds(2));
}

TEST_F(DirectoryServiceTest, IsolatedLeaderDoesNotAnswerALookup) {
  PutVersion("s/a", {5, 6});
  network_.IsolateNode(NodeId{1});
  const LookupRequest request{.name = "s/a"};
  EXPECT_EQ(loop_.RunTask(processes_[1]->rpc.Call(NodeId{1}, request, kNoDeadline)).code(),
            ErrorCode::kNotLeader);
}

TEST_F(DirectoryServiceTest, NewLeaderDeliversUnconfirmedDrops) {
  PutVersion("s/a", {5, 6});
  network_.BlockLink(NodeId{1}, NodeId{6});
  ASSERT_TRUE(CallShard(RetireRequest{.name = "s/a", .version = 1}).ok());
  loop_.RunFor(milliseconds(5));
  EXPECT_THAT(GetHolder(5).copies, IsEmpty());
  EXPECT_EQ(GetHolder(6).copies.size(), 1);
  KillNode(1);
  loop_.RunFor(seconds(3));
  EXPECT_THAT(GetHolder(6).copies, IsEmpty());
}

TEST_F(DirectoryServiceTest, AwaitEpochReturnsOnceAStreamChangeHasReachedEveryVersion) {
  for (size_t index = 0; index < 6 * kScanStepSize; ++index) {
    PutVersion(index % 2 == 0 ? "updated/a" : "deleted/a", {5, 6});
  }
  map_.streams["updated"].options.keep_last = 1;
  map_.streams["deleted"].deletion_epoch = GetSuccessor(map_.epoch);
  PublishMap();
  PutVersion("deleted/a", {5, 6});
  EXPECT_EQ(LookUp("deleted/a")->version, 1);
  ASSERT_TRUE(CallShard(AwaitEpochRequest{.epoch = map_.epoch}).ok());
  ShardStatus status = GetShardStatus();
  EXPECT_EQ(status.streams["updated"].live.version_count, 1);
  EXPECT_EQ(status.streams["deleted"].live.version_count, 1);
  EXPECT_EQ(GetHolder(5).copies.size(), 2);
}

TEST_F(DirectoryServiceTest, VersionWithoutMinAgeKeepsItsAgeAcrossALeaderFailure) {
  PutVersion("s/a", {5, 6});
  loop_.RunFor(seconds(42));
  KillNode(1);
  map_.streams["s"].options.min_age = seconds(35);
  PublishMap();
  loop_.RunFor(seconds(5));
  EXPECT_EQ(LookUp("s/a").code(), ErrorCode::kRetired);
}

TEST_F(DirectoryServiceTest, IdleTimeNeedsNoEntriesAndIsCountedOnce) {
  PutVersion("s/a", {5, 6});
  loop_.RunFor(seconds(1));
  const Duration start_time = CallShard(ReadClockRequest())->log_time;
  loop_.RunFor(seconds(24));
  EXPECT_EQ(CallShard(ReadClockRequest())->log_time, start_time);
  KillNode(1);
  PutVersion("s/b", {5, 6});
  EXPECT_THAT(CallShard(ReadClockRequest())->log_time - start_time,
              testing::AllOf(testing::Ge(seconds(24)), testing::Le(seconds(27))));
}

TEST_F(DirectoryServiceTest, IdleShardEnforcesMinAgeAcrossALeaderFailure) {
  map_.streams["s"].options.min_age = seconds(60);
  PublishMap();
  PutVersion("s/a", {5, 6});
  loop_.RunFor(seconds(42));
  KillNode(1);
  loop_.RunFor(seconds(17));
  EXPECT_TRUE(LookUp("s/a").ok());
  loop_.RunFor(seconds(8));
  EXPECT_EQ(LookUp("s/a").code(), ErrorCode::kRetired);
}

}  // namespace
}  // namespace rostrum
