#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>

#include "base/file.h"
#include "base/scope_exit.h"
#include "raft/record_file.h"
#include "raft/storage.h"
#include "support/loopback_node.h"
#include "support/temporary_directory.h"

namespace rostrum::raft {
namespace {

constexpr RaftGroupId kGroup{3};

class FileStorageTest : public testing::Test {
 protected:
  FileStorageTest() {
    EXPECT_TRUE(node_.network().Start({}).ok());
    ReopenStorage();
  }

  StoredGroup ReopenStorage() {
    storage_.reset();
    storage_ = *OpenFileStorage(node_.GetRpc().loop(), directory_.path());
    StoredGroup stored = storage_->TakeStoredGroups()[kGroup];
    stored.TrimToSnapshot();
    return stored;
  }

  template <typename T>
  T RunTask(Task<T> task) {
    return node_.StartTask(std::move(task)).get();
  }

  // Writes one entry after `previous`, and returns its position.
  LogPosition WriteEntry(LogPosition previous, uint64_t term, size_t size = 100) {
    LogWrite write{{Term{term}}, previous, {{Term{term}, Bytes(size, std::byte{0x5a})}}};
    EXPECT_TRUE(RunTask(storage_->WriteLog(kGroup, std::make_shared<LogWrite>(write))).ok());
    return {Term{term}, previous.index + 1};
  }

  void WriteSnapshot(LogPosition position, const std::vector<Bytes>& parts) {
    SnapshotMetadata metadata{position};
    for (const Bytes& part : parts) {
      ASSERT_TRUE(RunTask(storage_->WriteSnapshotPart(kGroup, metadata.part_count++, part)).ok());
    }
    ASSERT_TRUE(RunTask(storage_->CommitSnapshot(kGroup, metadata)).ok());
    storage_->ReleaseLog(kGroup, position.index);
  }

  std::filesystem::path GetPath(const char* name) const {
    return directory_.path() / "group-3" / name;
  }

  void OverwriteBytes(const char* name, uint64_t offset) {
    ASSERT_TRUE(WriteAt(*OpenFile(GetPath(name), O_WRONLY), offset, AsBytes("??")).ok());
  }

  TemporaryDirectory directory_;
  LoopbackNode node_{"n0"};
  std::unique_ptr<Storage> storage_;
};

TEST_F(FileStorageTest, RepeatsAFailedWriteInOneNewSegment) {
  const LogPosition first = WriteEntry({}, 1);
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &limit), 0);
  {
    const auto handler = std::signal(SIGXFSZ, SIG_IGN);
    const rlimit low_limit{1000, limit.rlim_max};
    const ScopeExit restore_limit([&] {
      setrlimit(RLIMIT_FSIZE, &limit);
      std::signal(SIGXFSZ, handler);
    });
    ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &low_limit), 0);
    const LogWrite write{{Term{1}}, first, {{Term{1}, Bytes(2000, std::byte{0x5a})}}};
    for (int count = 0; count < 3; ++count) {
      ASSERT_FALSE(RunTask(storage_->WriteLog(kGroup, std::make_shared<LogWrite>(write))).ok());
    }
  }
  const LogPosition last = WriteEntry(WriteEntry(first, 1, 2000), 1);
  EXPECT_TRUE(RunTask(storage_->VerifyFiles(kGroup)).ok());
  EXPECT_EQ(*ListNumberedFiles(GetPath(""), "log-"), (std::vector<uint64_t>{1, 2}));
  EXPECT_EQ(ReopenStorage().GetLastPosition(), last);
}

TEST_F(FileStorageTest, ReplaysAppendsAndTruncations) {
  const LogPosition first = WriteEntry({}, 1);
  WriteEntry(WriteEntry(first, 1), 1);
  const LogPosition last = WriteEntry(first, 2, 7);
  const StoredGroup stored = ReopenStorage();
  EXPECT_EQ(stored.hard_state.term, Term{2});
  EXPECT_EQ(stored.GetLastPosition(), last);
  EXPECT_EQ(std::get<Bytes>(stored.entries.at(1).payload), Bytes(7, std::byte{0x5a}));
}

TEST_F(FileStorageTest, ContinuesAfterATornTail) {
  for (const uint64_t size : {0, 10, 50, 200}) {
    const LogPosition first = WriteEntry({}, 1);
    WriteEntry(first, 1);
    storage_.reset();
    std::filesystem::resize_file(GetPath("log-1"), size);
    EXPECT_EQ(ReopenStorage().GetLastPosition(), size == 200 ? first : LogPosition{});
  }
  const LogPosition last = WriteEntry({Term{1}, LogIndex{1}}, 2);
  EXPECT_EQ(ReopenStorage().GetLastPosition(), last);
}

TEST_F(FileStorageTest, RecordsAfterACorruptOneNeverReappear) {
  const LogPosition first = WriteEntry({}, 1);
  WriteEntry(WriteEntry(first, 1), 1);
  OverwriteBytes("log-1", 250);
  ASSERT_EQ(ReopenStorage().GetLastPosition(), first);
  const LogPosition last = WriteEntry(first, 2);
  EXPECT_EQ(ReopenStorage().GetLastPosition(), last);
}

TEST_F(FileStorageTest, SnapshotReplacesTheSegmentsThatItCovers) {
  LogPosition position;
  for (int i = 0; i < 3; ++i) position = WriteEntry(position, 1, 2 * kMiB);
  const LogPosition last = WriteEntry(position, 1);
  WriteSnapshot(position, {Bytes(5), Bytes(), Bytes(kMiB)});
  ASSERT_TRUE(RunTask(storage_->WriteSnapshotPart(kGroup, 0, Bytes(9))).ok());

  const StoredGroup stored = ReopenStorage();
  EXPECT_EQ(stored.snapshot.position, position);
  EXPECT_EQ(stored.GetLastPosition(), last);
  EXPECT_FALSE(std::filesystem::exists(GetPath("log-1")));
  EXPECT_FALSE(std::filesystem::exists(GetPath("snapshot.pending")));
  EXPECT_EQ(*RunTask(storage_->ReadSnapshotPart(kGroup, position.index, 0)), Bytes(5));
  EXPECT_EQ(*RunTask(storage_->ReadSnapshotPart(kGroup, position.index, 1)), Bytes());
  EXPECT_EQ(RunTask(storage_->ReadSnapshotPart(kGroup, last.index, 0)).code(),
            ErrorCode::kNotFound);
}

TEST_F(FileStorageTest, DetectsACorruptSnapshot) {
  const LogPosition position = WriteEntry({}, 1);
  WriteSnapshot(position, {Bytes(1000)});
  OverwriteBytes("snapshot", 500);
  EXPECT_EQ(RunTask(storage_->ReadSnapshotPart(kGroup, position.index, 0)).code(),
            ErrorCode::kCorruption);
  std::filesystem::resize_file(GetPath("snapshot"), 600);
  EXPECT_EQ(ReopenStorage().snapshot.position, LogPosition{});
}

TEST_F(FileStorageTest, ErasureKeepsOnlyTheHardState) {
  const LogPosition position = WriteEntry({}, 1);
  WriteSnapshot(position, {});
  const LogWrite erasure{{.term = Term{1}, .vote_floor = position}};
  ASSERT_TRUE(RunTask(storage_->WriteLog(kGroup, std::make_shared<LogWrite>(erasure))).ok());
  WriteSnapshot({}, {});
  const StoredGroup stored = ReopenStorage();
  EXPECT_EQ(stored.hard_state, erasure.hard_state);
  EXPECT_EQ(stored.GetLastPosition(), LogPosition{});
  EXPECT_FALSE(std::filesystem::exists(GetPath("log-1")));
}

TEST_F(FileStorageTest, RefusesAnIntactRecordThatDoesNotDecode) {
  WriteEntry({}, 1);
  Bytes contents;
  AppendFileHeader("rostrum-raft-log", contents);
  AppendRecord(Encode(std::string("a record of another schema")), contents);
  ASSERT_TRUE(WriteFileAtomically(GetPath("log-1"), contents).ok());
  EXPECT_EQ(OpenFileStorage(node_.GetRpc().loop(), directory_.path()).code(),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(*ReadFile(GetPath("log-1"), kMiB), contents);
}

TEST_F(FileStorageTest, RefusesAnotherFormatVersion) {
  struct FutureHeader {
    std::string format = "rostrum-raft-log";
    uint32_t version = kFileFormatVersion + 1;
  };
  WriteEntry({}, 1);
  Bytes contents;
  AppendRecord(Encode(FutureHeader{}), contents);
  ASSERT_TRUE(WriteFileAtomically(GetPath("log-1"), contents).ok());
  EXPECT_EQ(OpenFileStorage(node_.GetRpc().loop(), directory_.path()).code(),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(*ReadFile(GetPath("log-1"), kMiB), contents);
}

TEST_F(FileStorageTest, ReadsASnapshotPartOfAnySize) {
  const LogPosition position = WriteEntry({}, 1);
  const std::vector<Bytes> parts(1, Bytes(257 * kMiB));
  WriteSnapshot(position, parts);
  EXPECT_EQ(ReopenStorage().snapshot.position, position);
  const Result<Bytes> part = RunTask(storage_->ReadSnapshotPart(kGroup, position.index, 0));
  ASSERT_TRUE(part.ok()) << part.status().message();
  EXPECT_EQ(part->size(), parts[0].size());
}

}  // namespace
}  // namespace rostrum::raft
