#include "node/saved_logs.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <map>
#include <optional>
#include <random>

#include "base/file.h"
#include "raft/log_file.h"
#include "raft/record_file.h"
#include "support/temporary_directory.h"

namespace rostrum {
namespace {

// One node with one group, which runs on host "a" or "b".
class SavedLogsTest : public testing::Test {
 protected:
  // The entry count and HardState::is_stale.
  using LogState = std::pair<uint64_t, bool>;

  std::filesystem::path GetPath(const std::string& name) const { return root_.path() / name; }
  std::filesystem::path GetGroupPath() const { return GetPath(host_) / "raft" / "group-3"; }

  std::filesystem::path FindArchive() const {
    const uint64_t id = raft::ListNumberedFiles(GetPath("shared"), "logs-")->at(0);
    return GetPath("shared") / fmt::format("logs-{}", id);
  }

  SavedLogs RestoreOnHost(const std::string& host) {
    host_ = host;
    std::filesystem::create_directories(GetPath(host));
    std::filesystem::create_directories(GetPath("shared"));
    SavedLogs logs(GetPath(host), GetPath("shared"), [] { return false; });
    const Status status = logs.Restore();
    EXPECT_TRUE(status.ok()) << status.message();
    return logs;
  }

  raft::StoredGroup LoadLog(raft::LogFile& log) const {
    raft::StoredGroup stored;
    if (std::filesystem::exists(GetGroupPath())) {
      EXPECT_TRUE(log.Load(stored).ok());
    }
    return stored;
  }

  LogState ReadLogState() const {
    raft::LogFile log(GetGroupPath());
    const raft::StoredGroup stored = LoadLog(log);
    return {stored.entries.size(), stored.hard_state.is_stale};
  }

  // As a voter does, which has a log that is not stale.
  void GrowLog(uint64_t entry_count, size_t entry_size = 100) const {
    raft::LogFile log(GetGroupPath());
    const raft::StoredGroup stored = LoadLog(log);
    const std::vector<raft::Entry> entries(entry_count - stored.entries.size(),
                                           {raft::Term{1}, Bytes(entry_size, std::byte{7})});
    ASSERT_TRUE(log.Write({{raft::Term{1}}, stored.GetLastPosition(), entries}).ok());
  }

  void RunAndSave(const std::string& host, uint64_t entry_count, size_t entry_size = 100) {
    const SavedLogs logs = RestoreOnHost(host);
    GrowLog(entry_count, entry_size);
    ASSERT_TRUE(logs.Save().ok());
  }

  // Leaves what a crash does just before the start is recorded in the shared directory, or just
  // after. The old markers are removed later.
  void InterruptStart(const std::string& host, bool is_recorded) {
    constexpr auto kOptions =
        std::filesystem::copy_options::recursive | std::filesystem::copy_options::skip_existing;
    std::filesystem::create_directories(GetPath(host));
    std::filesystem::create_directories(GetPath("shared"));
    std::filesystem::copy(GetPath("shared"), GetPath("backup"), kOptions);
    const std::vector<uint64_t> local_ids = *raft::ListNumberedFiles(GetPath(host), "start-");
    RestoreOnHost(host);
    for (const uint64_t id : local_ids)
      ASSERT_TRUE(OpenFile(GetPath(host) / fmt::format("start-{}", id), O_WRONLY | O_CREAT).ok());
    if (!is_recorded) std::filesystem::remove_all(GetPath("shared"));
    std::filesystem::copy(GetPath("backup"), GetPath("shared"), kOptions);
    std::filesystem::remove_all(GetPath("backup"));
  }

  TemporaryDirectory root_;
  std::string host_;
};

TEST_F(SavedLogsTest, AnotherHostResumesFromLogsOfSeveralParts) {
  RunAndSave("a", 3, 3 * kMiB);
  const SavedLogs logs = RestoreOnHost("a");
  GrowLog(4);
  ASSERT_TRUE(WriteFileAtomically(GetGroupPath() / "snapshot", AsBytes("state")).ok());
  ASSERT_TRUE(logs.Save().ok());
  RestoreOnHost("b");
  EXPECT_EQ(ReadLogState(), LogState(4, false));
  EXPECT_EQ(AsText(*ReadFile(GetGroupPath() / "snapshot", kMiB)), "state");
}

TEST_F(SavedLogsTest, StartConsumesTheArchiveButNotTheLocalLogs) {
  RunAndSave("a", 1);
  RestoreOnHost("a");
  GrowLog(2);
  RestoreOnHost("a");
  EXPECT_EQ(ReadLogState(), LogState(2, false));
  std::filesystem::remove_all(GetPath("a"));
  RestoreOnHost("a");
  EXPECT_EQ(ReadLogState(), LogState(1, true));
}

TEST_F(SavedLogsTest, ConsumedLogsStayStaleThroughRestartsAndSaves) {
  RunAndSave("a", 1);
  RestoreOnHost("a");
  GrowLog(2);
  RestoreOnHost("b");
  EXPECT_EQ(ReadLogState(), LogState(1, true));
  ASSERT_TRUE(RestoreOnHost("b").Save().ok());
  RestoreOnHost("c");
  EXPECT_EQ(ReadLogState(), LogState(1, true));
}

TEST_F(SavedLogsTest, StartOnAnotherHostConsumesTheLocalLogs) {
  RestoreOnHost("a");
  GrowLog(2);
  RestoreOnHost("b");
  RestoreOnHost("a");
  EXPECT_EQ(ReadLogState(), LogState(2, true));
}

TEST_F(SavedLogsTest, MissedLogStaysCurrentUnlessALaterStartWritesItsGroup) {
  for (const uint64_t entry_count : {2, 4}) {  // The second round has an earlier archive.
    RestoreOnHost("a");
    GrowLog(entry_count);
    for (const char* host : {"b", "b", "c"}) ASSERT_TRUE(RestoreOnHost(host).Save().ok());
    const SavedLogs logs = RestoreOnHost("a");
    EXPECT_EQ(ReadLogState(), LogState(entry_count, false));
    ASSERT_TRUE(logs.Save().ok());
  }
  RestoreOnHost("a");
  GrowLog(6);
  const SavedLogs logs = RestoreOnHost("b");
  raft::LogFile log(GetGroupPath());
  const raft::LogPosition last = LoadLog(log).GetLastPosition();
  ASSERT_TRUE(log.Write({{.term = raft::Term{2}, .is_stale = true}, last}).ok());
  ASSERT_TRUE(logs.Save().ok());
  RestoreOnHost("a");
  EXPECT_EQ(ReadLogState(), LogState(6, true));
}

TEST_F(SavedLogsTest, CurrentArchiveOfAVoterReplacesALongerLog) {
  RestoreOnHost("a");
  GrowLog(5);
  RunAndSave("b", 2);
  RestoreOnHost("a");
  EXPECT_EQ(ReadLogState(), LogState(2, false));
}

TEST_F(SavedLogsTest, RevokedStartConsumesNothing) {
  EXPECT_FALSE(RestoreOnHost("a").HasMissedLogs());
  GrowLog(2);
  for (const char* host : {"b", "b", "c"}) {
    const SavedLogs logs = RestoreOnHost(host);
    ASSERT_TRUE(logs.HasMissedLogs());
    ASSERT_TRUE(logs.SaveAsConsumed().ok());
    ASSERT_TRUE(logs.RevokeStart().ok());
  }
  EXPECT_FALSE(RestoreOnHost("a").HasMissedLogs());
  EXPECT_EQ(ReadLogState(), LogState(2, false));
}

TEST_F(SavedLogsTest, NoSequenceOfFailedStartsShortensALog) {
  std::mt19937 random(2);
  std::map<std::string, uint64_t> entry_counts;  // By host.
  uint64_t entry_count = 0;
  for (int step = 0; step < 120; ++step) {
    const std::string host(1, static_cast<char>('a' + random() % 3));
    const SavedLogs logs = RestoreOnHost(host);
    const auto [restored_count, is_stale] = ReadLogState();
    ASSERT_GE(restored_count, entry_counts[host]) << "step " << step;
    ASSERT_TRUE(is_stale || restored_count == 0 || restored_count == entry_count) << step;
    const bool has_joined = random() % 2 == 0;
    if (has_joined) GrowLog(++entry_count);
    entry_counts[host] = ReadLogState().first;
    const uint32_t ending = random() % 4;  // 3 is a crash.
    if (ending == 0 || ending == 1) {
      ASSERT_TRUE((ending == 0 ? logs.Save() : logs.SaveAsConsumed()).ok());
    } else if (ending == 2 && !has_joined && logs.HasMissedLogs()) {
      ASSERT_TRUE(logs.RevokeStart().ok());
    }
  }
}

TEST_F(SavedLogsTest, SaveDuringTheFlushIsConsumed) {
  const SavedLogs logs = RestoreOnHost("a");
  GrowLog(2);
  ASSERT_TRUE(logs.SaveAsConsumed().ok());
  RestoreOnHost("b");
  EXPECT_EQ(ReadLogState(), LogState(2, true));
}

TEST_F(SavedLogsTest, ReplacedProcessCannotSave) {
  const SavedLogs replaced_logs = RestoreOnHost("a");
  GrowLog(1);
  RunAndSave("b", 2);
  EXPECT_EQ(replaced_logs.Save().code(), ErrorCode::kNotFound);
  std::ignore = replaced_logs.SaveAsConsumed();
  RestoreOnHost("a");
  EXPECT_EQ(ReadLogState(), LogState(2, false));
}

TEST_F(SavedLogsTest, TruncatedArchiveYieldsToTheLocalLogsOrToNone) {
  RunAndSave("a", 2);
  std::filesystem::resize_file(FindArchive(), std::filesystem::file_size(FindArchive()) - 1);
  RestoreOnHost("a");
  EXPECT_EQ(ReadLogState(), LogState(2, false));
  RestoreOnHost("b");
  EXPECT_EQ(ReadLogState(), LogState(0, false));
}

TEST_F(SavedLogsTest, LocalLogsAreStaleWithoutTheSharedDirectory) {
  RunAndSave("a", 2);
  std::filesystem::remove_all(GetPath("shared"));
  std::filesystem::create_directories(GetPath("shared"));
  EXPECT_EQ(SavedLogs(GetPath("a"), GetPath("shared"), nullptr).Restore().code(),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(ReadLogState(), LogState(2, false));
  const uint64_t id = raft::ListNumberedFiles(GetPath("a"), "start-")->at(0);
  std::filesystem::remove(GetPath("a") / fmt::format("start-{}", id));
  RestoreOnHost("a");
  EXPECT_EQ(ReadLogState(), LogState(2, true));
}

TEST_F(SavedLogsTest, LogsWhoseDirectoryWasDeletedAreNotSavedAsCurrent) {
  const SavedLogs logs = RestoreOnHost("a");
  GrowLog(2);
  std::filesystem::remove_all(GetPath("a"));
  GrowLog(1);
  EXPECT_EQ(logs.Save().code(), ErrorCode::kNotFound);
  RestoreOnHost("b");
  EXPECT_EQ(ReadLogState(), LogState(1, true));
}

TEST_F(SavedLogsTest, InterruptedStartKeepsTheLocalLogsCurrent) {
  for (const bool is_recorded : {false, true}) {
    RestoreOnHost("a");
    GrowLog(2);
    InterruptStart("a", is_recorded);
    RestoreOnHost("a");
    EXPECT_EQ(ReadLogState(), LogState(2, false));
  }
}

TEST_F(SavedLogsTest, NoSequenceOfCrashesMakesAnOldLogCurrent) {
  std::mt19937 random(1);
  uint64_t entry_count = 0;
  bool is_saved = false;
  for (int step = 0; step < 60; ++step) {
    const std::string host = random() % 2 == 0 ? "a" : "b";
    if (random() % 4 == 0) std::filesystem::remove_all(GetPath(host));
    if (random() % 3 == 0) {
      const bool is_recorded = random() % 2 == 0;
      InterruptStart(host, is_recorded);
      is_saved &= !is_recorded;
      continue;
    }
    const SavedLogs logs = RestoreOnHost(host);
    const auto [restored_count, is_stale] = ReadLogState();
    if (is_saved || (restored_count > 0 && !is_stale)) {
      ASSERT_EQ(ReadLogState(), LogState(entry_count, false)) << "step " << step;
    }
    if (random() % 4 == 0) {
      ASSERT_TRUE(logs.SaveAsConsumed().ok());
    }
    GrowLog(++entry_count);
    is_saved = random() % 2 == 0 && logs.Save().ok();
  }
}

TEST_F(SavedLogsTest, NodeCannotGainOrLoseTheOption) {
  RestoreOnHost("a");
  EXPECT_TRUE(CheckSpillModeIsUnchanged(GetPath("a"), true).ok());
  EXPECT_FALSE(CheckSpillModeIsUnchanged(GetPath("a"), false).ok());
  std::filesystem::create_directories(GetPath("b") / "spill");
  EXPECT_TRUE(CheckSpillModeIsUnchanged(GetPath("b"), false).ok());
  EXPECT_FALSE(CheckSpillModeIsUnchanged(GetPath("b"), true).ok());
}

}  // namespace
}  // namespace rostrum
