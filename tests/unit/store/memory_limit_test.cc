#include "store/memory_limit.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace rostrum {
namespace {

class MemoryLimitTest : public testing::Test {
 protected:
  void WriteFile(const std::string& relative_path, const std::string& contents) {
    const std::filesystem::path path = root_.path() / relative_path;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << contents;
  }

  TemporaryDirectory root_;
};

TEST_F(MemoryLimitTest, FindsTheLimitOfAnAncestorInCgroupV2) {
  WriteFile("proc/self/cgroup", "0::/job/step\n");
  WriteFile("sys/fs/cgroup/job/step/memory.max", "max\n");
  EXPECT_EQ(FindMemoryLimit(root_.path()).source, "physical memory");
  WriteFile("sys/fs/cgroup/job/memory.max", "1000\n");
  EXPECT_EQ(FindMemoryLimit(root_.path()).byte_count, 1000);
  EXPECT_THAT(FindMemoryLimit(root_.path()).source, testing::EndsWith("job/memory.max"));
}

TEST_F(MemoryLimitTest, FindsTheLimitOfAContainerThatMountsItsCgroupV1AsTheRoot) {
  WriteFile("proc/self/cgroup", "5:cpu:/other\n4:memory:/containers/1\n");
  WriteFile("sys/fs/cgroup/memory/memory.limit_in_bytes", "2000\n");
  EXPECT_EQ(FindMemoryLimit(root_.path()).byte_count, 2000);
}

}  // namespace
}  // namespace rostrum
