#include "base/loop_step.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <ctime>
#include <future>

#include "base/errors.h"
#include "base/file.h"
#include "net/epoll_loop.h"
#include "support/simulated_loop.h"
#include "support/simulated_process_loop.h"

namespace rostrum {
namespace {

void RunSimulatedStep(const EventLoop::Callback& step) {
  SimulatedLoop shared_loop(1);
  SimulatedProcessLoop loop(shared_loop);
  loop.Post(step);
  shared_loop.RunFor(std::chrono::seconds(1));
}

void RunRealStep(const EventLoop::Callback& step) {
  const std::shared_ptr<EpollLoop> loop = *EpollLoop::Create();
  std::promise<void> finished;
  loop->Post(step);
  loop->Post([&] { finished.set_value(); });
  ROSTRUM_CHECK(loop->Start("test").ok());
  finished.get_future().wait();
}

void SetStepLimit() {
  setenv("ROSTRUM_MAX_STEP_MILLISECONDS", "100", 1);  // NOLINT(concurrency-mt-unsafe)
}

void UseCpuTime() {
  for (const clock_t start = clock(); clock() - start < CLOCKS_PER_SEC / 5;) {
  }
}

void SleepInKernel() { std::this_thread::sleep_for(std::chrono::milliseconds(200)); }

void OpenRootDirectory() { EXPECT_TRUE(OpenFile("/", O_RDONLY).ok()); }

TEST(LoopStepDeathTest, TheSimulatorAbortsAtAFilesystemCall) {
  OpenRootDirectory();
  EXPECT_DEATH(RunSimulatedStep(OpenRootDirectory), "the simulated loop calls OpenFile");
}

TEST(LoopStepDeathTest, DetectsStepsThatComputeOrSleep) {
  EXPECT_DEATH((SetStepLimit(), RunSimulatedStep(UseCpuTime)), "a step of the simulated loop took");
  EXPECT_DEATH((SetStepLimit(), RunRealStep(UseCpuTime)), "a step of the test loop took");
  EXPECT_DEATH((SetStepLimit(), RunRealStep(SleepInKernel)), "a step of the test loop took");
}

}  // namespace
}  // namespace rostrum
