// One shard's part of a cut. The test plays the node that coordinates it.
#include "protocol/cut_messages.h"
#include "unit/directory/directory_cluster.h"

namespace rostrum {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class CutTableTest : public DirectoryClusterTest {
 protected:
  uint64_t BeginCut() {
    return CallShard(BeginCutRequest{.attempt = 1, .hold_time = milliseconds(100)})->id;
  }
  Result<bool> ConfirmCut(uint64_t id) { return CallShard(ConfirmCutRequest{.cut_id = id}); }
  RetireRequest MakeRetirement(Version version) const {
    return {.name = "s/a", .version = version, .call_epoch = map_.epoch};
  }

  const ObjectId object_ = PutVersion("s/a", {5, 6}, 10);
};

TEST_F(CutTableTest, HoldDelaysAChangeUntilTheConfirmation) {
  const uint64_t id = BeginCut();
  EXPECT_EQ(BeginCut(), id);
  const Future<Result<EmptyReply>> retirement(loop_);
  TaskGroup tasks;
  tasks.Spawn(ResolveFuture(StartCall(MakeRetirement(1)), retirement));
  loop_.RunFor(milliseconds(30));
  EXPECT_FALSE(retirement.IsReady());
  EXPECT_TRUE(*ConfirmCut(id));
  loop_.RunFor(milliseconds(30));
  EXPECT_TRUE(retirement.IsReady());
}

TEST_F(CutTableTest, CommitAfterAnExpiredHoldFailsTheConfirmation) {
  const uint64_t id = BeginCut();
  PutVersion("s/a", {5, 6});
  EXPECT_FALSE(*ConfirmCut(id));
}

TEST_F(CutTableTest, PinsOnlyTheVersionsOfTheCutThatAreNotCopiedYet) {
  const uint64_t id = BeginCut();
  const ObjectId later_object = PutVersion("s/a", {5, 6});
  for (const Version version : {1, 2}) ASSERT_TRUE(CallShard(MakeRetirement(version)).ok());
  loop_.RunFor(seconds(1));
  EXPECT_FALSE(GetHolder(5).copies.contains(later_object));
  EXPECT_TRUE(GetHolder(5).copies.contains(object_));
  EXPECT_EQ(CallShard(LookupRequest{.name = "s/a", .pinned_input = object_})->replicas.size(), 2);
  EXPECT_EQ(CallShard(RenewCutRequest{.cut_id = id, .max_age = seconds(1)})->total, 20);
  EXPECT_EQ(CallShard(RenewCutRequest{.cut_id = id, .max_age = seconds(0)})->total, 0);
  loop_.RunFor(seconds(1));
  EXPECT_TRUE(GetHolder(5).copies.empty());
}

TEST_F(CutTableTest, NewLeaderConfirmsNoCutAndReleasesItsPinsAtTheirExpiry) {
  const uint64_t id = BeginCut();
  const TimePoint expiry = loop_.MakeDeadline(kCutLifetime);
  ASSERT_TRUE(CallShard(MakeRetirement(1)).ok());
  KillNode(1);
  EXPECT_EQ(ConfirmCut(id).code(), ErrorCode::kNotFound);
  loop_.RunFor(loop_.GetTimeUntil(expiry) + seconds(1));
  EXPECT_TRUE(GetHolder(5).copies.empty());
}

TEST_F(CutTableTest, NewLeaderKeepsThePinsOfARenewedCutUntilItEnds) {
  RenewCutRequest renewal{.cut_id = BeginCut(), .max_age = Duration::max()};
  const auto renew_beyond_lifetime = [&] {
    for (int index = 0; index < 20; ++index) {
      ASSERT_TRUE(CallShard(renewal).ok());
      loop_.RunFor(kCutLifetime / 15);
    }
  };
  ASSERT_TRUE(CallShard(MakeRetirement(1)).ok());
  renew_beyond_lifetime();
  KillNode(1);
  renew_beyond_lifetime();
  EXPECT_TRUE(GetHolder(5).copies.contains(object_));
  EXPECT_TRUE(CallShard(LookupRequest{.name = "s/a", .pinned_input = object_}).ok());
  renewal.max_age = Duration::min();
  ASSERT_TRUE(CallShard(renewal).ok());
  loop_.RunFor(seconds(1));
  EXPECT_TRUE(GetHolder(5).copies.empty());
}

TEST_F(CutTableTest, NewLeaderPinsNothingForACutThatHasEnded) {
  ASSERT_TRUE(CallShard(RenewCutRequest{.cut_id = BeginCut(), .max_age = Duration::min()}).ok());
  KillNode(1);
  ASSERT_TRUE(CallShard(MakeRetirement(1)).ok());
  loop_.RunFor(seconds(1));
  EXPECT_TRUE(GetHolder(5).copies.empty());
}

}  // namespace
}  // namespace rostrum
