#include <fmt/core.h>
#include <gtest/gtest.h>

#include "simulation/raft/core_simulator.h"
#include "support/seeds.h"

namespace rostrum::raft {
namespace {

TEST(CoreSimulationTest, KeepsInvariantsUnderAdversarialSchedules) {
  CoreCoverage coverage;
  const bool ran_default_seeds =
      ForEachSeed(400, [&](uint64_t seed) { CoreSimulator(seed, coverage).Run(); });
  fmt::print("{} commits, {} reads, {} recoveries, {} stale disks, {} snapshot transfers\n",
             coverage.commit_count, coverage.read_count, coverage.recovery_count,
             coverage.stale_disk_count, coverage.snapshot_transfer_count);
  if (!ran_default_seeds) return;
  EXPECT_GT(coverage.read_count, 100);
  EXPECT_GT(coverage.recovery_count, 100);
  EXPECT_GT(coverage.stale_disk_count, 100);
  EXPECT_GT(coverage.snapshot_transfer_count, 100);
}

TEST(CoreSimulationTest, ResumesWithConsumedLogsInTheToleratedDomains) {
  CoreCoverage coverage;
  ForEachSeed(400,
              [&](uint64_t seed) { CoreSimulator(seed, coverage, LogFault::kConsumedLog).Run(); });
  EXPECT_GT(coverage.commit_count, 0);
}

TEST(CoreSimulationTest, LosesNoCommitInPowerLossesOfAnyNodes) {
  CoreCoverage coverage;
  ForEachSeed(400,
              [&](uint64_t seed) { CoreSimulator(seed, coverage, LogFault::kPowerLoss).Run(); });
  EXPECT_GT(coverage.commit_count, 0);
}

}  // namespace
}  // namespace rostrum::raft
