#include "cluster/recovery_records.h"

#include <gtest/gtest.h>

#include "support/temporary_directory.h"

namespace rostrum {
namespace {

TEST(RecoveryRecordsTest, LateWriteDoesNotReplaceANewerStreamTable) {
  const TemporaryDirectory directory;
  for (const uint64_t epoch : {9, 10, 8})
    ASSERT_TRUE(WriteStreamTable(directory.path(), "id", {.epoch = Epoch{epoch}}).ok());
  EXPECT_EQ(ReadStreamTable(directory.path(), "id")->epoch, Epoch{10});
  ASSERT_TRUE(WriteStreamTable(directory.path(), "id", {.epoch = Epoch{11}}).ok());
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory.path()), {}), 1);
}

}  // namespace
}  // namespace rostrum
