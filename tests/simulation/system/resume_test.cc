// Versions that `down` has flushed stay on a disk through a resume, and so
// survive later crashes of all nodes without a recipe worker; see docs/simulation.md.
#include <gtest/gtest.h>

#include <deque>

#include "base/log.h"
#include "simulation/system/invariant_checker.h"
#include "simulation/system/simulated_client.h"
#include "support/seeds.h"

namespace rostrum::simulation {
namespace {

using namespace std::chrono_literals;

class ResumeSimulator {
 public:
  explicit ResumeSimulator(uint64_t seed) : loop_(seed), space_(loop_, DrawOptions()) {}

  void RunWithLateHolder() { Run(&ResumeSimulator::ResumeWithLateHolder); }
  void RunWithSmallerHolder() { Run(&ResumeSimulator::ResumeWithSmallerHolder); }

 private:
  using Step = void (ResumeSimulator::*)();

  static constexpr const char* kInputName = "memory/0";
  static constexpr const char* kOutputName = "memory/1";

  void Run(Step resume_step) {
    for (const Step step : {&ResumeSimulator::PutOutputs, &ResumeSimulator::StopSpace, resume_step,
                            &ResumeSimulator::ReadOutputs, &ResumeSimulator::CrashAllNodes,
                            &ResumeSimulator::ReadOutputs, &ResumeSimulator::CrashAllNodes,
                            &ResumeSimulator::ReadOutputs}) {
      if (!testing::Test::HasFailure()) (this->*step)();
    }
  }

  uint64_t DrawBelow(uint64_t limit) { return loop_.GenerateRandom() % limit; }
  // The mean is about a fifth of `max_milliseconds`.
  void RunForRandomTime(uint64_t max_milliseconds) {
    loop_.RunFor(DrawBelow(1 + (max_milliseconds >> DrawBelow(5))) * 1ms);
  }
  SimulatedHost& GetHolder() { return space_.hosts().back(); }

  SimulatedSpaceOptions DrawOptions() {
    SimulatedSpaceOptions options{.node_count = 6, .rack_count = 6};
    options.settings.failure_timeout = 2s;
    options.settings.shard_count = 1 + DrawBelow(4);
    options.store = {.ram_bytes = 3 * kMiB, .disk_bytes = 12 * kMiB};
    options.on_apply = [this](const AppliedCommand& applied) {
      if (!testing::Test::HasFailure()) invariants_.ObserveCommand(applied);
    };
    return options;
  }

  // The holder reaches its limit, so that it moves some outputs to the other nodes.
  void PutOutputs() {
    ASSERT_TRUE(space_.Initialize().ok());
    StartWorkers();
    loop_.RunFor(2s);
    SimulatedClient producer(space_, promises_);
    producer.PinToHost(GetHolder());
    ASSERT_TRUE(loop_.RunTask(producer.PutObject(kInputName, 100)).ok());
    const VersionReference input{kInputName, 1};
    // A deleted copy stays readable in a pack file, but not in a file of its own.
    const uint64_t size = DrawBelow(2) == 0 ? 70'000 : 280'000;
    for (uint64_t count = (3500 + DrawBelow(2100)) * 1000 / size; count > 0; --count) {
      ASSERT_TRUE(loop_.RunTask(producer.PutObject(kOutputName, size, input)).ok());
      if (promises_.GetKnownVersion(kOutputName) < 3) loop_.RunFor(1s);  // For the workers' checks.
    }
    RunForRandomTime(6000);
  }

  void StartWorkers() {
    for (const size_t index : {1, 2}) {
      worker_tasks_.Spawn(
          workers_.emplace_back(space_, promises_).ServeRecipe(space_.hosts()[index]));
    }
  }

  void StopSpace() {
    SimulatedSession session(loop_, space_.DrawHost());
    session::ShutdownRequest request;
    request.timeout = 60s;
    ASSERT_TRUE(loop_.RunTask(session.Call(request, request.timeout)).ok());
    ASSERT_TRUE(loop_.RunUntil(
        [&] {
          return std::ranges::none_of(space_.hosts(),
                                      [](const auto& host) { return host.process != nullptr; });
        },
        60s));
  }

  // The holder is above its limit, and moves flushed copies to the other nodes.
  void ResumeWithSmallerHolder() {
    GetHolder().store_options.disk_bytes /= 4;
    for (SimulatedHost& host : space_.hosts()) StartNode(host);
    loop_.RunFor(20s);
    const CapacityUsage usage = GetHolder().process->store->GetCapacityUsage();
    EXPECT_LE(usage.used_bytes, usage.limit_bytes);
  }

  void ResumeWithLateHolder() {
    // The outputs take replicas if their workers return late.
    const bool are_workers_late = DrawBelow(2) == 0;
    if (are_workers_late) worker_tasks_.CancelAll();
    for (SimulatedHost& host : space_.hosts()) {
      if (&host != &GetHolder()) StartNode(host);
    }
    const ClusterView& view = space_.hosts().front().process->node->view();
    ASSERT_TRUE(
        loop_.RunUntil([&] { return view.IsReady() && view.map().IsDead(GetHolder().id); }, 60s));
    if (are_workers_late) StartWorkers();
    RunForRandomTime(1000);
    StartNode(GetHolder());
    PauseRandomNode();
  }

  void StartNode(SimulatedHost& host) {
    const Duration max_delay = (1 << DrawBelow(6)) * 1ms;
    host.object_disk.conditions.max_delay = max_delay;
    space_.StartNode(host);
    host.process->raft_storage->SetConditions({.max_latency = max_delay});
  }

  // It can change a shard's leader, but no node is declared dead.
  void PauseRandomNode() {
    RunForRandomTime(1000);
    const NodeId node = space_.DrawHost().id;
    space_.network().PauseNode(node);
    RunForRandomTime(1000);
    space_.network().ResumeNode(node);
  }

  void CrashAllNodes() {
    PauseRandomNode();
    RunForRandomTime(4000);
    worker_tasks_.CancelAll();
    for (SimulatedHost& host : space_.hosts()) {
      space_.CrashNode(host);
      RunForRandomTime(200);
    }
    for (SimulatedHost& host : space_.hosts()) {
      StartNode(host);
      RunForRandomTime(200);
    }
    PauseRandomNode();
  }

  void ReadOutputs() {
    SimulatedClient reader(space_, promises_);
    for (Version version = 1; version <= promises_.GetKnownVersion(kOutputName); ++version) {
      const TimePoint deadline = loop_.MakeDeadline(60s);
      Status status = loop_.RunTask(reader.GetObject(kOutputName, version));
      while (status.code() == ErrorCode::kUnavailable && !loop_.HasPassed(deadline)) {
        loop_.RunFor(10ms);
        status = loop_.RunTask(reader.GetObject(kOutputName, version));
      }
      ASSERT_TRUE(status.ok()) << status.message();
    }
  }

  SimulatedLoop loop_;
  SimulationLog log_{loop_};
  SimulatedSpace space_;
  InvariantChecker invariants_{space_};
  PromiseChecker promises_{space_.options().settings.tolerated_failures};
  std::deque<SimulatedClient> workers_;
  TaskGroup worker_tasks_;
};

TEST(ResumeSimulationTest, RegeneratedVersionsSurviveLaterCrashes) {
  ForEachSeed(8, [](uint64_t seed) { ResumeSimulator(seed).RunWithLateHolder(); });
}

TEST(ResumeSimulationTest, MovedVersionsSurviveLaterCrashes) {
  ForEachSeed(6, [](uint64_t seed) { ResumeSimulator(seed).RunWithSmallerHolder(); });
}

}  // namespace
}  // namespace rostrum::simulation
