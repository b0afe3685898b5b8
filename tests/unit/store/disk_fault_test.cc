#include "store/disk_monitor.h"
#include "store_fixture.h"

namespace rostrum {
namespace {

using std::chrono::seconds;
using testing::HasSubstr;

class DiskFaultTest : public StoreFixture {
 protected:
  Bytes& GetNewestFile() { return disk_.files.rbegin()->second.contents; }

  void FailSyncOnce(const ObjectDescriptor& object) {
    disk_.conditions.fails_syncs = true;
    EXPECT_EQ(SyncObject(object).code(), ErrorCode::kIoError);
    disk_.conditions.fails_syncs = false;
    loop_.RunFor(seconds(2));
  }

  // Returns an object that is in RAM, and in a synced file that a brief outage has made suspect.
  ObjectDescriptor PutObjectInSuspectFile() {
    const ObjectDescriptor object = *PutObject(kMiB, "durable/0");
    EXPECT_TRUE(SyncObject(object).ok());
    disk_.conditions = {.fails_reads = true, .fails_writes = true};
    EXPECT_TRUE(VerifyObject(object).ok());
    disk_.conditions = {};
    loop_.RunFor(seconds(2));
    return object;
  }

  // Ends the store's process. The older of the object's two files is damaged.
  ObjectDescriptor PutObjectInDamagedAndIntactFile() {
    const ObjectDescriptor object = *PutObject(kMiB);
    EXPECT_TRUE(SyncObject(object).ok());
    GetNewestFile()[kMiB / 2] ^= std::byte{1};
    const auto damaged_file = *disk_.files.begin();
    EXPECT_TRUE(VerifyObject(object).ok());
    store_.reset();
    disk_.files[damaged_file.first] = damaged_file.second;
    return object;
  }

  size_t RestartAndRecover() {
    RestartStore();
    return loop_.RunTask(store_->TakeRecoveredCopies()).size();
  }
};

TEST_F(DiskFaultTest, FailedWritesLoseNothingAndSpillResumes) {
  disk_.conditions.fails_writes = true;
  const ObjectList objects = PutObjects(kMiB);
  EXPECT_LT(objects.size(), 8);
  EXPECT_THAT(store_->GetUsage().disk_error, HasSubstr("Input/output error"));
  EXPECT_EQ(store_->GetLoad().available_disk_bytes, 0);

  disk_.conditions.fails_writes = false;
  loop_.RunFor(seconds(2));
  EXPECT_EQ(store_->GetUsage().disk_error, "");
  EXPECT_EQ(PutObjects(kMiB, 20).size(), 20);
  ExpectIntact(objects);
}

TEST_F(DiskFaultTest, FullFilesystemGivesBackpressureUntilThereIsSpace) {
  disk_.conditions.filesystem_bytes = 0;
  const ObjectList objects = PutObjects(kMiB);
  loop_.RunFor(seconds(2));
  EXPECT_THAT(PutObject(kMiB).status().message(), HasSubstr("its disk failed"));

  disk_.conditions.filesystem_bytes = kGiB;
  const TimePoint deadline = loop_.MakeDeadline(seconds(5));
  EXPECT_TRUE(
      loop_.RunTask(store_->CreateCopy(MakeTestObject(99, kMiB), CopyPurpose::kPut, deadline))
          .ok());
  ExpectIntact(objects);
}

TEST_F(DiskFaultTest, FileOfAnotherProcessIsNotRemoved) {
  const SpillFileId file{.number = 1};
  disk_.files[file] = {.contents = Bytes(kSectorBytes), .allocated_bytes = kSectorBytes};
  const ObjectDescriptor object = *PutObject(kMiB);
  EXPECT_EQ(SyncObject(object).code(), ErrorCode::kIoError);
  loop_.RunFor(seconds(5));
  EXPECT_TRUE(SyncObject(object).ok());
  EXPECT_TRUE(disk_.files.contains(file));
}

TEST_F(DiskFaultTest, SpillLeavesTheLogReserveOfAFilesystemThatHasShrunk) {
  for (const uint64_t size : {100 * kKiB, kMiB}) {
    disk_ = {};
    disk_.conditions.log_reserve_bytes = 8 * kMiB;
    RestartStore();
    ObjectList objects = PutObjects(size, 5 * kMiB / size);
    const uint64_t max_spill_bytes = disk_.GetAllocatedBytes() + kMiB / 2;
    disk_.conditions.filesystem_bytes = max_spill_bytes + 8 * kMiB;
    std::ranges::copy(PutObjects(size), std::back_inserter(objects));
    EXPECT_LE(disk_.GetAllocatedBytes(), max_spill_bytes) << size;
    EXPECT_EQ(store_->GetUsage().disk_used_bytes, disk_.GetAllocatedBytes()) << size;
    ExpectIntact(objects);

    store_->SetDiskLimitEnforced(false);
    const auto unwritten_object = std::ranges::find_if(
        objects, [&](const auto& object) { return !store_->IsOnDisk(*FindCopy(object)); });
    EXPECT_TRUE(loop_.RunTask(store_->FlushCopy(FindCopy(*unwritten_object))).ok()) << size;
    store_.reset();
  }
}

TEST_F(DiskFaultTest, SyncReusesFreedBytesWhileTheLogsUseTheirReserve) {
  const ObjectList objects = PutObjects(kMiB, 8);
  disk_.conditions.log_reserve_bytes = 8 * kMiB;
  disk_.conditions.filesystem_bytes = disk_.GetAllocatedBytes() + 2 * kMiB;
  loop_.RunTask(store_->MeasureFlushSpace());
  const ObjectDescriptor output = *PutObject(kMiB / 2, "output/0");
  store_->SetReservedDiskBytes(kMiB);
  const auto spilled_object = std::ranges::find_if(
      objects, [&](const auto& object) { return store_->IsOnDisk(*FindCopy(object)); });
  store_->RemoveCopy(spilled_object->id);
  loop_.RunFor(std::chrono::milliseconds(10));
  EXPECT_TRUE(SyncObject(output).ok());
}

TEST_F(DiskFaultTest, HungDiskFailsReadsWithoutDeletingTheCopy) {
  const ObjectDescriptor object = *PutObject(10 * kMiB);
  store_->SetReadErrorHandler([](ObjectId /*object*/) { ADD_FAILURE(); });
  disk_.conditions.min_delay = disk_.conditions.max_delay = seconds(100);
  EXPECT_EQ(ReadObject(object).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(VerifyObject(object).code(), ErrorCode::kUnavailable);
  disk_.conditions = {};
  loop_.RunFor(seconds(100));
  ExpectIntact({object});
}

TEST_F(DiskFaultTest, CorruptOrTruncatedFileIsReportedAndNeverRead) {
  std::vector<ObjectId> reported_objects;
  store_->SetReadErrorHandler([&](ObjectId object) { reported_objects.push_back(object); });
  const ObjectDescriptor corrupt = *PutObject(9 * kMiB);
  GetNewestFile()[kMiB] ^= std::byte{1};
  const ObjectDescriptor truncated = *PutObject(9 * kMiB);
  GetNewestFile().resize(kMiB);
  for (const ObjectDescriptor& object : {corrupt, truncated}) {
    EXPECT_EQ(ReadObject(object).code(), ErrorCode::kCorruption);
    EXPECT_EQ(reported_objects.back(), object.id);
    EXPECT_EQ(VerifyObject(object).code(), ErrorCode::kCorruption);
  }
}

TEST_F(DiskFaultTest, VerificationRestoresEitherTierFromTheOther) {
  const ObjectDescriptor object = *PutObject(kMiB);
  ASSERT_TRUE(SyncObject(object).ok());
  GetNewestFile()[kMiB / 2] ^= std::byte{1};
  EXPECT_TRUE(VerifyObject(object).ok());
  FindCopy(object)->PinMemory()->GetChunk(1)[0] ^= std::byte{1};
  EXPECT_TRUE(VerifyObject(object).ok());
  ExpectIntact({object});
}

TEST_F(DiskFaultTest, ReadErrorKeepsTheFileOfACopyThatIsAlsoInMemory) {
  const ObjectDescriptor object = *PutObject(kMiB);
  ASSERT_TRUE(SyncObject(object).ok());
  disk_.conditions = {.fails_reads = true, .fails_writes = true};
  EXPECT_TRUE(VerifyObject(object).ok());
  EXPECT_TRUE(store_->DependsOnFailingDisk(*FindCopy(object)));
  loop_.RunFor(seconds(30));
  disk_.conditions = {};
  EXPECT_EQ(RestartAndRecover(), 1);
  ExpectIntact({object});
}

TEST_F(DiskFaultTest, FailedSyncOfARewriteKeepsTheSuspectFile) {
  const ObjectDescriptor object = PutObjectInSuspectFile();
  const SpillFileId synced_file = disk_.files.begin()->first;
  FailSyncOnce(object);
  EXPECT_TRUE(disk_.files.contains(synced_file));

  store_.reset();
  disk_.LosePower(loop_);
  ASSERT_EQ(RestartAndRecover(), 1);
  ExpectIntact({object});
}

TEST_F(DiskFaultTest, SpillDoesNotReplaceASuspectSyncedFileWithAnUnsyncedOne) {
  options_.use_lru_eviction = true;
  RestartStore();
  const ObjectDescriptor object = PutObjectInSuspectFile();
  const SpillFileId synced_file = disk_.files.begin()->first;
  PutObjects(kMiB, 16);
  loop_.RunFor(seconds(5));
  EXPECT_TRUE(disk_.files.contains(synced_file));

  EXPECT_TRUE(VerifyObject(object).ok());
  EXPECT_FALSE(store_->DependsOnFailingDisk(*FindCopy(object)));
}

TEST_F(DiskFaultTest, RecoveryKeepsTheIntactOfTwoFilesAlthoughItCannotBeSynced) {
  for (const bool is_newer_file_intact : {true, false}) {
    const ObjectDescriptor object = *PutObject(kMiB);
    ASSERT_TRUE(SyncObject(object).ok());
    auto older_file = *disk_.files.rbegin();
    GetNewestFile()[kMiB / 2] ^= std::byte{1};
    ASSERT_TRUE(VerifyObject(object).ok());
    store_.reset();
    (is_newer_file_intact ? older_file.second.contents : GetNewestFile())[kMiB / 2] ^= std::byte{1};
    disk_.files[older_file.first] = older_file.second;

    disk_.conditions.fails_syncs = true;
    RestartAndRecover();
    disk_.conditions = {};
    ExpectIntact({object});
    RemoveObjects({object});
    loop_.RunFor(seconds(2));
  }
}

TEST_F(DiskFaultTest, RecoveryKeepsTheReadableOfTwoFilesAlthoughItCannotBeSynced) {
  const ObjectDescriptor object = *PutObject(kMiB);
  ASSERT_TRUE(SyncObject(object).ok());
  auto older_file = *disk_.files.begin();
  GetNewestFile()[kMiB / 2] ^= std::byte{1};
  ASSERT_TRUE(VerifyObject(object).ok());
  store_.reset();
  older_file.second.unreadable_offset = kMiB / 2;
  disk_.files[older_file.first] = older_file.second;
  ASSERT_EQ(disk_.files.size(), 2);

  disk_.conditions.fails_syncs = true;
  RestartAndRecover();
  disk_.conditions = {};
  ExpectIntact({object});
}

TEST_F(DiskFaultTest, VerificationRewritesACopyWhoseHeaderIsDamaged) {
  const ObjectDescriptor object = *PutObject(9 * kMiB);
  GetNewestFile()[30] ^= std::byte{1};
  EXPECT_TRUE(VerifyObject(object).ok());
  EXPECT_EQ(RestartAndRecover(), 1);
  ExpectIntact({object});
}

TEST_F(DiskFaultTest, VerificationDetectsCorruptMemory) {
  const ObjectDescriptor object = *PutObject(100);
  FindCopy(object)->PinMemory()->GetChunk(0)[99] ^= std::byte{1};
  EXPECT_EQ(VerifyObject(object).code(), ErrorCode::kCorruption);
}

TEST_F(DiskFaultTest, CopyWhoseSyncFailedIsWrittenAgainBeforeItCountsAsDurable) {
  for (const uint64_t size : {kKiB, kMiB}) {
    const ObjectDescriptor object = *PutObject(size);
    FailSyncOnce(object);
    std::ranges::fill(GetNewestFile(), std::byte{});
    EXPECT_TRUE(SyncObject(object).ok());
    RestartAndRecover();
    ExpectIntact({object});
  }
}

TEST_F(DiskFaultTest, CopyLargerThanTheArenaMovesToANewFileAfterAFailedSync) {
  const ObjectDescriptor object = *PutObject(options_.ram_bytes + kMiB + 1);
  FailSyncOnce(object);
  const SpillFileId failed_file = disk_.files.rbegin()->first;
  ASSERT_TRUE(SyncObject(object).ok());
  loop_.RunFor(seconds(1));
  EXPECT_FALSE(disk_.files.contains(failed_file));

  store_.reset();
  disk_.LosePower(loop_);
  EXPECT_EQ(RestartAndRecover(), 1);
  ExpectIntact({object});
}

TEST_F(DiskFaultTest, BytesThatAFailedSyncLostAreReportedAndNeverCountAsDurable) {
  const ObjectDescriptor object = *PutObject(options_.ram_bytes + kMiB);
  std::optional<ObjectId> reported_object;
  store_->SetReadErrorHandler([&](ObjectId id) { reported_object = id; });
  FailSyncOnce(object);
  GetNewestFile()[5 * kMiB] ^= std::byte{1};
  EXPECT_EQ(SyncObject(object).code(), ErrorCode::kCorruption);
  EXPECT_EQ(reported_object, object.id);
}

TEST_F(DiskFaultTest, EveryCopyInAPackWhoseSyncFailedIsWrittenAgain) {
  const ObjectList objects = PutObjects(100 * kKiB + 1, 100);
  const auto is_in_memory = [this](const ObjectDescriptor& object) { return IsInMemory(object); };
  FailSyncOnce(*std::ranges::find_if_not(objects, is_in_memory));
  for (const ObjectDescriptor& object : objects) ASSERT_TRUE(SyncObject(object).ok());

  store_.reset();
  disk_.LosePower(loop_);
  EXPECT_EQ(RestartAndRecover(), objects.size());
  ExpectIntact(objects);
}

TEST_F(DiskFaultTest, ConcurrentSyncsOfSmallCopiesAreGrouped) {
  std::vector<Task<Status>> syncs;
  for (const auto& object : PutObjects(kKiB, 500))
    syncs.push_back(store_->SyncCopy(FindCopy(object)));
  for (const Status& status : loop_.RunTask(RunAll(loop_, std::move(syncs)))) {
    EXPECT_TRUE(status.ok());
  }
  EXPECT_LE(disk_.sync_count, 2);
}

TEST_F(DiskFaultTest, SyncedCopiesSurvivePowerLossAndTheOthersAreIntactOrRejected) {
  ObjectList synced;
  for (int round = 0; round < 4; ++round) {
    for (const uint64_t size : {0UL, 100UL, 100 * kKiB, kMiB + 1}) {
      ASSERT_TRUE(SyncObject(synced.emplace_back(*PutObject(size))).ok());
    }
    const ObjectList unsynced = PutObjects(round % 2 == 0 ? 6 * kKiB : kMiB, 1000);
    store_.reset();
    disk_.LosePower(loop_);
    EXPECT_GE(RestartAndRecover(), synced.size());
    ExpectIntact(synced);
    for (const ObjectDescriptor& object : unsynced) {
      if (FindCopy(object) && VerifyObject(object).ok()) ExpectIntact({object});
    }
    RemoveObjects(unsynced);
  }
}

TEST_F(DiskFaultTest, RecoveryRemovesFilesWithoutAnIntactHeader) {
  const ObjectDescriptor intact = *PutObject(9 * kMiB);
  ASSERT_TRUE(PutObject(9 * kMiB).ok());
  GetNewestFile()[30] ^= std::byte{1};
  EXPECT_EQ(RestartAndRecover(), 1);
  ExpectIntact({intact});
  RemoveObjects({intact});
  EXPECT_TRUE(disk_.files.empty());
}

TEST_F(DiskFaultTest, ScanVerifiesTheIntactBlocksOfPackFilesOnce) {
  const ObjectList objects = PutObjects(40 * kKiB, 6);
  for (const ObjectDescriptor& object : objects) ASSERT_TRUE(SyncObject(object).ok());
  disk_.files.begin()->second.contents[20 * kKiB] ^= std::byte{1};
  ASSERT_EQ(RestartAndRecover(), objects.size());
  const auto verify_object = [&](const ObjectDescriptor& object) {
    return loop_.RunTask(store_->VerifyCopy(FindCopy(object), {.accepts_scan = true}));
  };
  EXPECT_EQ(verify_object(objects[0]).code(), ErrorCode::kCorruption);
  disk_.conditions.fails_reads = true;
  for (size_t index = 1; index < objects.size(); ++index)
    EXPECT_TRUE(verify_object(objects[index]).ok());
  EXPECT_EQ(verify_object(objects[1]).code(), ErrorCode::kIoError);
}

TEST_F(DiskFaultTest, StoreStartsWithADamagedReserveUsage) {
  disk_.reserve_usage = Bytes(20, std::byte{3});
  RestartStore();
  EXPECT_TRUE(PutObject(kMiB).ok());
}

TEST_F(DiskFaultTest, RecoveryKeepsFilesThatItCannotRead) {
  const ObjectDescriptor object = *PutObject(9 * kMiB);
  disk_.conditions.fails_reads = true;
  EXPECT_EQ(RestartAndRecover(), 0);
  loop_.RunFor(seconds(10));
  disk_.conditions.fails_reads = false;
  EXPECT_EQ(RestartAndRecover(), 1);
  ExpectIntact({object});
}

TEST_F(DiskFaultTest, InterruptedFlushLeavesCompleteFiles) {
  options_.ram_bytes = 160 * kMiB;
  RestartStore();
  const ObjectList objects = PutObjects(8 * kMiB, 8);
  store_->SetDiskLimitEnforced(false);
  {
    TaskGroup flushes;
    for (const ObjectDescriptor& object : objects)
      flushes.Spawn(ResolveFuture(store_->FlushCopy(FindCopy(object)), Future<Status>(loop_)));
    while (store_->GetUsage().disk_written_bytes < 48 * kMiB)
      loop_.RunFor(std::chrono::microseconds(100));
  }
  EXPECT_GE(RestartAndRecover(), 4);
}

TEST_F(DiskFaultTest, FlushDistinguishesFailingStalledAndFullDisks) {
  const ObjectDescriptor object = *PutObject(kMiB);
  const std::vector<std::pair<SimulatedDisk::Conditions, ErrorCode>> cases = {
      {{.fails_writes = true}, ErrorCode::kIoError},
      {{.is_hung = true}, ErrorCode::kUnavailable},
      {{.filesystem_bytes = kMiB / 2}, ErrorCode::kBackpressure}};
  for (const auto& [conditions, expected_code] : cases) {
    disk_.conditions = conditions;
    for (int attempt = 0; attempt < 2; ++attempt)
      EXPECT_EQ(loop_.RunTask(store_->FlushCopy(FindCopy(object))).code(), expected_code);
    disk_.conditions = {};
    loop_.RunFor(seconds(5));
  }
}

TEST_F(DiskFaultTest, ErrorOfAStalledSyncMakesTheCopyBeWrittenAgain) {
  const ObjectDescriptor object = *PutObject(options_.ram_bytes + kMiB);
  const SpillFileId failed_file = disk_.files.begin()->first;
  disk_.conditions = {.fails_syncs = true, .is_hung = true};
  EXPECT_EQ(SyncObject(object).code(), ErrorCode::kUnavailable);
  disk_.conditions.is_hung = false;
  loop_.RunFor(seconds(1));
  disk_.conditions = {};
  for (int attempt = 0; attempt < 3 && !SyncObject(object).ok(); ++attempt)
    loop_.RunFor(seconds(5));
  loop_.RunFor(seconds(1));
  EXPECT_TRUE(store_->IsSynced(*FindCopy(object)));
  EXPECT_FALSE(disk_.files.contains(failed_file));
}

TEST_F(DiskFaultTest, ReplicasStayInMemoryWhileTheDiskHasFailed) {
  const ObjectList objects = PutObjects(kMiB, 6);
  for (const ObjectDescriptor& object : objects) ASSERT_TRUE(SyncObject(object).ok());
  disk_.conditions.fails_reads = true;
  loop_.RunFor(seconds(10));
  ASSERT_FALSE(store_->GetDiskMonitor().failure().ok());
  PutObjects(kMiB, 6, "other/0");
  ExpectIntact(objects);
}

TEST_F(DiskFaultTest, SpilledReplicasLeaveMemoryWhileASharedFilesystemStalls) {
  options_.is_shared = true;
  RestartStore();
  const ObjectList objects = PutObjects(kMiB, 12);
  disk_.conditions.is_hung = true;
  loop_.RunFor(seconds(20));
  ASSERT_FALSE(store_->GetDiskMonitor().failure().ok());
  const ObjectList later_objects = PutObjects(kMiB, 2);
  EXPECT_EQ(later_objects.size(), 2);
  disk_.conditions = {};
  loop_.RunFor(seconds(20));
  ExpectIntact(objects);
  ExpectIntact(later_objects);
}

TEST_F(DiskFaultTest, ReplicaWhoseSyncFailedLeavesMemoryOnlyAfterARewrite) {
  const ObjectDescriptor object = *PutObject(kMiB);
  FailSyncOnce(object);
  std::ranges::fill(GetNewestFile(), std::byte{});
  PutObjects(kMiB, 20, "other/0");
  ExpectIntact({object});
}

TEST_F(DiskFaultTest, RecoveryKeepsTheIntactOfTwoFilesThroughAStall) {
  const ObjectDescriptor object = PutObjectInDamagedAndIntactFile();
  disk_.conditions.min_delay = disk_.conditions.max_delay = seconds(1);
  RestartStore();
  loop_.RunFor(std::chrono::milliseconds(1500));  // Both headers have been read.
  disk_.conditions = {.is_hung = true};
  loop_.RunFor(seconds(15));
  disk_.conditions = {};
  loop_.RunTask(store_->TakeRecoveredCopies());
  loop_.RunFor(seconds(5));
  ExpectIntact({object});
}

TEST_F(DiskFaultTest, RecoveryKeepsTwoUnreadableFilesUntilOneVerifies) {
  const ObjectDescriptor object = PutObjectInDamagedAndIntactFile();
  for (auto& [id, file] : disk_.files) file.unreadable_offset = kMiB / 2;
  RestartAndRecover();
  loop_.RunFor(seconds(5));
  for (auto& [id, file] : disk_.files) file.unreadable_offset.reset();
  loop_.RunTask(store_->RecoverUnreadableFiles());
  loop_.RunFor(seconds(1));
  ExpectIntact({object});
  EXPECT_EQ(disk_.files.size(), 1);
}

TEST_F(DiskFaultTest, BadSectorHidesOnlyItsBlockOfAPackFile) {
  const ObjectList objects = PutObjects(10 * kKiB, 10);
  for (const ObjectDescriptor& object : objects) ASSERT_TRUE(SyncObject(object).ok());
  ASSERT_EQ(disk_.files.size(), 1);
  disk_.files.begin()->second.unreadable_offset = 0;
  RestartAndRecover();
  ASSERT_EQ(loop_.RunTask(store_->RecoverUnreadableFiles()).size(), 9);
  EXPECT_THAT(store_->DescribeUnreadableFiles(), HasSubstr("Input/output error"));
  RemoveObjects({objects.begin() + 1, objects.end()});

  ASSERT_EQ(disk_.files.size(), 1);
  disk_.files.begin()->second.unreadable_offset.reset();
  ASSERT_EQ(loop_.RunTask(store_->RecoverUnreadableFiles()).size(), 1);
  ExpectIntact({objects.front()});
  EXPECT_EQ(store_->DescribeUnreadableFiles(), "");
  RemoveObjects(objects);
  EXPECT_TRUE(disk_.files.empty());
}

TEST_F(DiskFaultTest, RecoveryPausesAtTheCopyLimit) {
  const ObjectList objects = PutObjects(300 * kKiB, 40);
  for (const ObjectDescriptor& object : objects) ASSERT_TRUE(SyncObject(object).ok());
  options_.max_copy_count = 8;
  size_t copy_count = RestartAndRecover();
  EXPECT_EQ(copy_count, 8);
  EXPECT_EQ(store_->GetScanState(), ScanState::kAtCopyLimit);
  while (store_->GetScanState() != ScanState::kFinished)
    copy_count += loop_.RunTask(store_->TakeRecoveredCopies()).size();
  EXPECT_EQ(copy_count, objects.size());
}

TEST_F(DiskFaultTest, FullNodeStaysFullDuringAFlushAndAfterItsRestart) {
  const ObjectList objects = PutObjects(kMiB);
  store_->SetDiskLimitEnforced(false);
  EXPECT_EQ(PutObject(kMiB).code(), ErrorCode::kBackpressure);
  for (const ObjectDescriptor& object : objects) ASSERT_TRUE(SyncObject(object).ok());
  RestartAndRecover();
  EXPECT_EQ(PutObject(kMiB).code(), ErrorCode::kBackpressure);
  EXPECT_TRUE(PutObject(kMiB, "output/0").ok());
}

TEST_F(DiskFaultTest, FullNodeAcceptsTheNextStageAfterARestartWithALowerDiskLimit) {
  const ObjectList objects = PutObjects(kMiB);
  store_->SetDiskLimitEnforced(false);
  for (const ObjectDescriptor& object : objects) ASSERT_TRUE(SyncObject(object).ok());
  options_.disk_bytes /= 2;
  RestartAndRecover();
  EXPECT_EQ(PutObject(kMiB).code(), ErrorCode::kBackpressure);
  EXPECT_TRUE(PutObject(2 * kMiB, "output/0").ok());
}

TEST_F(DiskFaultTest, OnlyRepairExceedsTheUsableShareOfEachResource) {
  options_.max_copy_count = 100;
  RestartAndRecover();
  store_->SetDurableStreams({"stream"});
  for (const UsableShares& shares : {UsableShares{.bytes = 0}, UsableShares{.durable_bytes = 0},
                                     UsableShares{.copy_count = 0}}) {
    store_->SetUsableShares(shares);
    EXPECT_EQ(PutObject(kKiB).code(), ErrorCode::kBackpressure);
    EXPECT_TRUE(PutObject(kKiB, "stream/0", CopyPurpose::kRepair).ok());
  }
}

TEST_F(DiskFaultTest, FailedDiskRefusesDurablePutsAlthoughOtherReplicasCouldLeaveIt) {
  store_->SetDurableStreams({"durable"});
  ASSERT_TRUE(SyncObject(*PutObject(kMiB, "input/0")).ok());
  disk_.conditions.fails_writes = true;
  loop_.RunFor(seconds(20));
  ASSERT_FALSE(store_->GetDiskMonitor().failure().ok());
  EXPECT_EQ(PutObject(kKiB, "durable/0").code(), ErrorCode::kBackpressure);
  EXPECT_TRUE(PutObject(kKiB, "input/0").ok());

  disk_.conditions = {};
  loop_.RunFor(seconds(20));
  EXPECT_TRUE(PutObject(kKiB, "durable/0").ok());
}

TEST_F(DiskFaultTest, RepairLeavesCapacityForTheLargerObjectsOfASmallerStream) {
  ASSERT_TRUE(PutObject(2 * kMiB, "model").ok());
  while (PutObject(300 * kKiB, "input/0", CopyPurpose::kRepair).ok()) {
  }
  CopyOptions options(CopyPurpose::kPut);
  options.replaced_bytes = 2 * kMiB;
  EXPECT_TRUE(store_->AdmitReplica(MakeTestObject(0, 2 * kMiB, "model"), options).ok());
}

TEST_F(DiskFaultTest, FlushOfAFullNodeMayExceedTheDiskLimit) {
  options_.disk_bytes = options_.ram_bytes / 2;
  RestartStore();
  const ObjectList objects = PutObjects(kMiB);
  store_->SetDiskLimitEnforced(false);
  for (const ObjectDescriptor& object : objects) ASSERT_TRUE(SyncObject(object).ok());
  EXPECT_GT(disk_.GetAllocatedBytes(), options_.disk_bytes);
  EXPECT_EQ(RestartAndRecover(), objects.size());
}

TEST_F(DiskFaultTest, CopyLimitHasSpaceForRepairedAndNewOutputs) {
  options_.max_copy_count = 64;
  RestartStore();
  store_->SetRetainedCounts({{"output", 4}});
  for (const auto purpose : {CopyPurpose::kPut, CopyPurpose::kRepair}) {
    while (PutObject(kKiB, "input/0", purpose).ok()) {
    }
  }
  for (int index = 0; index < 4; ++index)
    ASSERT_TRUE(PutObject(kKiB, "output/0", CopyPurpose::kRepair).ok());
  EXPECT_EQ(PutObjects(kKiB, 5, "output/1").size(), 5);
}

TEST_F(DiskFaultTest, RestorationFitsAlthoughRetainingStreamsWereAdded) {
  options_.max_copy_count = 400;
  RestartStore();
  store_->SetRetainedCounts({{"output0", 16}, {"output1", 16}});
  // Without retaining streams, puts can add what one failure raises to 333 copies of one stream
  // and 33 of another.
  for (int index = 0; index < 33; ++index)
    ASSERT_TRUE(PutObject(kKiB, "log/0", CopyPurpose::kRepair).ok());
  for (int index = 0; index < 333; ++index)
    ASSERT_TRUE(PutObject(kKiB, "input/0", CopyPurpose::kRepair).ok()) << index;
}

TEST_F(DiskFaultTest, RestorationFitsAlthoughItIsFasterThanSpill) {
  for (const uint64_t size : {kKiB, uint64_t{200'000}}) {
    options_ = {.ram_bytes = 4 * kMiB, .disk_bytes = 20 * kMiB};
    ObjectList objects;
    disk_ = {};
    RestartStore();
    for (const char* name : {"a/0", "b/0", "c/0", "d/0"})
      std::ranges::copy(PutObjects(size, SIZE_MAX, name), std::back_inserter(objects));

    disk_ = {};
    disk_.conditions.min_delay = disk_.conditions.max_delay = std::chrono::milliseconds(20);
    RestartStore();
    std::vector<Task<Result<std::shared_ptr<Copy>>>> restorations;
    for (const ObjectDescriptor& object : objects)
      restorations.push_back(StoreTestObject(loop_, *store_, object, CopyPurpose::kRepair));
    for (const auto& copy : loop_.RunTask(RunAll(loop_, std::move(restorations))))
      ASSERT_TRUE(copy.ok()) << size << ": " << copy.status().message();
    ExpectIntact(objects);
    store_.reset();
  }
}

TEST_F(DiskFaultTest, RestorationDoesNotWaitForAnOpenAllocationBesideRetiredViews) {
  // The allocation is below the watermark for spill, or above that for overflow.
  for (const uint64_t allocation_size : {2 * kMiB, 6 * kMiB}) {
    RestartStore();
    const ObjectDescriptor retired_object = *PutObject(options_.ram_bytes - allocation_size, "a/0");
    const auto view = FindCopy(retired_object)->PinMemory();
    RemoveObjects({retired_object});
    const ObjectDescriptor output = MakeTestObject(++object_count_, allocation_size, "b/0");
    const auto allocation =
        loop_.RunTask(store_->CreateCopy(output, CopyPurpose::kPut, loop_.GetTime()));
    ASSERT_TRUE(view && (*allocation)->PinMemory());

    const Future<Result<std::shared_ptr<Copy>>> restoration(loop_);
    TaskGroup tasks;
    const ObjectDescriptor object = MakeTestObject(++object_count_, 100 * kKiB, "c/0");
    tasks.Spawn(
        ResolveFuture(StoreTestObject(loop_, *store_, object, CopyPurpose::kRepair), restoration));
    loop_.RunFor(std::chrono::milliseconds(100));
    EXPECT_TRUE(restoration.IsReady() && restoration.GetValue().ok()) << allocation_size;
  }
}

TEST_F(DiskFaultTest, RetrySucceedsOnADiskThatIsOnlySlow) {
  const ObjectDescriptor object = *PutObject(options_.ram_bytes + kMiB);
  disk_.conditions.min_delay = disk_.conditions.max_delay = std::chrono::seconds(3);
  EXPECT_EQ(ReadObject(object).code(), ErrorCode::kUnavailable);
  loop_.RunFor(std::chrono::seconds(3));
  ExpectIntact({object});
  EXPECT_TRUE(PutObject(object.size).ok());
}

}  // namespace
}  // namespace rostrum
