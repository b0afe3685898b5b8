// Fills a space with replicas and lineage until every node refuses puts. It must then survive
// tolerated failures, restore its protection, flush and drain; see docs/simulation.md.
#include <gtest/gtest.h>

#include <array>
#include <deque>

#include "base/log.h"
#include "simulation/system/fault_pair.h"
#include "simulation/system/invariant_checker.h"
#include "simulation/system/simulated_client.h"
#include "support/seeds.h"

namespace rostrum::simulation {
namespace {

using namespace std::chrono_literals;

class FullSpaceSimulator {
 public:
  explicit FullSpaceSimulator(uint64_t seed) : loop_(seed), space_(loop_, DrawOptions()) {}

  void Run() {
    using Step = void (FullSpaceSimulator::*)();
    for (const Step step : {&FullSpaceSimulator::FormSpace, &FullSpaceSimulator::FillSpace,
                            &FullSpaceSimulator::FailRacks, &FullSpaceSimulator::FillSpace,
                            &FullSpaceSimulator::ReplaceRacks, &FullSpaceSimulator::FillSpace,
                            &FullSpaceSimulator::FailRacks, &FullSpaceSimulator::FlushAndResume,
                            &FullSpaceSimulator::DrainSpace}) {
      if (!testing::Test::HasFailure()) (this->*step)();
    }
  }

 private:
  static constexpr const char* kInputName = "input/0";

  uint64_t DrawBelow(uint64_t limit) { return loop_.GenerateRandom() % limit; }

  SimulatedSpaceOptions DrawOptions() {
    SimulatedSpaceOptions options;
    options.settings.tolerated_failures = DrawBelow(5) == 0 ? 2 : 1;
    options.settings.shard_count = 1 + DrawBelow(2);
    options.rack_count = 2 * options.settings.tolerated_failures + 1 + DrawBelow(3);
    options.node_count = options.rack_count + DrawBelow(options.rack_count + 1);
    options.store = {.ram_bytes = 640 * kKiB, .disk_bytes = (1 + DrawBelow(3)) * 640 * kKiB};
    if (DrawBelow(4) == 0) options.store.max_copy_count = 96;
    options.on_apply = [this](const AppliedCommand& applied) {
      if (!testing::Test::HasFailure()) invariants_.ObserveCommand(applied);
    };
    Log(LogLevel::kInfo, "{} nodes in {} racks, with tolerated_failures={}", options.node_count,
        options.rack_count, options.settings.tolerated_failures);
    return options;
  }

  void FormSpace() {
    ASSERT_TRUE(space_.Initialize().ok());
    const std::map<std::string, StreamOptions> streams{
        {"disk", {.keep_last = kKeepLast, .durability = Durability::kDisk}},
        {"queue", {.until_consumed = {kGroup}}}};
    for (const auto& [stream, options] : streams) {
      const PutId id{ClientId{loop_.GenerateRandom()},
                     static_cast<uint64_t>(loop_.GetWallTime().count())};
      ASSERT_TRUE(loop_.RunTask(Call(session::ChangeStreamRequest{id, stream, options})).ok());
    }
    StartWorkers();
    loop_.RunFor(5s);
    ASSERT_TRUE(PutObject(DrawLiveHost(), kInputName, 100, /*has_lineage=*/false));
    for (int index = 0; index < 4; ++index) {
      ASSERT_TRUE(PutObject(DrawLiveHost(), "queue/0", 100, /*has_lineage=*/true));
      loop_.RunFor(1s);  // The workers verify their recipe.
    }
  }

  void StartWorkers() {
    for (SimulatedHost& host : space_.hosts()) {
      if (host.process)
        worker_tasks_.Spawn(workers_.emplace_back(space_, promises_).ServeRecipe(host));
    }
  }

  // Some producers use only lineage, so that their outputs are concentrated on a few nodes.
  void FillSpace() {
    for (SimulatedHost& host : space_.hosts()) {
      if (!host.process) continue;
      const uint64_t lineage_percent = std::array{0, 50, 100}[DrawBelow(3)];
      while (PutObject(host, fmt::format("queue/{}", DrawBelow(2)), 1 + DrawBelow(max_size_),
                       DrawBelow(100) < lineage_percent)) {
      }
    }
  }

  // The whole stage fails with the racks, as under MPI, and a surviving disk stalls.
  void FailRacks() {
    const uint32_t rack_count = space_.options().rack_count;
    const uint64_t first_rack = DrawBelow(rack_count);
    for (size_t index = 0; index < space_.hosts().size(); ++index) {
      if ((index + first_rack) % rack_count >= space_.options().settings.tolerated_failures)
        continue;
      SimulatedHost& host = space_.hosts()[index];
      Log(LogLevel::kWarning, "fault: failure of {}", host.contact.name);
      InjectFailure(space_, host, DrawBelow(2) == 0 ? Failure::kKill : Failure::kPowerLoss);
    }
    worker_tasks_.CancelAll();
    loop_.RunFor(DrawBelow(8000) * 1ms);
    SimulatedDisk& disk = DrawLiveHost().object_disk;
    disk.conditions.is_hung = true;
    loop_.RunFor(DrawBelow(8000) * 1ms);
    disk.conditions.is_hung = false;
    loop_.RunFor(DrawBelow(20) * 1s);
    StartWorkers();
    AwaitProtection();
  }

  void ReplaceRacks() {
    for (SimulatedHost& host : space_.hosts()) {
      if (!host.process) InjectFailure(space_, host, Failure::kReplace);
    }
    worker_tasks_.CancelAll();
    StartWorkers();
    AwaitProtection();
  }

  // The failed racks return with stale disks.
  void FlushAndResume() {
    worker_tasks_.CancelAll();
    AwaitProtection();
    for (SimulatedHost& host : space_.hosts()) space_.StartNode(host);
    AwaitProtection();
    for (SimulatedHost& host : space_.hosts()) space_.TerminateNode(host);
    WaitUntil("every node has exited", [&] {
      return std::ranges::none_of(space_.hosts(),
                                  [](const auto& host) { return host.process != nullptr; });
    });
    for (SimulatedHost& host : space_.hosts()) space_.StartNode(host);
    AwaitProtection();
  }

  void DrainSpace() {
    std::vector<std::pair<std::string, Version>> versions;
    invariants_.VisitVersions(
        [&](const ShardState& /*state*/, const std::string& name, const VersionRow& row) {
          if (name.starts_with("queue/")) versions.emplace_back(name, row.version);
        });
    ASSERT_GE(versions.size(), queued_count_);
    for (const auto& [name, version] : versions) {
      WaitUntil("the consumer has read its input (P1)",
                [&] { return loop_.RunTask(client_.GetObject(name, version)).ok(); });
      WaitUntil("the consumer has put its output (I19)", [&] {
        return PutObject(DrawLiveHost(), "disk/0", 2 * kKiB, /*has_lineage=*/false);
      });
      promises_.AllowRetirement(name, version);
      const session::AckRequest request{name, kGroup, version, version};
      WaitUntil("the consumer has acknowledged", [&] { return loop_.RunTask(Call(request)).ok(); });
    }
    WaitUntil("no node counts a retired version", [&] {
      return std::ranges::all_of(space_.hosts(), [](const SimulatedHost& host) {
        return host.process->store->GetCapacityUsage().used_copy_count <= kKeepLast + 1;
      });
    });
  }

  void AwaitProtection() {
    loop_.RunFor(3 * space_.options().settings.failure_timeout);
    WaitUntil("every version is protected", [&] {
      const Result<SpaceStatus> status = loop_.RunTask(Call(session::StatusRequest{}));
      if (!status.ok() || !status->streams.contains("queue")) return false;
      problems_ = status->problems;
      const StreamStatus& queue = status->streams.at("queue");
      EXPECT_EQ(queue.lost_count, 0);
      return queue.live.version_count >= queued_count_ &&
             queue.under_protected_count + queue.unavailable_count == 0 &&
             invariants_.DescribeUnprotectedVersion().empty();
    });
  }

  bool PutObject(SimulatedHost& host, const std::string& name, uint64_t size, bool has_lineage) {
    std::optional<VersionReference> input;
    if (has_lineage) input = {kInputName, 1};
    client_.MoveToHost(host);
    const bool has_committed = loop_.RunTask(client_.PutObject(name, size, input)).ok();
    if (has_committed && name.starts_with("queue/")) ++queued_count_;
    return has_committed;
  }

  template <RequestMessage Request>
  Task<Result<typename Request::Reply>> Call(Request request) {
    SimulatedSession session(loop_, DrawLiveHost());
    ROSTRUM_CO_RETURN_IF_ERROR(co_await session.SendHello());
    request.timeout = 3s;
    co_return co_await session.Call(request, request.timeout);
  }

  SimulatedHost& DrawLiveHost() {
    SimulatedHost* host = &space_.DrawHost();
    while (!host->process) host = &space_.DrawHost();
    return *host;
  }

  void WaitUntil(const std::string& description, const std::function<bool()>& condition) {
    const TimePoint deadline = loop_.MakeDeadline(5min);
    while (!testing::Test::HasFailure() && !condition()) {
      ASSERT_FALSE(loop_.HasPassed(deadline))
          << "timed out waiting until " << description << ": " << testing::PrintToString(problems_);
      loop_.RunFor(1s);
      invariants_.CheckNodes();
    }
  }

  SimulatedLoop loop_;
  SimulationLog log_{loop_};
  SimulatedSpace space_;
  InvariantChecker invariants_{space_};
  PromiseChecker promises_{space_.options().settings.tolerated_failures};
  const uint64_t max_size_ = std::array{12 * kKiB, 40 * kKiB, 70 * kKiB}[DrawBelow(3)];
  size_t queued_count_ = 0;
  std::vector<std::string> problems_;  // Of the last status.
  SimulatedClient client_{space_, promises_};
  std::deque<SimulatedClient> workers_;
  TaskGroup worker_tasks_;
};

// The seeds take over 7 minutes under TSan, so they are partitioned into tests that run in
// parallel.
constexpr uint64_t kSeedPartitionCount = 6;

using FullSpaceTest = testing::TestWithParam<uint64_t>;

TEST_P(FullSpaceTest, SurvivesTwoFailuresInTurnAndDrains) {
  ForEachSeed(12, [](uint64_t seed) {
    if (seed % kSeedPartitionCount == GetParam()) FullSpaceSimulator(seed).Run();
  });
}

INSTANTIATE_TEST_SUITE_P(, FullSpaceTest, testing::Range<uint64_t>(0, kSeedPartitionCount));

}  // namespace
}  // namespace rostrum::simulation
