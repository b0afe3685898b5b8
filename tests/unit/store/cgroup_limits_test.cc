#include "store/cgroup_limits.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/cgroup.h"
#include "store/memory_budget.h"
#include "support/temporary_directory.h"

namespace rostrum {
namespace {

class CgroupLimitsTest : public testing::Test {
 protected:
  void WriteFile(const std::string& relative_path, const std::string& contents) {
    const std::filesystem::path path = root_.path() / relative_path;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << contents;
  }

  TemporaryDirectory root_;
};

TEST_F(CgroupLimitsTest, FindsTheLimitOfAnAncestorInCgroupV2) {
  WriteFile("proc/self/cgroup", "0::/job/step\n");
  WriteFile("sys/fs/cgroup/job/step/memory.max", "max\n");
  EXPECT_EQ(FindMemoryLimit(root_.path()).source, "physical memory");
  WriteFile("sys/fs/cgroup/job/memory.max", "1000\n");
  EXPECT_EQ(FindMemoryLimit(root_.path()).byte_count, 1000);
  EXPECT_THAT(FindMemoryLimit(root_.path()).source, testing::EndsWith("job/memory.max"));
}

TEST_F(CgroupLimitsTest, FindsTheLimitOfAContainerThatMountsItsCgroupV1AsTheRoot) {
  WriteFile("proc/self/cgroup", "5:cpu:/other\n4:memory:/containers/1\n");
  WriteFile("sys/fs/cgroup/memory/memory.limit_in_bytes", "2000\n");
  EXPECT_EQ(FindMemoryLimit(root_.path()).byte_count, 2000);
}

TEST_F(CgroupLimitsTest, MemoryHighLowersTheDefaultsButRefusesNoArena) {
  WriteFile("proc/self/cgroup", "0::/job/step\n");
  WriteFile("sys/fs/cgroup/job/step/memory.high", "max\n");
  WriteFile("sys/fs/cgroup/job/memory.max", "800000000\n");
  const uint64_t ram_bytes = 100'000'000;
  const MemoryBudget budget = *ComputeMemoryBudget(FindMemoryLimit(root_.path()), ram_bytes, 0);
  WriteFile("sys/fs/cgroup/job/memory.high", "400000000\n");
  const MemoryLimit limit = FindMemoryLimit(root_.path());
  EXPECT_EQ(limit.GetUnthrottledBytes(), 400'000'000);
  EXPECT_LT(ComputeMemoryBudget(limit, ram_bytes, 0)->max_copy_count, budget.max_copy_count / 2);
  EXPECT_TRUE(ComputeMemoryBudget(limit, 5 * ram_bytes, 0).ok());
}

TEST_F(CgroupLimitsTest, FindsTheLowestCpuQuotaInCgroupV2) {
  WriteFile("proc/self/cgroup", "0::/job/step\n");
  WriteFile("sys/fs/cgroup/job/step/cpu.max", "max 100000\n");
  EXPECT_EQ(FindCpuQuota(root_.path()), std::nullopt);
  WriteFile("sys/fs/cgroup/cpu.max", "800000 100000\n");
  WriteFile("sys/fs/cgroup/job/cpu.max", "125000 50000\n");
  EXPECT_EQ(FindCpuQuota(root_.path()), 3);
}

TEST_F(CgroupLimitsTest, FindsTheCpuQuotaInACombinedCgroupV1Hierarchy) {
  WriteFile("proc/self/cgroup", "4:cpuset:/other\n3:cpu,cpuacct:/job\n");
  WriteFile("sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_period_us", "100000\n");
  WriteFile("sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(FindCpuQuota(root_.path()), std::nullopt);
  WriteFile("sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_quota_us", "50000\n");
  EXPECT_EQ(FindCpuQuota(root_.path()), 1);
}

TEST_F(CgroupLimitsTest, HeadroomIncludesThePageCacheButNotSharedMemory) {
  WriteFile("proc/self/cgroup", "0::/job/step\n");
  WriteFile("proc/meminfo", "MemTotal: 100 kB\nMemAvailable: 50 kB\n");
  EXPECT_EQ(ReadMemoryHeadroom(root_.path()), 50 * 1024);
  WriteFile("sys/fs/cgroup/job/memory.max", "10000\n");
  WriteFile("sys/fs/cgroup/job/memory.current", "9000\n");
  WriteFile("sys/fs/cgroup/job/memory.stat",
            "file 4230\nshmem 4000\ninactive_file 200\nactive_file 30\n");
  EXPECT_EQ(ReadMemoryHeadroom(root_.path()), 1230);
}

TEST_F(CgroupLimitsTest, FindsTheLowestWriteLimitOfTheDiskInCgroupV2) {
  WriteFile("proc/self/cgroup", "0::/job/step\n");
  WriteFile("sys/fs/cgroup/job/step/io.max",
            "8:16 rbps=1 wbps=2 riops=max wiops=max\n8:1 rbps=3 wbps=max riops=4 wiops=5\n");
  EXPECT_FALSE(FindWriteLimit("8:1", root_.path()).has_value());
  WriteFile("sys/fs/cgroup/io.max", "8:1 rbps=max wbps=2000 riops=max wiops=max\n");
  WriteFile("sys/fs/cgroup/job/io.max", "8:1 rbps=max wbps=1000 riops=max wiops=max\n");
  WriteFile("sys/fs/cgroup/job/io.stat", "8:1 rbytes=6 wbytes=77 rios=8 wios=9\n");
  EXPECT_THAT(FindWriteLimit("8:1", root_.path()), testing::Optional(testing::FieldsAre(1000, 77)));
}

TEST_F(CgroupLimitsTest, IgnoresTheWriteLimitOfAnAncestorInCgroupV1) {
  WriteFile("proc/self/cgroup", "7:blkio:/job/step\n0::/\n");
  WriteFile("sys/fs/cgroup/blkio/job/blkio.throttle.write_bps_device", "8:0 10\n");
  WriteFile("sys/fs/cgroup/blkio/job/step/blkio.throttle.write_bps_device", "8:0 1000\n");
  WriteFile("sys/fs/cgroup/blkio/job/step/blkio.throttle.io_service_bytes",
            "8:0 Read 6\n8:0 Write 77\nTotal 83\n");
  EXPECT_THAT(FindWriteLimit("8:0", root_.path()), testing::Optional(testing::FieldsAre(1000, 77)));
}

}  // namespace
}  // namespace rostrum
