#include "protocol/repair_messages.h"
#include "replica_fixture.h"

namespace rostrum {
namespace {

using std::chrono::minutes;
using std::chrono::seconds;
using testing::IsEmpty;

class ReplicaQuarantineTest : public ReplicaFixture {
 protected:
  bool IsReadable(NodeId node) {
    const Result<Bytes> contents = loop_.RunTask(ReadAllChunks(loop_, FindCopy(node, object_)));
    return contents.ok() && *contents == MakeTestContents(object_);
  }

  Bytes& GetFile(NodeId node) { return GetDisk(node).files.begin()->second.contents; }

  const ObjectDescriptor object_ = MakeTestObject(1, 9 * kMiB);  // Larger than the arena.
};

TEST_F(ReplicaQuarantineTest, CopyOutlastsReadErrorsAndGetsANewClaim) {
  CommitVersion(kFirst, object_);
  offers_.clear();
  GetDisk(kFirst).conditions.fails_reads = true;
  loop_.RunFor(seconds(20));
  ASSERT_EQ(offers_.size(), 1);
  EXPECT_EQ(offers_[0].claim.condition, CopyCondition::kUnreadable);
  EXPECT_EQ(Call(kFirst, ProbeCopiesRequest{{object_.id}})->size(), 1);
  loop_.RunFor(minutes(10));
  EXPECT_THAT(*Call(kFirst, ProbeCopiesRequest{{object_.id}}), IsEmpty());
  EXPECT_EQ(
      Call(kFirst, ProbeCopiesRequest{{object_.id}, /*includes_unreadable_copies=*/true})->size(),
      1);

  GetDisk(kFirst).conditions = {};
  loop_.RunFor(seconds(5));
  ASSERT_EQ(offers_.size(), 2);
  EXPECT_EQ(offers_[1].claim.condition, CopyCondition::kIntact);
  EXPECT_GT(offers_[1].claim.id, offers_[0].claim.id);
  EXPECT_TRUE(IsReadable(kFirst));
}

TEST_F(ReplicaQuarantineTest, CopyOnAHungDiskIsReplacedButNeverQuarantined) {
  CommitVersion(kFirst, object_);
  loop_.RunFor(seconds(1));
  offers_.clear();
  GetDisk(kFirst).conditions.is_hung = true;
  loop_.RunFor(seconds(20));
  ASSERT_EQ(offers_.size(), 1);
  EXPECT_EQ(offers_[0].claim.condition, CopyCondition::kOnFailingDisk);
  loop_.RunFor(minutes(10));
  EXPECT_EQ(offers_.size(), 1);
  EXPECT_EQ(Call(kFirst, ProbeCopiesRequest{{object_.id}})->size(), 1);

  GetDisk(kFirst).conditions = {};
  loop_.RunFor(seconds(5));
  ASSERT_EQ(offers_.size(), 2);
  EXPECT_EQ(offers_[1].claim.condition, CopyCondition::kIntact);
  EXPECT_GT(offers_[1].claim.id, offers_[0].claim.id);
  EXPECT_TRUE(IsReadable(kFirst));
}

TEST_F(ReplicaQuarantineTest, OnlyCopyOfAVersionWithLineageDoesNotWaitForAHungDisk) {
  CommitVersion(kFirst, object_);
  GetProcess(kFirst).store->SetMissingReplicaCount(object_.id, 1);
  offers_.clear();
  GetDisk(kFirst).conditions.is_hung = true;
  loop_.RunFor(seconds(20));
  ASSERT_EQ(offers_.size(), 1);
  EXPECT_EQ(offers_[0].claim.condition, CopyCondition::kUnreadable);
}

TEST_F(ReplicaQuarantineTest, CopyWhoseHeaderCannotBeWrittenIsVerifiedAtOnce) {
  CommitVersion(kFirst, object_);
  const HolderProcess& process = GetProcess(kFirst);
  GetDisk(kFirst).files.clear();
  ASSERT_TRUE(
      loop_.RunUntil([&] { return !process.store->GetUsage().disk_error.empty(); }, seconds(1)));
  ASSERT_TRUE(loop_.RunUntil([&] { return !process.holder->HasUnreportedCopies(); }, seconds(2)));
  ASSERT_EQ(offers_.size(), 1);
  EXPECT_EQ(offers_[0].claim.condition, CopyCondition::kUnreadable);
}

TEST_F(ReplicaQuarantineTest, UnreadableCopyIsOfferedAgainEveryHour) {
  CommitVersion(kFirst, object_);
  GetDisk(kFirst).conditions.fails_reads = true;
  loop_.RunFor(seconds(20));
  offers_.clear();
  loop_.RunFor(minutes(75));
  ASSERT_EQ(offers_.size(), 1);
  EXPECT_EQ(offers_[0].claim.condition, CopyCondition::kUnreadable);
}

TEST_F(ReplicaQuarantineTest, NodeWithAReadOnlyDiskReportsEveryReplicaAndTakesOnlyMissingOnes) {
  CommitVersion(kFirst, object_);
  CommitVersion(kFirst, MakeTestObject(2, 100));
  GetDisk(kFirst).conditions.fails_writes = true;
  loop_.RunFor(seconds(10));
  ASSERT_EQ(offers_.size(), 2);
  for (const ReplicaOffer& offer : offers_) {
    EXPECT_EQ(offer.claim.condition, CopyCondition::kOnFailingDisk);
  }

  ReplicateVersionRequest request{.record = CommitVersion(kSecond, MakeTestObject(3, 100))};
  EXPECT_EQ(Call(kFirst, request).code(), ErrorCode::kIoError);
  request.time_until_overdue = seconds(1);
  EXPECT_TRUE(Call(kFirst, request).ok());
}

TEST_F(ReplicaQuarantineTest, FileThatIsUnreadableAtTheStartMayHoldAnyCopyForAGracePeriod) {
  const ObjectDescriptor object = MakeTestObject(77, kMiB);
  CommitVersion(kThird, object, Durability::kDisk);
  GetDisk(kThird).conditions.fails_reads = true;
  RestartAfterPowerLoss(kThird);
  const ProbeCopiesRequest probe{{object.id}};
  loop_.RunFor(std::chrono::seconds(15));
  EXPECT_EQ(*Call(kThird, probe), probe.objects);
  EXPECT_TRUE(GetProcess(kThird).holder->HasUnreportedCopies());
  loop_.RunFor(std::chrono::seconds(30));
  EXPECT_TRUE(Call(kThird, probe)->empty());
  EXPECT_EQ(*Call(kThird, ProbeCopiesRequest{probe.objects, /*includes_unreadable_copies=*/true}),
            probe.objects);
  EXPECT_FALSE(GetProcess(kThird).holder->HasUnreportedCopies());
}

TEST_F(ReplicaQuarantineTest, StoppingNodeReportsTheReplicasOnItsHungDisk) {
  CommitVersion(kThird, MakeTestObject(77, kMiB), Durability::kDisk);
  GetProcess(kThird).holder->StopClaiming();
  GetDisk(kThird).conditions.is_hung = true;
  offers_.clear();
  loop_.RunFor(std::chrono::seconds(30));
  ASSERT_FALSE(offers_.empty());
  EXPECT_NE(offers_.back().claim.condition, CopyCondition::kIntact);
}

TEST_F(ReplicaQuarantineTest, FlushToADiskThatFailsReadsIsNotConfirmed) {
  CommitVersion(kFirst, MakeTestObject(2, 100));
  GetDisk(kFirst).conditions.fails_reads = true;
  loop_.RunFor(seconds(10));
  EXPECT_EQ(loop_.RunTask(GetProcess(kFirst).holder->SyncAllReplicas()).code(),
            ErrorCode::kIoError);
}

TEST_F(ReplicaQuarantineTest, CorruptCopyIsKeptUntilItsOwnNodeHasFetchedAReplacement) {
  CommitVersion(kFirst, object_);
  const ReplicateVersionRequest request{.record = CommitVersion(kSecond, object_)};
  const SpillFileId corrupt_file = GetDisk(kFirst).files.begin()->first;
  GetFile(kFirst)[kMiB] ^= std::byte{1};
  loop_.RunFor(minutes(2));

  GetDisk(kSecond).conditions.fails_reads = true;
  EXPECT_FALSE(Call(kFirst, request).ok());
  GetDisk(kSecond).conditions = {};
  loop_.RunFor(minutes(1));
  EXPECT_TRUE(GetDisk(kFirst).files.contains(corrupt_file));
  EXPECT_NE(FindCopy(kFirst, object_), nullptr);

  EXPECT_TRUE(Call(kFirst, request).ok());
  loop_.RunFor(seconds(1));
  EXPECT_EQ(offers_.back().claim.condition, CopyCondition::kIntact);
  EXPECT_FALSE(GetDisk(kFirst).files.contains(corrupt_file));
  EXPECT_TRUE(IsReadable(kFirst));
}

TEST_F(ReplicaQuarantineTest, RepairDoesNotDetachACopyThatANewIncarnationIsVerifying) {
  CommitVersion(kFirst, object_);
  const ReplicateVersionRequest request{.record = CommitVersion(kSecond, object_),
                                        .time_until_overdue = seconds(1)};
  const std::shared_ptr<Copy> copy = FindCopy(kFirst, object_);
  GetFile(kFirst)[8 * kMiB] ^= std::byte{1};
  loop_.RunFor(minutes(2));
  ASSERT_EQ(offers_.back().claim.condition, CopyCondition::kUnreadable);

  // The bytes are right again, and the renewal of the claim needs seconds to read them.
  GetFile(kFirst)[8 * kMiB] ^= std::byte{1};
  GetDisk(kFirst).conditions.min_delay = GetDisk(kFirst).conditions.max_delay = seconds(2);
  GetDisk(kSecond).conditions.fails_reads = true;
  StartNewIncarnation(kFirst);
  const Future<Result<LoadReport>> repair(loop_);
  TaskGroup tasks;
  tasks.Spawn(ResolveFuture(coordinator_.Call(kFirst, request, kNoDeadline), repair));
  EXPECT_FALSE(loop_.RunUntil([&] { return FindCopy(kFirst, object_) != copy; }, minutes(1)));
  EXPECT_EQ(repair.GetValue().code(), ErrorCode::kUnavailable);

  GetDisk(kFirst).conditions = {};
  loop_.RunFor(minutes(1));
  EXPECT_TRUE(IsReadable(kFirst));
}

TEST_F(ReplicaQuarantineTest, ScrubRewritesTheDamagedHeaderOfAPackBlock) {
  const ObjectDescriptor object =
      CommitVersion(kFirst, MakeTestObject(2, 100), Durability::kDisk).object;
  GetFile(kFirst)[30] ^= std::byte{1};
  loop_.RunFor(minutes(2));
  RestartAfterPowerLoss(kFirst);
  EXPECT_EQ(*Call(kFirst, ReadInlineRequest{object.id}), MakeTestContents(object));
}

TEST_F(ReplicaQuarantineTest, RestartedNodeVerifiesTheNewestVersionOfEachNameFirst) {
  constexpr uint64_t kObjectCount = 200;
  for (uint64_t number = 1; number <= kObjectCount; ++number) {
    const char* name = number <= kObjectCount / 2 ? "stream/early" : "stream/late";
    CommitVersion(kFirst, MakeTestObject(number, 100, name), Durability::kDisk);
  }
  RestartAfterPowerLoss(kFirst);
  ASSERT_EQ(offers_.size(), kObjectCount);
  std::vector<uint64_t> first_numbers;
  for (size_t index = 0; index < 32; ++index)
    first_numbers.push_back(offers_[index].object.counter);
  EXPECT_THAT(first_numbers, testing::IsSupersetOf({kObjectCount / 2, kObjectCount}));
}

TEST_F(ReplicaQuarantineTest, CancelledRepairThatAReaderHasJoinedLeavesNoCopy) {
  const ReplicateVersionRequest request{.record = CommitVersion(kFirst, object_)};
  GetDisk(kFirst).conditions.max_delay = std::chrono::milliseconds(100);
  const Future<Result<LoadReport>> repair(loop_);
  TaskGroup tasks;
  tasks.Spawn(ResolveFuture(coordinator_.Call(kSecond, request, kNoDeadline), repair));
  ASSERT_TRUE(loop_.RunUntil([&] { return FindCopy(kSecond, object_) != nullptr; }, seconds(1)));
  coordinator_.Send(kSecond, CancelRepairNotice{object_.id});
  EXPECT_TRUE(
      loop_.RunTask(GetProcess(kSecond).fetcher.Fetch(request.record, CopyPurpose::kRead, {}))
          .ok());
  loop_.RunFor(minutes(1));
  EXPECT_EQ(repair.GetValue().code(), ErrorCode::kCancelled);
  EXPECT_EQ(FindCopy(kSecond, object_), nullptr);
}

}  // namespace
}  // namespace rostrum
