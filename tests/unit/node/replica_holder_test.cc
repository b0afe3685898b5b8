#include "protocol/repair_batch_messages.h"
#include "replica_fixture.h"

namespace rostrum {
namespace {

using std::chrono::minutes;
using std::chrono::seconds;
using testing::ElementsAre;

class ReplicaHolderTest : public ReplicaFixture {
 protected:
  Generation DropReplica(const ObjectDescriptor& object, ReplicaId replica) {
    return Call(replica.node, DropReplicasRequest{{{object.id, replica}}})->decided_below;
  }

  void EndPut(const PutEndedNotice& notice) {
    coordinator_.Send(kFirst, notice);
    loop_.RunFor(seconds(1));
  }

  const ObjectDescriptor small_ = MakeTestObject(1, 100);
  const ObjectDescriptor large_ = MakeTestObject(2, kMiB);
};

TEST_F(ReplicaHolderTest, CommittedReplicaStaysUntilItsExactClaimIsDropped) {
  const ReplicaId replica = Call(kFirst, MakeStoreRequest(small_))->claim->id;
  EndPut({small_.id, replica, 1});
  loop_.RunFor(minutes(10));
  DropReplica(small_, {kFirst, replica.incarnation, GetSuccessor(replica.generation)});
  DropReplica(small_, {kFirst, GetSuccessor(replica.incarnation), replica.generation});
  EXPECT_EQ(*Call(kFirst, ReadInlineRequest{small_.id}), MakeTestContents(small_));
  EXPECT_TRUE(offers_.empty());
  EXPECT_EQ(GetProcess(kFirst).inline_counters.received_bytes, small_.size);
  EXPECT_EQ(GetProcess(kFirst).inline_counters.sent_bytes, small_.size);

  DropReplica(small_, replica);
  EXPECT_EQ(Call(kFirst, ReadInlineRequest{small_.id}).code(), ErrorCode::kNotFound);
}

TEST_F(ReplicaHolderTest, DropMayOvertakeTheEndOfThePut) {
  const ReplicaId replica = Call(kFirst, MakeStoreRequest(small_))->claim->id;
  EXPECT_GT(DropReplica(small_, replica), replica.generation);
  EndPut({small_.id, replica, 1});
  EXPECT_EQ(GetProcess(kFirst).store->GetUsage().ram_used_bytes, 0);
}

TEST_F(ReplicaHolderTest, DelayedRequestAndNoticeAfterADropLeaveNoCopy) {
  const ReplicaId replica = CommitVersion(kFirst, large_).replicas[0];
  DropReplica(large_, replica);
  ASSERT_TRUE(Call(kFirst, MakeStoreRequest(large_)).ok());
  EndPut({large_.id, replica, 2});
  EXPECT_EQ(FindCopy(kFirst, large_), nullptr);
}

TEST_F(ReplicaHolderTest, StoppingNodeMakesNoClaim) {
  StoreReplicaRequest request = MakeStoreRequest(large_);
  ASSERT_TRUE(Call(kFirst, request).ok());
  GetProcess(kFirst).holder->StopClaiming();
  ClaimFirstCopy(kSecond, large_);
  request.sources = {kSecond};
  EXPECT_EQ(Call(kFirst, request).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(Call(kFirst, MakeStoreRequest(small_)).code(), ErrorCode::kUnavailable);
}

TEST_F(ReplicaHolderTest, DecidedBoundStopsAtTheFirstUndecidedClaim) {
  const ReplicaId undecided = ClaimFirstCopy(kFirst, small_);
  EXPECT_EQ(DropReplica(large_, CommitVersion(kFirst, large_).replicas[0]), undecided.generation);
}

TEST_F(ReplicaHolderTest, UnconfirmedClaimIsDeletedOnlyAfterTheShardRefusesIt) {
  ASSERT_TRUE(Call(kFirst, MakeStoreRequest(small_)).ok());
  network_.IsolateNode(kShardLeader);
  EndPut({.object = small_.id});
  loop_.RunFor(minutes(5));
  EXPECT_NE(FindCopy(kFirst, small_), nullptr);
  network_.HealPartitions();
  loop_.RunFor(seconds(10));
  EXPECT_EQ(FindCopy(kFirst, small_), nullptr);
}

TEST_F(ReplicaHolderTest, CoordinatorRestartOffersClaimsAndDeletesIncompleteCopies) {
  ASSERT_TRUE(Call(kFirst, MakeStoreRequest(small_))->claim);
  ASSERT_FALSE(Call(kFirst, MakeStoreRequest(large_))->claim);
  records_[1] = {};
  StartNewIncarnation(kCoordinator);
  EXPECT_EQ(offers_.size(), 1);
  EXPECT_NE(FindCopy(kFirst, small_), nullptr);
  EXPECT_EQ(FindCopy(kFirst, large_), nullptr);
}

TEST_F(ReplicaHolderTest, LeaseOfACoordinatorAheadOfTheMapLastsWhileItIsRenewed) {
  StoreReplicaRequest request = MakeStoreRequest(large_);
  request.coordinator_incarnation = Incarnation{2};
  ASSERT_TRUE(Call(kFirst, request).ok());
  const std::shared_ptr<Copy> copy = FindCopy(kFirst, large_);
  for (int i = 0; i < 60; ++i) ASSERT_TRUE(Call(kFirst, request).ok());
  EXPECT_EQ(FindCopy(kFirst, large_), copy);
  loop_.RunFor(minutes(1));
  EXPECT_EQ(FindCopy(kFirst, large_), nullptr);
}

TEST_F(ReplicaHolderTest, RepeatedRequestUsesOtherSourcesAndRaisesDurability) {
  ClaimFirstCopy(kSecond, large_);
  StoreReplicaRequest request = MakeStoreRequest(large_);
  request.sources = {kThird};
  EXPECT_FALSE(Call(kFirst, request).ok());
  request.sources = {kSecond};
  const ReplicaClaim in_memory = Call(kFirst, request)->claim.value();
  EXPECT_EQ(GetDisk(kFirst).sync_count, 0);
  request.durability = Durability::kDisk;
  const ReplicaClaim on_disk = Call(kFirst, request)->claim.value();
  EXPECT_EQ(on_disk.id, in_memory.id);
  EXPECT_EQ(on_disk.durability, Durability::kDisk);
  EXPECT_EQ(GetDisk(kFirst).sync_count, 1);
}

TEST_F(ReplicaHolderTest, FailedSyncYieldsNoClaim) {
  GetDisk(kFirst).conditions.fails_writes = true;
  StoreReplicaRequest request = MakeStoreRequest(small_);
  request.durability = Durability::kDisk;
  EXPECT_EQ(Call(kFirst, request).code(), ErrorCode::kIoError);
  EndPut({.object = small_.id});
  EXPECT_EQ(FindCopy(kFirst, small_), nullptr);
}

TEST_F(ReplicaHolderTest, NewIncarnationOffersItsIntactCopiesInBatches) {
  constexpr size_t kObjectCount = 200;
  for (size_t i = 1; i <= kObjectCount; ++i) CommitVersion(kFirst, MakeTestObject(i, small_.size));
  FindCopy(kFirst, small_)->PinMemory()->GetChunk(0)[0] ^= std::byte{1};
  StartNewIncarnation(kFirst);
  EXPECT_EQ(FindCopy(kFirst, small_), nullptr);
  EXPECT_EQ(offers_.size(), kObjectCount - 1);
  EXPECT_LE(offer_request_count_, 3);
  for (const ReplicaOffer& offer : offers_) EXPECT_EQ(offer.claim.id.incarnation, Incarnation{2});
}

TEST_F(ReplicaHolderTest, FirstCopyIsNotOfferedBeforeItsPutEnds) {
  const ReplicaId old_replica = ClaimFirstCopy(kFirst, small_);
  records_[1] = {};
  StartNewIncarnation(kFirst);
  loop_.RunFor(minutes(5));
  EXPECT_TRUE(offers_.empty());
  GetProcess(kFirst).holder->EndPut({small_.id, old_replica, 1});
  loop_.RunFor(seconds(1));
  ASSERT_EQ(offers_.size(), 1);
  EXPECT_EQ(offers_[0].claim.id.incarnation, Incarnation{2});
}

TEST_F(ReplicaHolderTest, RestartedNodeKeepsLiveVersionsAndDeletesRetiredOnes) {
  map_.streams["stream"].options.durability = Durability::kDisk;
  CommitVersion(kFirst, small_, Durability::kDisk);
  CommitVersion(kFirst, large_, Durability::kDisk);
  records_.erase(2);
  RestartAfterPowerLoss(kFirst);
  ASSERT_EQ(offers_.size(), 2);
  EXPECT_EQ(offers_[0].claim.durability, Durability::kDisk);
  EXPECT_THAT(*Call(kFirst, ProbeCopiesRequest{{small_.id, large_.id}}), ElementsAre(small_.id));
  EXPECT_EQ(GetDisk(kFirst).files.size(), 1);
}

TEST_F(ReplicaHolderTest, ScrubReportsCorruptionInEitherTier) {
  const ReplicaId in_memory = CommitVersion(kFirst, large_).replicas[0];
  const ReplicaId on_disk = CommitVersion(kFirst, MakeTestObject(3, 9 * kMiB)).replicas[0];
  CommitVersion(kFirst, small_);
  FindCopy(kFirst, large_)->PinMemory()->GetChunk(3)[0] ^= std::byte{1};
  GetDisk(kFirst).files.begin()->second.contents[kMiB] ^= std::byte{1};
  loop_.RunFor(minutes(2));
  EXPECT_THAT(bad_replicas_, ElementsAre(in_memory));
  ASSERT_EQ(offers_.size(), 1);
  EXPECT_EQ(offers_[0].claim.id, on_disk);
  EXPECT_EQ(offers_[0].claim.condition, CopyCondition::kUnreadable);
  EXPECT_EQ(FindCopy(kFirst, large_), nullptr);
}

TEST_F(ReplicaHolderTest, TransientReadErrorDoesNotDeleteTheReplica) {
  const ObjectDescriptor object = CommitVersion(kFirst, MakeTestObject(3, 9 * kMiB)).object;
  GetDisk(kFirst).conditions.fails_reads = true;
  EXPECT_FALSE(loop_.RunTask(ReadAllChunks(loop_, FindCopy(kFirst, object))).ok());
  loop_.RunFor(std::chrono::milliseconds(200));
  GetDisk(kFirst).conditions.fails_reads = false;
  loop_.RunFor(seconds(10));
  EXPECT_NE(FindCopy(kFirst, object), nullptr);
}

TEST_F(ReplicaHolderTest, RepairPromotesAnIntactCacheCopyAndReplacesACorruptOne) {
  const VersionRecord record = CommitVersion(kFirst, large_);
  for (const NodeId node : {kSecond, kThird}) {
    ASSERT_TRUE(loop_.RunTask(GetProcess(node).fetcher.Fetch(record, CopyPurpose::kRead, {})).ok());
  }
  FindCopy(kThird, large_)->PinMemory()->GetChunk(0)[0] ^= std::byte{1};
  for (const NodeId node : {kSecond, kThird}) {
    ASSERT_TRUE(Call(node, ReplicateVersionRequest{.record = record}).ok());
    EXPECT_EQ(offers_.back().claim.id.node, node);
  }
  EXPECT_EQ(GetProcess(kSecond).transfer.GetCounters().received_bytes, large_.size);
  loop_.RunFor(minutes(5));
  for (const NodeId node : {kSecond, kThird}) {
    EXPECT_TRUE(*loop_.RunTask(ReadAllChunks(loop_, FindCopy(node, large_))) ==
                MakeTestContents(large_));
  }
}

TEST_F(ReplicaHolderTest, RepairSyncsOnlyTheCopiesOfFlushedReplicas) {
  const VersionRecord flushed_record = CommitVersion(kFirst, small_);
  ASSERT_TRUE(loop_.RunTask(GetProcess(kFirst).holder->SyncAllReplicas()).ok());
  RestartAfterPowerLoss(kFirst);
  const VersionRecord later_record = CommitVersion(kFirst, large_);
  for (const VersionRecord& record : {flushed_record, later_record}) {
    const ReplicateVersionRequest request{.record = record, .time_until_overdue = seconds(1)};
    ASSERT_TRUE(Call(kSecond, request).ok());
  }
  loop_.RunFor(seconds(1));
  RestartAfterPowerLoss(kSecond);
  EXPECT_NE(FindCopy(kSecond, small_), nullptr);
  EXPECT_EQ(FindCopy(kSecond, large_), nullptr);
}

class ReplicateBatchTest : public ReplicaHolderTest {
 protected:
  static constexpr uint64_t kObjectCount = 20;

  ReplicateBatchTest() {
    for (uint64_t number = 1; number <= kObjectCount; ++number) {
      batch_.requests.push_back(
          {.record = CommitVersion(kFirst, MakeTestObject(number, 100 * (number - 1)))});
    }
  }

  const ObjectDescriptor& GetObject(size_t index) { return batch_.requests[index].record.object; }
  std::vector<size_t> ListFailedIndexes() {
    const Result<std::vector<Status>> statuses = Call(kSecond, batch_);
    std::vector<size_t> indexes;
    for (size_t index = 0; index < kObjectCount; ++index) {
      if (!statuses.ok() || !statuses->at(index).ok()) {
        indexes.push_back(index);
        EXPECT_EQ(FindCopy(kSecond, GetObject(index)), nullptr);
      } else {
        EXPECT_EQ(*Call(kSecond, ReadInlineRequest{GetObject(index).id}),
                  MakeTestContents(GetObject(index)));
      }
    }
    return indexes;
  }

  ReplicateBatchRequest batch_{kFirst};
};

TEST_F(ReplicateBatchTest, TakesOneOfferAndItsRepeatMovesNoBytes) {
  EXPECT_THAT(ListFailedIndexes(), testing::IsEmpty());
  EXPECT_EQ(offer_request_count_, 1);
  EXPECT_THAT(ListFailedIndexes(), testing::IsEmpty());
  EXPECT_EQ(GetProcess(kFirst).inline_counters.sent_bytes, 50 * kObjectCount * (kObjectCount - 1));
}

TEST_F(ReplicateBatchTest, CorruptOrRetiredObjectFailsAlone) {
  FindCopy(kFirst, GetObject(3))->PinMemory()->GetChunk(0)[0] ^= std::byte{1};
  records_.erase(batch_.requests[7].record.version);
  EXPECT_THAT(ListFailedIndexes(), testing::ElementsAre(3, 7));
  loop_.RunFor(seconds(1));
  EXPECT_THAT(bad_replicas_, testing::ElementsAre(batch_.requests[3].record.replicas[0]));
}

TEST_F(ReplicateBatchTest, OtherHolderReplacesASilentSource) {
  for (ReplicateVersionRequest& request : batch_.requests)
    request.record.replicas.push_back({kThird});
  batch_.source = kThird;
  network_.IsolateNode(kThird);
  EXPECT_THAT(ListFailedIndexes(), testing::IsEmpty());
}

TEST_F(ReplicateBatchTest, OversizedBatchIsRefused) {
  batch_.requests.resize(kMaxRepairBatchSize + 1);
  EXPECT_EQ(Call(kSecond, batch_).code(), ErrorCode::kInvalidArgument);
}

TEST_F(ReplicaHolderTest, RepairOfARetiredVersionLeavesNoCopy) {
  const ReplicateVersionRequest request{.record = CommitVersion(kFirst, small_)};
  records_.clear();
  EXPECT_EQ(Call(kSecond, request).code(), ErrorCode::kNotFound);
  EXPECT_EQ(FindCopy(kSecond, small_), nullptr);
}

}  // namespace
}  // namespace rostrum
