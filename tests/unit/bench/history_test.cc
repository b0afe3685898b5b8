#include "bench/history.h"

#include <gtest/gtest.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace rostrum {
namespace {

TEST(HistoryTest, ReplacesAPendingCallWithItsReturn) {
  const TemporaryDirectory directory;
  const auto writer = HistoryWriter::Create(directory.path(), "rank");
  ASSERT_TRUE(writer.ok());
  HistoryReader reader({directory.path()});

  HistoryRecord record{.operation = "put", .name = "a/\"1\"\n"};
  (*writer)->RecordCall(record);
  ASSERT_TRUE(reader.ReadNewRecords().ok());
  ASSERT_EQ(reader.records().size(), 1);
  EXPECT_EQ(reader.records()[0].result, "");

  record.checksum = UINT64_MAX;
  (*writer)->RecordReturn(record, {ErrorCode::kBackpressure, "full"});
  ASSERT_TRUE(reader.ReadNewRecords().ok());
  ASSERT_EQ(reader.records().size(), 1);
  const HistoryRecord& actual = reader.records()[0];
  EXPECT_EQ(actual.name, record.name);
  EXPECT_EQ(actual.result, "backpressure");
  EXPECT_EQ(actual.checksum, UINT64_MAX);
  EXPECT_EQ(actual.return_time, record.return_time);
}

TEST(HistoryTest, WaitsForAnIncompleteLineAndRejectsAMalformedOne) {
  const TemporaryDirectory directory;
  std::ofstream file(directory.path() / "rank.jsonl");
  HistoryReader reader({directory.path()});

  file << R"({"operation":)" << std::flush;
  ASSERT_TRUE(reader.ReadNewRecords().ok());
  EXPECT_TRUE(reader.records().empty());

  file << "\"get\"}\n{\"id\":\"text\"}\n" << std::flush;
  EXPECT_EQ(reader.ReadNewRecords().code(), ErrorCode::kCorruption);
  EXPECT_EQ(reader.records().at(0).operation, "get");
}

TEST(HistoryTest, RefusesToAppendToAnEarlierRun) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(HistoryWriter::Create(directory.path(), "rank").ok());
  EXPECT_FALSE(HistoryWriter::Create(directory.path(), "rank").ok());
}

}  // namespace
}  // namespace rostrum
