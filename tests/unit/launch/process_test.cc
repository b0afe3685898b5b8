#include "launch/process.h"

#include <gmock/gmock.h>

#include <csignal>

namespace rostrum {
namespace {

constexpr Duration kExitTimeout = std::chrono::seconds(60);

TEST(ProcessTest, ReportsExitCode) {
  Result<Process> process = Process::Spawn({.arguments = {"sh", "-c", "exit 3"}});
  EXPECT_EQ(process->WaitForExit(kExitTimeout), 3);
}

TEST(ProcessTest, ReportsFatalSignal) {
  Result<Process> process = Process::Spawn({.arguments = {"sleep", "100"}});
  EXPECT_EQ(process->PollExitCode(), std::nullopt);
  process->SendSignal(SIGTERM);
  EXPECT_EQ(process->WaitForExit(kExitTimeout), 128 + SIGTERM);
}

TEST(ProcessTest, NamesMissingProgram) {
  EXPECT_THAT(Process::Spawn({.arguments = {"/missing/program"}}).status().message(),
              testing::HasSubstr("/missing/program: No such file"));
}

TEST(ProcessTest, DestructorKillsStoppedProcess) {
  pid_t pid = 0;
  {
    const Result<Process> process = Process::Spawn({.arguments = {"sleep", "100"}});
    process->SendSignal(SIGSTOP);
    pid = process->pid();
  }
  EXPECT_FALSE(std::filesystem::exists("/proc/" + std::to_string(pid)));
}

}  // namespace
}  // namespace rostrum
