#include "node/node_log.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/log.h"
#include "node/log_file.h"
#include "support/temporary_directory.h"

namespace rostrum {
namespace {

// Redirects standard error, so it runs in a child process.
[[noreturn]] void FloodLogAndExit(const std::filesystem::path& path) {
  if (!OpenNodeLogFile(path).ok()) _exit(1);
  {
    const NodeLog log("n0");
    // Few enough messages that the queue drops none.
    for (uint64_t size = 0; size < 5 * kMaxLogFileBytes; size += 16 * kKiB)
      Log(LogLevel::kInfo, "{:{}}", size, 16 * kKiB);
  }
  _exit(0);
}

TEST(NodeLogTest, KeepsTwoFilesOfBoundedSize) {
  const TemporaryDirectory directory;
  EXPECT_EXIT(FloodLogAndExit(directory.path() / "n0.log"), testing::ExitedWithCode(0), "");
  int file_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(directory.path())) {
    EXPECT_LE(entry.file_size(), kMaxLogFileBytes);
    ++file_count;
  }
  EXPECT_EQ(file_count, 2);
}

}  // namespace
}  // namespace rostrum
