// Offers a disk with one queue up to 50 times the reads that it can serve in a failure timeout.
#include <gmock/gmock.h>

#include <random>

#include "protocol/repair_batch_messages.h"
#include "replica_fixture.h"

namespace rostrum {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class ReadOverloadTest : public ReplicaFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr uint64_t kObjectCount = 600;
  static constexpr uint64_t kObjectSize = 400;

  // The first two nodes hold every version, only on their disks.
  ReadOverloadTest() {
    for (uint64_t number = 1; number <= kObjectCount; ++number) {
      const ObjectDescriptor object = MakeTestObject(number, kObjectSize);
      const ReplicaId first = CommitVersion(kFirst, object, Durability::kDisk).replicas.front();
      CommitVersion(kSecond, object, Durability::kDisk);
      records_.at(number).replicas.push_back(first);
    }
    for (const NodeId node : {kFirst, kSecond}) RestartAfterPowerLoss(node);
    loop_.RunFor(seconds(5));
    for (const NodeId node : {kFirst, kSecond}) GetDisk(node).conditions.seek_time = seek_time_;
  }

  uint64_t DrawNumber(uint64_t limit) { return random_() % limit; }
  const VersionRecord& DrawRecord() { return records_.at(1 + DrawNumber(kObjectCount)); }
  uint64_t CountDiskReads() { return GetDisk(kFirst).read_count + GetDisk(kSecond).read_count; }

  // Each returns the number of objects that it has read.
  Task<uint64_t> ReadObject(ReadClass read_class) {
    const VersionRecord& record = DrawRecord();
    const Result<Bytes> data =
        co_await GetProcess(kThird).fetcher.ReadRemoteInline(record, read_class);
    EXPECT_TRUE(data.ok() && *data == MakeTestContents(record.object)) << data.status().message();
    co_return 1;
  }

  Task<uint64_t> ReadBatch(uint64_t object_count) {
    ObjectFetcher& fetcher = GetProcess(kThird).fetcher;
    std::vector<SelectionRead> reads;
    std::vector<Bytes> expected_contents;
    for (uint64_t number = DrawNumber(kObjectCount); reads.size() < object_count; ++number) {
      const VersionRecord& record = records_.at(1 + number % kObjectCount);
      reads.push_back({.object = record.object.id,
                       .object_checksum = record.checksum,
                       .selection = {.span_size = kObjectSize},
                       .end = kObjectSize,
                       .holders = fetcher.ListSources(record)});
      expected_contents.push_back(MakeTestContents(record.object));
    }
    const std::vector<SelectedBytes> results =
        co_await fetcher.selections().FetchSelections(std::move(reads), kNoDeadline);
    for (size_t index = 0; index < object_count; ++index)
      EXPECT_TRUE(results[index].data == expected_contents[index])
          << results[index].status.message();
    co_return object_count;
  }

  // Abandons a tenth of its reads after a random time.
  Task<> RunReader(std::function<Task<uint64_t>()> read) {
    while (true) {
      const TimePoint deadline =
          DrawNumber(10) == 0 ? loop_.MakeDeadline(milliseconds(DrawNumber(5000))) : kNoDeadline;
      const std::optional<uint64_t> count = co_await RunWithDeadline(loop_, read(), deadline);
      useful_read_count_ += count.value_or(0);
    }
  }

  // Returns a number of reads that takes the two disks from 1 to 50 failure timeouts.
  uint64_t DrawQueueLength() { return (1 + DrawNumber(50)) * 2 * (seconds(4) / seek_time_); }

  void ExpectUsefulReads() {
    loop_.RunFor(seconds(30));
    useful_read_count_ = 0;
    loop_.RunFor(seconds(60));
    const uint64_t max_read_count = 2 * (seconds(60) / seek_time_);
    EXPECT_GT(useful_read_count_, max_read_count / 2);
  }

  void ExpectPromptSync() {
    const TimePoint start_time = loop_.GetTime();
    CommitVersion(kFirst, MakeTestObject(kObjectCount + 1, kObjectSize), Durability::kDisk);
    EXPECT_LT(loop_.GetTime() - start_time, 100 * seek_time_);
  }

  // Only the scrub and the disk monitor still read, and every buffer is free again.
  void ExpectIdleDisksWithoutReaders() {
    readers_.CancelAll();
    loop_.RunFor(200 * seek_time_);
    const uint64_t read_count = CountDiskReads();
    GetDisk(kFirst).conditions.seek_time = GetDisk(kSecond).conditions.seek_time = milliseconds(1);
    loop_.RunFor(seconds(1));
    EXPECT_LT(CountDiskReads() - read_count, 600);
    EXPECT_TRUE(
        loop_.RunTask(RunWithDeadline(loop_, ReadBatch(200), loop_.MakeDeadline(seconds(1)))));
  }

  std::mt19937_64 random_{GetParam()};
  const Duration seek_time_ = milliseconds(40 + DrawNumber(30));
  uint64_t useful_read_count_ = 0;
  TaskGroup readers_;
};

TEST_P(ReadOverloadTest, PrefetchesUseTheDisksAndDelayNoGetOrSync) {
  for (uint64_t count = DrawQueueLength(); count > 0; --count)
    readers_.Spawn(RunReader([this] { return ReadObject(ReadClass::kPrefetch); }));
  ExpectUsefulReads();
  const TimePoint start_time = loop_.GetTime();
  loop_.RunTask(ReadObject(ReadClass::kAwaited));
  EXPECT_LT(loop_.GetTime() - start_time, 30 * seek_time_);
  ExpectPromptSync();
  ExpectIdleDisksWithoutReaders();
}

TEST_P(ReadOverloadTest, SelectionsUseTheDisksAndDelayNoSync) {
  constexpr uint64_t kBatchSize = 50;
  for (uint64_t count = 1 + DrawQueueLength() / kBatchSize; count > 0; --count)
    readers_.Spawn(RunReader([this] { return ReadBatch(kBatchSize); }));
  ExpectUsefulReads();
  ExpectPromptSync();
  ExpectIdleDisksWithoutReaders();
}

TEST_P(ReadOverloadTest, RepeatedRepairBatchJoinsItsRead) {
  ReplicateBatchRequest batch{kFirst};
  for (Version version = 1; version <= kMaxRepairBatchSize; ++version)
    batch.requests.push_back({.record = records_.at(version), .time_until_overdue = seconds(1)});
  const uint64_t read_count = CountDiskReads();
  EXPECT_THAT(*Call(kThird, batch), testing::IsEmpty());
  Result<std::vector<Status>> statuses = Call(kThird, batch);
  while (statuses->empty()) statuses = Call(kThird, batch);
  EXPECT_TRUE(std::ranges::all_of(*statuses, &Status::ok));
  EXPECT_LT(CountDiskReads() - read_count, kMaxRepairBatchSize + 8);
}

TEST_P(ReadOverloadTest, ReadsOfOneChunkShareItsDiskRead) {
  const VersionRecord& record = DrawRecord();
  ReadSelectionsRequest request;
  for (uint64_t position = 0; position < kObjectSize; ++position) {
    request.reads.push_back(
        {record.object.id, record.checksum, {.span_size = kObjectSize}, position, position + 1});
  }
  const uint64_t read_count = CountDiskReads();
  const Result<std::vector<SelectedBytes>> results = Call(kFirst, request);
  Bytes contents;
  for (const SelectedBytes& result : *results) contents.push_back(result.data.at(0));
  EXPECT_EQ(contents, MakeTestContents(record.object));
  EXPECT_LT(CountDiskReads() - read_count, 4);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReadOverloadTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace rostrum
